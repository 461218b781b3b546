// Package backup copies a consistent snapshot of a cluster to a directory, and restores
// such a full backup, or an archive of package archiver.
//
// A full backup is one data file per partition, the split keys, and a manifest with the
// checksums. The manifest is written last, so a directory without it is incomplete.
//
// A restore makes passes over the ranges of its source, each an api.RestoreStep. The command reads a
// full backup itself, and gives each shard of an archive to a node. Every step may be repeated.
// Memory use depends on the parallelism, not on the amount of data.
package backup

import (
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/admin/backup/archive"
	"github.com/handoffdb/handoffdb/internal/util/atomicfile"
)

const (
	// formatVersion 2 adds Manifest.ClusterIdentity and Manifest.StartTimeBound, and 3 Manifest.SourceTags.
	formatVersion = 3
	manifestFile  = "manifest.json"
	// splitKeysFile repeats the manifest's split keys for --split-keys-file.
	splitKeysFile = "split-keys.txt"
)

// ErrDamaged reports a backup whose files differ from what was written.
var ErrDamaged = archive.ErrDamaged

// Manifest describes a complete backup.
type Manifest struct {
	Version int `json:"version"`
	// Checksum is the SHA-256 of the compact JSON encoding without this field. It
	// also identifies the backup.
	Checksum string `json:"checksum,omitempty"`
	// CreationTime is just before the snapshot, by the clock of the backup's process.
	CreationTime time.Time `json:"creation_time"`
	// ClusterIdentity is the identity of the original cluster.
	ClusterIdentity api.ClusterIdentity `json:"cluster_identity,omitempty"`
	// StartTimeBound exceeds the start time in the ID of every transaction whose effects
	// are in the backup.
	StartTimeBound int64 `json:"start_time_bound,omitempty"`
	// SourceTags are the api.TransactionTags of the clusters from whose backups the original was restored.
	SourceTags []uint64 `json:"source_tags,omitempty"`
	// Files are in key order, and their ranges cover the key space.
	Files []File `json:"files"`
}

// File describes the rows from StartKey up to the StartKey of the next file.
type File struct {
	StartKey []byte `json:"start_key"`
	RowCount int64  `json:"row_count"`
	Bytes    int64  `json:"bytes"`
	Checksum string `json:"sha256"`
}

// listSourceTags returns SourceTags and the tag of the original cluster, if it has one.
func (m *Manifest) listSourceTags() []uint64 {
	if m.ClusterIdentity == "" {
		return nil
	}
	return append([]uint64{uint64(api.NewTransactionTag(m.ClusterIdentity))}, m.SourceTags...)
}

func (m *Manifest) getEndKey(fileIndex int) []byte {
	if fileIndex+1 == len(m.Files) {
		return nil
	}
	return m.Files[fileIndex+1].StartKey
}

func getDataPath(directory string, fileIndex int) string {
	return filepath.Join(directory, fmt.Sprintf("%06d.rows", fileIndex))
}

func (m Manifest) computeChecksum() (string, error) {
	m.Checksum = ""
	encoded, err := json.Marshal(m)
	return fmt.Sprintf("%x", sha256.Sum256(encoded)), err
}

func (m *Manifest) write(directory string) (err error) {
	if m.Checksum, err = m.computeChecksum(); err != nil {
		return err
	}
	encoded, err := json.MarshalIndent(m, "", "  ")
	if err != nil {
		return err
	}
	return atomicfile.Write(filepath.Join(directory, manifestFile), append(encoded, '\n'), 0o600)
}

func readManifest(directory string) (*Manifest, error) {
	path := filepath.Join(directory, manifestFile)
	encoded, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("%s holds no complete backup: %s does not exist", directory, manifestFile)
	} else if err != nil {
		return nil, err
	}
	m := &Manifest{}
	if err := json.Unmarshal(encoded, m); err != nil {
		return nil, fmt.Errorf("%w: %s: %w", ErrDamaged, path, err)
	}
	if m.Version < 1 || m.Version > formatVersion {
		return nil, fmt.Errorf("%s has format version %d, expected 1 to %d", path, m.Version, formatVersion)
	}
	if checksum, err := m.computeChecksum(); err != nil || checksum != m.Checksum {
		return nil, fmt.Errorf("%w: %s has checksum %s, expected %q", ErrDamaged, path, checksum, m.Checksum)
	}
	if len(m.Files) == 0 {
		return nil, fmt.Errorf("%w: %s lists no files", ErrDamaged, path)
	}
	return m, nil
}
