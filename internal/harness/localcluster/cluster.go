// Package localcluster runs a cluster of real server processes on loopback.
//
// A cluster lives in one directory: cluster.json, the split keys, certificates,
// and a data directory and a log file for each node. Anybody may restart a node
// by running its argv, so a node's process is always looked up from the lock on
// its data directory.
//
// The methods of Cluster are safe for concurrent use on different nodes. Restart
// writes Node.PID; code that runs beside it calls GetPID instead.
package localcluster

import (
	"bytes"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"sync"

	"github.com/handoffdb/handoffdb/client"
	"github.com/handoffdb/handoffdb/internal/security"
	"github.com/handoffdb/handoffdb/internal/util/atomicfile"
)

const (
	manifestFile         = "cluster.json"
	splitKeysFile        = "split-keys.txt"
	certificateDirectory = "certs"
)

// ErrNotFound reports a directory without a cluster.
var ErrNotFound = errors.New("no cluster found")

// Node describes one server process.
type Node struct {
	ID             uint64 `json:"id"`
	Address        string `json:"address"`
	HTTPAddress    string `json:"http_address"`
	GatewayAddress string `json:"gateway_address"`
	// PID is the process that this package started last. It may have ended.
	PID           int    `json:"pid"`
	DataDirectory string `json:"data_dir"`
	// Arguments start the node from any working directory. The first is the binary.
	Arguments []string `json:"argv"`
	// IsRemoved is set once the node is decommissioned.
	IsRemoved bool `json:"removed,omitempty"`
}

// Cluster is a local cluster. Its exported fields are the content of cluster.json.
type Cluster struct {
	ID        string `json:"cluster_id"`
	Directory string `json:"dir"`
	TLS       bool   `json:"tls"`
	Nodes     []Node `json:"nodes"`
	// ServerArguments are part of the argv of every node.
	ServerArguments []string `json:"server_argv,omitempty"`

	// isDetached lets the nodes started from here outlive this process.
	isDetached bool
	// adminTLS is nil without TLS.
	adminTLS *tls.Config

	// mutex guards Node.PID, cluster.json and reservations.
	mutex        sync.Mutex
	reservations []io.Closer
}

// Load reads the cluster in directory, whether or not it is running. Nodes that
// the result restarts outlive this process.
func Load(directory string) (*Cluster, error) {
	directory, err := filepath.Abs(directory)
	if err != nil {
		return nil, err
	}
	path := filepath.Join(directory, manifestFile)
	content, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("%w: %s does not exist", ErrNotFound, path)
	} else if err != nil {
		return nil, err
	}
	c := &Cluster{isDetached: true}
	if err := json.Unmarshal(bytes.TrimPrefix(content, []byte("\uFEFF")), c); err != nil {
		return nil, fmt.Errorf("parse %s: %w", path, err)
	}
	if len(c.Nodes) == 0 {
		return nil, fmt.Errorf("%s lists no nodes", path)
	}
	for index, node := range c.Nodes {
		if node.ID == 0 || node.Address == "" || node.DataDirectory == "" || len(node.Arguments) == 0 {
			return nil, fmt.Errorf("%s: nodes[%d] lacks one of id, address, data_dir and argv", path, index)
		}
	}
	c.relocatePaths(directory)
	return c, c.loadCredentials()
}

// relocatePaths adapts the paths of a cluster that was moved or copied, which would
// otherwise act on the original's nodes.
func (c *Cluster) relocatePaths(directory string) {
	previous := c.Directory
	c.Directory = directory
	if previous == "" {
		return
	}
	rewrite := func(path *string) {
		if relative, isInside := strings.CutPrefix(*path, previous+string(filepath.Separator)); isInside {
			*path = filepath.Join(directory, relative)
		}
	}
	for index := range c.Nodes {
		node := &c.Nodes[index]
		rewrite(&node.DataDirectory)
		for argumentIndex := range node.Arguments {
			rewrite(&node.Arguments[argumentIndex])
		}
	}
}

func (c *Cluster) loadCredentials() (err error) {
	if c.TLS {
		c.adminTLS, err = security.LoadConfig(c.GetCertificateDirectory(security.RoleAdmin))
	}
	return err
}

// saveLocked writes cluster.json.
func (c *Cluster) saveLocked() error {
	content, err := json.MarshalIndent(c, "", "  ")
	if err != nil {
		return err
	}
	return atomicfile.Write(filepath.Join(c.Directory, manifestFile), append(content, '\n'), 0o644)
}

// GetEndpoints returns the addresses of the nodes that are not removed.
func (c *Cluster) GetEndpoints() (endpoints []string) {
	for index := range c.Nodes {
		if !c.Nodes[index].IsRemoved {
			endpoints = append(endpoints, c.Nodes[index].Address)
		}
	}
	return endpoints
}

// GetClientConfig returns the configuration of a client with the admin role.
func (c *Cluster) GetClientConfig() client.Config {
	return client.Config{Endpoints: c.GetEndpoints(), TLS: c.adminTLS}
}

// GetCertificateDirectory returns the credentials of role in a cluster with TLS.
func (c *Cluster) GetCertificateDirectory(role security.Role) string {
	return filepath.Join(c.Directory, certificateDirectory, string(role))
}

// GetLogPath returns the file that receives the output of a node.
func (c *Cluster) GetLogPath(id uint64) string {
	return filepath.Join(c.Directory, fmt.Sprintf("node-%d.log", id))
}

func (c *Cluster) findNode(id uint64) (*Node, error) {
	for index := range c.Nodes {
		if c.Nodes[index].ID == id {
			return &c.Nodes[index], nil
		}
	}
	return nil, fmt.Errorf("cluster in %s has no node %d", c.Directory, id)
}
