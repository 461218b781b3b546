package datadir

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"golang.org/x/sys/unix"

	"github.com/handoffdb/handoffdb/internal/disk/volume"
)

// syncContents makes the directory durable. An operator may just have copied it, and the node
// must not acknowledge a commit that depends on files which exist only in the page cache.
func (d *Directory) syncContents() error {
	syncAncestors(d.path)
	return errors.Join(d.syncTree(d.path), syncPath(filepath.Join(d.path, "..")))
}

// syncAncestors syncs every directory through which path resolves. A power loss could otherwise revert a new
// symbolic link, and restore the previous data. It ignores errors, since the ancestors may be in any file system.
//
// It cleans no path, since ".." after a link is the parent of that link's target. It therefore follows
// the same links as the kernel, whose number is bounded if path exists.
func syncAncestors(path string) {
	if _, err := os.Stat(path); err != nil {
		return
	}
	if !filepath.IsAbs(path) {
		workingDirectory, _ := os.Getwd()
		path = workingDirectory + "/" + path
	}
	syncComponents("", path)
}

// syncComponents is syncAncestors for path, which is relative to parent unless it is absolute.
func syncComponents(parent, path string) {
	if filepath.IsAbs(path) {
		parent = ""
	}
	for name := range strings.SplitSeq(path, "/") {
		_ = syncPath(parent)
		if target, err := os.Readlink(parent + name); err == nil {
			syncComponents(parent, target)
		}
		parent += name + "/"
	}
}

func (d *Directory) syncTree(directory string) error {
	entries, err := os.ReadDir(directory)
	if err != nil {
		return ignoreForeignFile(err)
	}
	for _, entry := range entries {
		name, path := entry.Name(), filepath.Join(directory, entry.Name())
		if entry.Type() == fs.ModeSymlink {
			syncAncestors(path)
		}
		// Links to other directories are not followed.
		if entry.IsDir() || directory == d.path && (name == logDirectory || name == stateDirectory) {
			err = d.syncTree(path)
		} else {
			err = d.syncRegularFile(path)
		}
		if err != nil {
			return err
		}
	}
	return syncPath(directory)
}

// syncRegularFile skips the lock file under any name, since closing a descriptor of it would release the lock.
func (d *Directory) syncRegularFile(path string) error {
	lockInfo, err := d.lock.Stat()
	if info, _ := os.Stat(path); err == nil && info != nil && info.Mode().IsRegular() && !os.SameFile(info, lockInfo) {
		return syncPath(path)
	}
	return err
}

// syncPath syncs a file or a directory, which take the same system calls.
func syncPath(path string) error {
	return ignoreForeignFile(volume.SyncDirectory(volume.FileSystem, path))
}

// ignoreForeignFile drops the error for a path that the node cannot depend on, such as lost+found,
// or that is in a file system without syncs, such as a parent in squashfs.
func ignoreForeignFile(err error) error {
	for _, ignored := range []error{fs.ErrPermission, fs.ErrNotExist, unix.ENOTDIR, unix.EROFS} {
		if errors.Is(err, ignored) {
			return nil
		}
	}
	return err
}
