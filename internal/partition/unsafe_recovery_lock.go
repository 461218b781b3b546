package partition

import (
	"errors"
	"sync"

	"github.com/handoffdb/handoffdb/api"
)

var errLockChanged = errors.New("another recovery has begun, or the node has restarted: repeat the command")

// recoveryLock names the one run of "partition recover" that may resume partitions. Two
// unsafe recoveries from one descriptor would give different states the same term and index. A run
// takes the lock from its predecessor, so an interrupted one blocks nothing. It is safe for
// concurrent use.
//
// Invariant: from the status on which a run has planned until it loses the lock, the node
// resumes nothing for another run.
type recoveryLock struct {
	mutex sync.Mutex
	// version changes with the process, the owner and each unsafe recovery.
	version, runID uint64
	isResuming     bool
}

// GetRecoveryLock must precede the CollectStatus whose result it accompanies.
func (s *ReplicaStore) GetRecoveryLock() *api.RecoveryLock {
	l := &s.recoveryLock
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return &api.RecoveryLock{Version: l.version, IsResuming: l.isResuming}
}

func (l *recoveryLock) setOwner(request *api.LockRecovery) error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if request.RunId == l.runID {
		return nil
	}
	if request.Version != l.version || l.isResuming {
		return errLockChanged
	}
	l.runID = request.RunId
	l.version++
	return nil
}

func (l *recoveryLock) isOwner(runID uint64) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return runID == l.runID
}

// beginUnsafeRecovery keeps the lock with runID until endUnsafeRecovery.
func (l *recoveryLock) beginUnsafeRecovery(runID uint64) error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if runID != l.runID || l.isResuming {
		return errLockChanged
	}
	l.isResuming = true
	return nil
}

func (l *recoveryLock) endUnsafeRecovery() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.isResuming = false
	l.version++
}
