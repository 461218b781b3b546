package localcluster

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net"
	"os"
	"path/filepath"

	"github.com/handoffdb/handoffdb/internal/disk/datadir"
)

// SaveTemplate stops the cluster for good, and stores it at the new path template
// for StartCopy. template must be on the same file system.
func (c *Cluster) SaveTemplate(template string) error {
	if err := c.Stop(); err != nil {
		return err
	}
	c.releasePorts()
	return os.Rename(c.Directory, template)
}

// StartCopy starts a copy of the cluster at template in the empty options.Directory,
// on the same file system. The copy has the template's nodes and partitions, with
// the arguments in options appended. It also has the template's addresses, so only
// one copy can run at a time.
func StartCopy(ctx context.Context, template string, options Options) (*Cluster, error) {
	if err := copyDirectory(options.Directory, template); err != nil {
		return nil, fmt.Errorf("copy the cluster in %s: %w", template, err)
	}
	copied, err := Load(options.Directory)
	if err != nil {
		return nil, err
	}
	var c *Cluster
	if err = copied.configureCopy(options); err == nil {
		c, err = Start(ctx, options)
	}
	if err != nil {
		copied.releasePorts()
		return nil, err
	}
	c.reservations = copied.reservations
	return c, nil
}

func (c *Cluster) configureCopy(options Options) error {
	c.ServerArguments = append(c.ServerArguments, options.ServerArguments...)
	for index := range c.Nodes {
		node := &c.Nodes[index]
		if _, err := datadir.ConfirmCopy(node.DataDirectory); err != nil {
			return err
		}
		for _, address := range []string{node.Address, node.HTTPAddress, node.GatewayAddress} {
			_, port, _ := net.SplitHostPort(address)
			reservation, err := reservePort(port)
			if err != nil {
				return fmt.Errorf("address %s of node %d is in use by another cluster or copy: %w", address, node.ID, err)
			}
			c.reservations = append(c.reservations, reservation)
		}
		node.Arguments = append(node.Arguments, options.ServerArguments...)
		if options.GetNodeArguments != nil {
			node.Arguments = append(node.Arguments, options.GetNodeArguments(node.ID, c.Nodes)...)
		}
	}
	return c.saveLocked()
}

// copyDirectory links the engine's table files, which never change, and copies the rest.
func copyDirectory(destination, source string) error {
	return fs.WalkDir(os.DirFS(source), ".", func(path string, entry fs.DirEntry, err error) error {
		from, to := filepath.Join(source, path), filepath.Join(destination, path)
		switch {
		case err != nil:
			return err
		case entry.IsDir():
			return os.MkdirAll(to, 0o700)
		case filepath.Ext(path) == ".sst":
			return os.Link(from, to)
		default:
			return copyFile(to, from)
		}
	})
}

func copyFile(destination, source string) error {
	input, err := os.Open(source)
	if err != nil {
		return err
	}
	defer input.Close()
	output, err := os.OpenFile(destination, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return err
	}
	_, err = io.Copy(output, input)
	return errors.Join(err, output.Sync(), output.Close())
}
