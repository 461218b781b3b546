package localcluster

import (
	"fmt"
	"path/filepath"
	"slices"
)

// Clone is a second process with the ID and the flags of a node.
type Clone struct {
	Address string
	// Exited receives the exit status and the last output of the process.
	Exited <-chan error

	child *child
}

// StartClone starts a clone of a node on dataDirectory, at a new address and without
// HTTP or a gateway. Its output goes to clone-ID.log. The caller must kill it.
func (c *Cluster) StartClone(id uint64, dataDirectory string) (*Clone, error) {
	node, err := c.findNode(id)
	if err != nil {
		return nil, err
	}
	address, err := c.reserveAddress()
	if err != nil {
		return nil, err
	}
	arguments := slices.Concat(node.Arguments, []string{"--data-dir", dataDirectory, "--listen", address, "--advertise", address})
	for _, flag := range []string{"--http-address", "--gateway-address"} {
		index := slices.Index(arguments, flag)
		arguments = slices.Delete(arguments, index, index+2)
	}
	exited := make(chan error, 1)
	logPath := filepath.Join(c.Directory, fmt.Sprintf("clone-%d.log", id))
	started, err := c.spawnProcess(&Node{ID: id, Arguments: arguments}, logPath, func(err error) { exited <- err })
	return &Clone{address, exited, started}, err
}

// Kill ends the clone, if it is running, and waits for its exit.
func (c *Clone) Kill() { c.child.kill() }
