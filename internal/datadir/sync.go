package datadir

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"

	"github.com/handoffdb/handoffdb/internal/atomicfile"
)

// syncContents makes the directory durable. An operator may just have copied it, and the node
// must not acknowledge a commit that depends on files which exist only in the page cache.
func (d *Directory) syncContents() error {
	parent := filepath.Join(d.path, "..")
	err := errors.Join(syncTree(d.path), syncPath(parent))
	syncAncestors(parent)
	return err
}

// syncAncestors makes a new symbolic link in path durable, without which a power loss could restore
// the previous directory. It ignores errors, since the ancestors may be in any file system.
func syncAncestors(path string) {
	for path, _ = filepath.Abs(path); path != filepath.Dir(path); path = filepath.Dir(path) {
		_ = syncPath(filepath.Dir(path))
	}
}

func syncTree(directory string) error {
	entries, err := os.ReadDir(directory)
	if err != nil {
		return ignoreForeignFile(err)
	}
	for _, entry := range entries {
		switch name, path := entry.Name(), filepath.Join(directory, entry.Name()); {
		case name == lockFile:
			// Closing any descriptor of this file would release the lock.
		case entry.Type().IsRegular():
			err = syncPath(path)
		case entry.IsDir(), name == logDirectory, name == stateDirectory: // These two may be symbolic links.
			err = syncTree(path)
		case entry.Type() == fs.ModeSymlink:
			err = syncLinkedFile(path)
		}
		if err != nil {
			return err
		}
	}
	return syncPath(directory)
}

// syncLinkedFile syncs the target of link, if that is a regular file.
func syncLinkedFile(link string) error {
	target, _ := filepath.EvalSymlinks(link)
	if info, _ := os.Stat(target); info == nil || !info.Mode().IsRegular() || info.Name() == lockFile {
		return nil
	}
	syncAncestors(target)
	return syncPath(target)
}

// syncPath syncs a file or a directory, which take the same system calls.
func syncPath(path string) error { return ignoreForeignFile(atomicfile.SyncDirectory(path)) }

// ignoreForeignFile drops the error for a path that the node cannot depend on, such as lost+found,
// or that is in a file system without syncs, such as a parent in squashfs.
func ignoreForeignFile(err error) error {
	for _, ignored := range []error{fs.ErrPermission, fs.ErrNotExist, errors.ErrUnsupported, unix.ENOTDIR, unix.EINVAL, unix.EROFS} {
		if errors.Is(err, ignored) {
			return nil
		}
	}
	return err
}
