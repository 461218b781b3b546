package datadir

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sys/unix"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/cluster/processepoch"
	"github.com/handoffdb/handoffdb/internal/disk/syncmarker"
	"github.com/handoffdb/handoffdb/internal/disk/volume"
	"github.com/handoffdb/handoffdb/internal/protocol/format"
	"github.com/handoffdb/handoffdb/internal/util/atomicfile"
)

const (
	lockFile         = "LOCK"
	identityFile     = "identity.json"
	foundingFile     = "founding-digest"
	processesFile    = "processes.json"
	logDirectory     = "wal"
	stateDirectory   = "state"
	scratchDirectory = "scratch"

	// lockTimeout lets the kernel finish removing a process that was just killed.
	lockTimeout      = 2 * time.Second
	lockPollInterval = 10 * time.Millisecond
	// ioLockOffset is the byte of lockFile for the I/O lock. The bytes before it are for the process lock.
	ioLockOffset = 1
)

type identity struct {
	FormatVersion uint32 `json:"format_version"`
	ClusterID     string `json:"cluster_id"`
	NodeID        uint64 `json:"node_id"`
	// ClusterIdentity is a copy, for operators, of that in the engine.
	ClusterIdentity string `json:"cluster_identity,omitempty"`
}

// Directory is a locked data directory.
type Directory struct {
	path string
	lock *os.File
	// stored is the content of identityFile.
	stored identity
}

// Open locks path, which it creates if necessary, for the given node, and syncs its files.
func Open(path, clusterID string, nodeID uint64) (*Directory, error) {
	if err := os.MkdirAll(path, 0o700); err != nil {
		return nil, fmt.Errorf("create data directory: %w", err)
	}
	lock, err := os.OpenFile(filepath.Join(path, lockFile), os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return nil, fmt.Errorf("lock data directory: %w", err)
	}
	directory := &Directory{path: filepath.Clean(path), lock: lock}
	if err = directory.acquireLock(); err == nil {
		err = directory.checkIdentity(identity{FormatVersion: format.MinVersion, ClusterID: clusterID, NodeID: nodeID})
	}
	for _, name := range []string{identityFile, foundingFile, processesFile} {
		if err == nil {
			err = atomicfile.RemoveTemporaries(filepath.Join(path, name))
		}
	}
	if err == nil {
		err = directory.syncContents()
	}
	if err != nil {
		lock.Close()
		return nil, fmt.Errorf("data directory %s: %w", path, err)
	}
	return directory, nil
}

// GetLogPath returns the directory of the write-ahead log.
func (d *Directory) GetLogPath() string { return filepath.Join(d.path, logDirectory) }

// GetStatePath returns the directory of the storage engine.
func (d *Directory) GetStatePath() string { return filepath.Join(d.path, stateDirectory) }

// GetScratchPath returns the directory for files that end with the process. It may not exist.
func (d *Directory) GetScratchPath() string { return filepath.Join(d.path, scratchDirectory) }

// LoadLogMarker returns the record of the log's end. The log and the engine each hold the other's
// marker, so neither can be replaced by an older copy alone.
func (d *Directory) LoadLogMarker() (*syncmarker.Marker, error) {
	return syncmarker.Load(volume.FileSystem, d.GetStatePath(), "wal")
}

// LoadManifestMarker returns the record of the end of the engine's manifest.
func (d *Directory) LoadManifestMarker() (*syncmarker.Marker, error) {
	return syncmarker.Load(volume.FileSystem, d.GetLogPath(), "manifest")
}

// SaveClusterRecord durably records which cluster the data belongs to, and the format version that
// a build needs to open it. A node calls it at each start, before its replicas write.
func (d *Directory) SaveClusterRecord(record *api.ClusterRecord) error {
	if digest, _ := d.LoadFoundingDigest(); digest != record.FoundingDigest {
		if err := atomicfile.Write(filepath.Join(d.path, foundingFile), []byte(record.FoundingDigest), 0o644); err != nil {
			return err
		}
	}
	updated := d.stored
	if updated.FormatVersion, updated.ClusterIdentity = max(format.MinVersion, record.GetMinFormatVersion()), record.Identity; updated == d.stored {
		return nil
	}
	return d.writeIdentity(updated)
}

// LoadFoundingDigest returns which founding the directory's data belongs to.
func (d *Directory) LoadFoundingDigest() (string, error) {
	digest, err := os.ReadFile(filepath.Join(d.path, foundingFile))
	return string(digest), err
}

// LoadProcessEpochs returns the table of the newest process of each node. handleNoSpace is told
// when the table does not fit on the disk, so that the next attempt to save it may.
func (d *Directory) LoadProcessEpochs(handleNoSpace func(error)) (*processepoch.Table, error) {
	path := filepath.Join(d.path, processesFile)
	content, err := os.ReadFile(path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	table, err := processepoch.Load(content, func(content []byte) error {
		err := atomicfile.Write(path, content, 0o644)
		if volume.IsOutOfSpace(err) {
			handleNoSpace(err)
		}
		return err
	})
	if err != nil {
		return nil, fmt.Errorf("%s is damaged: %w", path, err)
	}
	return table, nil
}

// GetLockFile returns the file that holds the I/O lock. The caller must not close it.
func (d *Directory) GetLockFile() *os.File { return d.lock }

// Close releases the lock.
func (d *Directory) Close() error { return d.lock.Close() }

func (d *Directory) acquireLock() error {
	for deadline := time.Now().Add(lockTimeout); ; time.Sleep(lockPollInterval) {
		err := unix.FcntlFlock(d.lock.Fd(), unix.F_SETLK, &unix.Flock_t{Type: unix.F_WRLCK, Len: ioLockOffset})
		if err == nil {
			return acquireIOLock(d.lock, unix.F_WRLCK)
		}
		if !errors.Is(err, unix.EAGAIN) {
			return os.NewSyscallError("fcntl", err)
		}
		if time.Now().After(deadline) {
			pid, err := getLockHolder(d.lock)
			return errors.Join(fmt.Errorf("in use by process %d", pid), err)
		}
	}
}

func readIdentity(path string) (stored identity, err error) {
	content, err := os.ReadFile(filepath.Join(path, identityFile))
	if err != nil {
		return stored, err
	}
	if err := json.Unmarshal(content, &stored); err != nil {
		return stored, fmt.Errorf("%s is damaged: %w", identityFile, err)
	}
	return stored, nil
}

func (d *Directory) checkIdentity(expected identity) error {
	stored, err := readIdentity(d.path)
	if errors.Is(err, fs.ErrNotExist) {
		return d.createIdentity(expected)
	} else if err != nil {
		return err
	}
	if stored.FormatVersion < format.MinStoredVersion || stored.FormatVersion > format.LatestVersion {
		return fmt.Errorf("%s: format version is %d, but this build supports %d to %d", identityFile, stored.FormatVersion, format.MinStoredVersion, format.LatestVersion)
	}
	if d.stored = stored; stored.ClusterID != expected.ClusterID || stored.NodeID != expected.NodeID {
		return fmt.Errorf("belongs to node %d of cluster %q according to %s, expected node %d of cluster %q",
			stored.NodeID, stored.ClusterID, identityFile, expected.NodeID, expected.ClusterID)
	}
	return nil
}

func (d *Directory) createIdentity(expected identity) error {
	for _, path := range []string{d.GetLogPath(), d.GetStatePath()} {
		if entries, _ := os.ReadDir(path); len(entries) > 0 {
			return fmt.Errorf("%s holds data, but %s is missing, so its owner is unknown", filepath.Base(path), identityFile)
		}
	}
	if err := d.writeIdentity(expected); err != nil {
		return err
	}
	return volume.SyncParent(volume.FileSystem, d.path)
}

func (d *Directory) writeIdentity(updated identity) error {
	content, err := json.Marshal(updated)
	if err == nil {
		err = atomicfile.Write(filepath.Join(d.path, identityFile), append(content, '\n'), 0o644)
	}
	if err == nil {
		d.stored = updated
	}
	return err
}

// GetOwnerPID returns the process that has path open, or 0 if there is none.
func GetOwnerPID(path string) (int, error) {
	lock, err := os.Open(filepath.Join(path, lockFile))
	if errors.Is(err, fs.ErrNotExist) {
		return 0, nil
	} else if err != nil {
		return 0, err
	}
	defer lock.Close()
	return getLockHolder(lock)
}

// WaitForRelease returns once the kernel has closed all files of path's owner, which must have ended.
func WaitForRelease(path string) error {
	lock, err := os.Open(filepath.Join(path, lockFile))
	if err != nil {
		return err
	}
	defer lock.Close()
	return acquireIOLock(lock, unix.F_RDLCK)
}

func getLockHolder(lock *os.File) (int, error) {
	query := unix.Flock_t{Type: unix.F_WRLCK, Len: ioLockOffset}
	if err := unix.FcntlFlock(lock.Fd(), unix.F_GETLK, &query); err != nil || query.Type == unix.F_UNLCK {
		return 0, os.NewSyscallError("fcntl", err)
	}
	if query.Pid <= 0 {
		return 0, fmt.Errorf("%s is held by a process outside this PID namespace", lock.Name())
	}
	return int(query.Pid), nil
}
