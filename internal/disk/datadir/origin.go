package datadir

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"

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
	InodeNumber     uint64 `json:"inode_number"`
}

// contradicts reports whether an attribute that both identities have differs, or only one is from
// Btrfs, which shares no attribute with the other file systems. An empty identity contradicts none.
func (i fileIdentity) contradicts(other fileIdentity) bool {
	if i == (fileIdentity{}) || other == (fileIdentity{}) {
		return false
	}
	return isKnownToDiffer(i.InodeGeneration, other.InodeGeneration) || isKnownToDiffer(i.BirthTimeNanos, other.BirthTimeNanos) ||
		isKnownToDiffer(i.InodeNumber, other.InodeNumber) || i.hasOnlyInodeNumber() != other.hasOnlyInodeNumber()
}

func (i fileIdentity) hasOnlyInodeNumber() bool { return i == fileIdentity{InodeNumber: i.InodeNumber} }

func isKnownToDiffer[T uint32 | int64 | uint64](first, second T) bool {
	return first != 0 && second != 0 && first != second
}

// origin is the content of originFile: the identity of that file itself, and the evidence
// that the replicas have not logged yet.
type origin struct {
	fileIdentity
	nodeenv.DiskEvidence
}

// UpdateEvidence durably replaces the saved evidence by the result of change, and returns that.
// change gets IsCopy and a new CopyID if the file is not the one that was written. A directory
// without the file has no evidence.
//
// Each call creates a new file, whose identity an earlier copy contradicts even if it is restored by overwriting.
func (d *Directory) UpdateEvidence(change func(*nodeenv.DiskEvidence)) (nodeenv.DiskEvidence, error) {
	return updateEvidence(d.path, change)
}

// ConfirmCopy records an operator's declaration that the data directory at path has all writes
// of its node. It takes effect at the node's next start, and not on a later copy of the directory.
func ConfirmCopy(path string) (nodeID uint64, err error) {
	owner, err := readIdentity(path)
	if err != nil {
		return 0, fmt.Errorf("%s is not the data directory of a node: %w", path, err)
	}
	_, err = updateEvidence(path, func(evidence *nodeenv.DiskEvidence) { evidence.IsCopy, evidence.IsConfirmed = false, true })
	return owner.NodeID, err
}

func updateEvidence(path string, change func(*nodeenv.DiskEvidence)) (nodeenv.DiskEvidence, error) {
	lock, err := os.Open(filepath.Join(path, logDirectory))
	if err != nil {
		return nodeenv.DiskEvidence{}, err
	}
	defer lock.Close()
	// The lock keeps a running node from overwriting a confirmation. Only network file systems
	// refuse it, and those record no identity.
	_ = unix.Flock(int(lock.Fd()), unix.LOCK_EX)
	if err := atomicfile.RemoveTemporaries(filepath.Join(path, originFile)); err != nil {
		return nodeenv.DiskEvidence{}, err
	}
	evidence, err := loadEvidence(path)
	if err != nil {
		return evidence, err
	}
	change(&evidence)
	return evidence, saveEvidence(path, evidence)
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
		stored.IsCopy, stored.IsConfirmed, stored.CopyID = true, false, rand.Uint64()
	}
	return stored.DiskEvidence, nil
}

func saveEvidence(path string, evidence nodeenv.DiskEvidence) error {
	return atomicfile.WriteWith(filepath.Join(path, originFile), 0o644, func(file *os.File) error {
		return json.NewEncoder(file).Encode(origin{readFileIdentity(file), evidence})
	})
}
