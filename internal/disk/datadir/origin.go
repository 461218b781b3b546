package datadir

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"github.com/handoffdb/handoffdb/internal/base/nodeenv"
	"github.com/handoffdb/handoffdb/internal/util/atomicfile"
)

// originFile is beside the log, which may have a volume of its own.
const originFile = logDirectory + "/origin.json"

// fileIdentity holds the attributes that a file system gives a new file, and that no copy
// preserves. An attribute that the file system lacks is 0.
type fileIdentity struct {
	InodeGeneration uint32 `json:"inode_generation"`
	BirthTimeNanos  int64  `json:"birth_time_ns"`
}

// contradicts reports whether an attribute that both identities have differs.
func (i fileIdentity) contradicts(other fileIdentity) bool {
	return isKnownToDiffer(i.InodeGeneration, other.InodeGeneration) || isKnownToDiffer(i.BirthTimeNanos, other.BirthTimeNanos)
}

func isKnownToDiffer[T uint32 | int64](first, second T) bool {
	return first != 0 && second != 0 && first != second
}

// origin is the content of originFile: the identity of that file itself, and the evidence
// that the replicas have not logged yet.
type origin struct {
	fileIdentity
	nodeenv.DiskEvidence
}

// LoadEvidence returns the saved evidence, with IsCopy set if the file that holds it is not the one
// that was written. A directory without that file has no evidence. It changes no file.
func (d *Directory) LoadEvidence() (nodeenv.DiskEvidence, error) { return loadEvidence(d.path) }

// SaveEvidence durably stores evidence in a new file. An earlier copy then contradicts that
// file's identity, even if it is restored by overwriting the file.
func (d *Directory) SaveEvidence(evidence nodeenv.DiskEvidence) error {
	return saveEvidence(d.path, evidence)
}

// TouchOrigin updates the modification time of the file of SaveEvidence, so that a program
// which restores only changed files, such as rsync, replaces it along with the log.
func (d *Directory) TouchOrigin() error {
	return os.Chtimes(filepath.Join(d.path, originFile), time.Time{}, time.Now())
}

// ConfirmCopy records an operator's declaration that the data directory at path has all writes
// of its node. It takes effect at the node's next start, and not on a later copy of the directory.
func ConfirmCopy(path string) (nodeID uint64, err error) {
	owner, err := readIdentity(path)
	if err != nil {
		return 0, fmt.Errorf("%s is not the data directory of a node: %w", path, err)
	}
	evidence, err := loadEvidence(path)
	if err != nil {
		return 0, err
	}
	evidence.IsCopy, evidence.IsConfirmed = false, true
	return owner.NodeID, saveEvidence(path, evidence)
}

func loadEvidence(path string) (nodeenv.DiskEvidence, error) {
	file, err := os.Open(filepath.Join(path, originFile))
	if errors.Is(err, fs.ErrNotExist) {
		return nodeenv.DiskEvidence{}, nil
	} else if err != nil {
		return nodeenv.DiskEvidence{}, err
	}
	defer file.Close()
	content, err := io.ReadAll(file)
	if err != nil {
		return nodeenv.DiskEvidence{}, err
	}
	var stored origin
	// No crash leaves invalid content, but an interrupted copy does.
	if json.Unmarshal(content, &stored) != nil || stored.contradicts(readFileIdentity(file)) {
		stored.IsCopy, stored.IsConfirmed = true, false
	}
	return stored.DiskEvidence, nil
}

func saveEvidence(path string, evidence nodeenv.DiskEvidence) error {
	return atomicfile.WriteWith(filepath.Join(path, originFile), 0o644, func(file *os.File) error {
		return json.NewEncoder(file).Encode(origin{readFileIdentity(file), evidence})
	})
}
