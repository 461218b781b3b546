package localcluster

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/security"
	"github.com/handoffdb/handoffdb/internal/util/splitkeys"
)

const (
	// DefaultNodeCount and DefaultPartitionCount replace counts of 0 in Options.
	DefaultNodeCount      = 3
	DefaultPartitionCount = 16
	// maxNodeCount is the size of the largest supported cluster.
	maxNodeCount = 1000
)

// Options are the parameters of Start. An existing cluster keeps its nodes,
// partitions and arguments.
type Options struct {
	Directory string
	// Binary is the handoffdb executable, by default the running one.
	Binary    string
	NodeCount int
	// SplitKeys, if not empty, take precedence over PartitionCount.
	SplitKeys      []string
	PartitionCount int
	// Zones, if not empty, are assigned to the nodes in turn.
	Zones []string
	// Policy may be nil for the default.
	Policy *api.ClusterPolicy
	// ServerArguments are appended to the argv of every node.
	ServerArguments []string
	// GetNodeArguments, if set, returns further arguments for one node. All nodes
	// already have their addresses, so it can put proxies before them.
	GetNodeArguments func(id uint64, nodes []Node) []string
	// TLS creates certificates for all roles, and makes the nodes require them.
	TLS bool
	// Detach lets the nodes outlive this process, which otherwise kills them by ending.
	Detach bool
}

// Start creates the cluster in options.Directory or reopens the one there, starts
// the nodes that are not running, and returns once every partition has a leader.
// ctx bounds only the start.
func Start(ctx context.Context, options Options) (*Cluster, error) {
	if err := options.applyDefaults(); err != nil {
		return nil, err
	}
	lock, err := lockDirectory(options.Directory)
	if err != nil {
		return nil, err
	}
	defer lock.Close()

	c, err := Load(options.Directory)
	if errors.Is(err, ErrNotFound) {
		return createCluster(ctx, options)
	} else if err != nil {
		return nil, err
	}
	if options.TLS && !c.TLS {
		return nil, fmt.Errorf("the cluster in %s was created without TLS", c.Directory)
	}
	c.isDetached = options.Detach
	for index := range c.Nodes {
		c.Nodes[index].Arguments[0] = options.Binary
	}
	if err := c.restartMembers(ctx); err != nil {
		return nil, err
	}
	return c, nil
}

// restartMembers starts the nodes of an existing cluster. It marks a node as removed if that
// reports its decommission, which may have ended without a command that knew the directory.
func (c *Cluster) restartMembers(ctx context.Context) error {
	for {
		err := c.startNodes(ctx, c.requireData)
		index := slices.IndexFunc(c.Nodes, func(node Node) bool {
			return err != nil && !node.IsRemoved && strings.Contains(err.Error(), api.NewRemovedError(node.ID).Error())
		})
		if index < 0 {
			return err
		}
		c.Nodes[index].IsRemoved = true
	}
}

// applyDefaults checks the options and fills in defaults.
func (o *Options) applyDefaults() (err error) {
	if o.Directory == "" {
		return errors.New("cluster directory is empty")
	}
	if o.NodeCount = cmp.Or(o.NodeCount, DefaultNodeCount); o.NodeCount < 1 || o.NodeCount > maxNodeCount {
		return fmt.Errorf("node count is %d, expected 1 to %d", o.NodeCount, maxNodeCount)
	}
	if len(o.SplitKeys) > 0 {
		o.SplitKeys, err = splitkeys.Sort(o.SplitKeys)
	} else {
		o.SplitKeys, err = splitkeys.Generate(cmp.Or(o.PartitionCount, DefaultPartitionCount))
	}
	if err != nil {
		return err
	}
	if o.Binary == "" {
		o.Binary, err = os.Executable()
	} else {
		o.Binary, err = filepath.Abs(o.Binary)
	}
	if err != nil {
		return err
	}
	o.Directory, err = filepath.Abs(o.Directory)
	return err
}

// lockDirectory creates directory and excludes other calls of Start from it.
func lockDirectory(directory string) (*os.File, error) {
	if err := os.MkdirAll(directory, 0o755); err != nil {
		return nil, fmt.Errorf("create cluster directory: %w", err)
	}
	lock, err := os.Open(directory)
	if err != nil {
		return nil, err
	}
	if err := unix.Flock(int(lock.Fd()), unix.LOCK_EX); err != nil {
		lock.Close()
		return nil, fmt.Errorf("lock %s: %w", directory, err)
	}
	return lock, nil
}

// createCluster founds a cluster. After a failure it leaves only the logs, so that the
// next Start does not reopen a cluster with the arguments that failed.
func createCluster(ctx context.Context, options Options) (*Cluster, error) {
	c := &Cluster{ID: strings.ToLower(rand.Text()), Directory: options.Directory, TLS: options.TLS, isDetached: options.Detach}
	paths := []string{filepath.Join(c.Directory, manifestFile), filepath.Join(c.Directory, splitKeysFile)}
	if c.TLS {
		paths = append(paths, filepath.Join(c.Directory, certificateDirectory))
	}
	for index := range options.NodeCount {
		paths = append(paths, c.getDataDirectory(uint64(index+1)))
	}
	for _, path := range paths {
		if _, err := os.Lstat(path); err == nil {
			return nil, fmt.Errorf("cannot create a cluster in %s: %s exists", c.Directory, filepath.Base(path))
		}
	}
	err := c.defineFounders(options)
	if err == nil {
		err = c.startNodes(ctx, func(ctx context.Context) error { return c.foundCluster(ctx, options.Policy) })
	}
	if err != nil {
		c.releasePorts()
		for _, path := range paths {
			err = errors.Join(err, os.RemoveAll(path))
		}
		return nil, err
	}
	return c, nil
}

// defineFounders writes the files and composes the arguments of the first nodes.
func (c *Cluster) defineFounders(options Options) error {
	splitKeysPath := filepath.Join(c.Directory, splitKeysFile)
	if err := splitkeys.WriteFile(splitKeysPath, options.SplitKeys); err != nil {
		return err
	}
	if c.TLS {
		if err := c.createCertificates(); err != nil {
			return err
		}
	}
	var founders []string
	for index := range options.NodeCount {
		node, err := c.defineNode(uint64(index+1), options.Binary)
		if err != nil {
			return err
		}
		c.Nodes = append(c.Nodes, node)
		founders = append(founders, fmt.Sprintf("%d=%s", node.ID, node.Address))
		if len(options.Zones) > 0 {
			founders[index] += "@" + options.Zones[index%len(options.Zones)]
		}
	}
	c.ServerArguments = options.ServerArguments
	for index := range c.Nodes {
		node := &c.Nodes[index]
		node.Arguments = append(node.Arguments, "--initial-nodes", strings.Join(founders, ","), "--split-keys-file", splitKeysPath)
		node.Arguments = append(node.Arguments, options.ServerArguments...)
		if options.GetNodeArguments != nil {
			node.Arguments = append(node.Arguments, options.GetNodeArguments(node.ID, c.Nodes)...)
		}
	}
	return nil
}

// defineNode chooses the addresses of a new node, and the arguments that do not
// depend on how it becomes a member.
func (c *Cluster) defineNode(id uint64, binary string) (node Node, err error) {
	node = Node{ID: id, DataDirectory: c.getDataDirectory(id)}
	for _, address := range []*string{&node.Address, &node.HTTPAddress, &node.GatewayAddress} {
		if *address, err = c.reserveAddress(); err != nil {
			return node, err
		}
	}
	node.Arguments = []string{
		binary, "server", "--cluster-id", c.ID, "--node-id", strconv.FormatUint(id, 10),
		"--data-dir", node.DataDirectory, "--listen", node.Address, "--http-address", node.HTTPAddress,
		"--gateway-address", node.GatewayAddress,
	}
	if c.TLS {
		node.Arguments = append(node.Arguments, "--certs-dir", c.GetCertificateDirectory(security.RoleNode))
	}
	return node, nil
}

func (c *Cluster) getDataDirectory(id uint64) string {
	return filepath.Join(c.Directory, fmt.Sprintf("node-%d", id))
}

func (c *Cluster) createCertificates() error {
	authority := filepath.Join(c.Directory, certificateDirectory, "ca")
	if err := security.CreateAuthority(security.Options{Directory: authority}); err != nil {
		return err
	}
	for _, role := range append([]security.Role{security.RoleNode}, security.ClientRoles...) {
		options := security.Options{Directory: c.GetCertificateDirectory(role)}
		if err := security.CreateCertificate(authority, role, []string{loopbackHost, "localhost"}, options); err != nil {
			return err
		}
	}
	return c.loadCredentials()
}

// startNodes starts the nodes that are not running, calls establish and waits for
// leaders. After a failure, it kills those that it started.
func (c *Cluster) startNodes(ctx context.Context, establish func(context.Context) error) (err error) {
	ctx, cancel := newStartContext(ctx)
	defer cancel(nil)
	var children []*child
	defer func() {
		if err != nil {
			for _, started := range children {
				started.kill()
			}
		}
	}()
	for index := range c.Nodes {
		node := &c.Nodes[index]
		if node.PID, err = c.GetPID(node.ID); err != nil {
			return err
		} else if node.PID != 0 || node.IsRemoved {
			continue
		}
		started, err := c.spawnNode(node, cancel)
		if err != nil {
			return err
		}
		children, node.PID = append(children, started), started.process.Pid
	}
	if err := c.saveLocked(); err != nil {
		return err
	}
	if err := establish(ctx); err != nil {
		return err
	}
	return waitUntil(ctx, c.checkLeaders)
}
