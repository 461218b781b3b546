package partition

import (
	"errors"
	"slices"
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
	// resumingIDs holds the partitions whose unsafe recoveries are in progress, and their sources.
	resumingIDs map[uint64]bool
}

// GetRecoveryLock must precede the CollectStatus whose result it accompanies.
func (s *ReplicaStore) GetRecoveryLock() *api.RecoveryLock {
	l := &s.recoveryLock
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return &api.RecoveryLock{Version: l.version, IsResuming: len(l.resumingIDs) > 0, ResumesInParallel: true}
}

func (l *recoveryLock) setOwner(request *api.LockRecovery) error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if request.RunId == l.runID {
		return nil
	}
	if request.Version != l.version || len(l.resumingIDs) > 0 {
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

func listResumedIDs(request *api.ResumePartition) []uint64 {
	ids := []uint64{request.GetSourceID()}
	for _, partition := range request.ListDescriptors() {
		ids = append(ids, partition.GetId())
	}
	return ids
}

// beginUnsafeRecovery keeps the lock with the run of request, and excludes other requests for its
// partitions, until endUnsafeRecovery.
func (l *recoveryLock) beginUnsafeRecovery(request *api.ResumePartition) error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	ids := listResumedIDs(request)
	if request.RunId != l.runID || slices.ContainsFunc(ids, func(id uint64) bool { return l.resumingIDs[id] }) {
		return errLockChanged
	}
	if l.resumingIDs == nil {
		l.resumingIDs = map[uint64]bool{}
	}
	for _, id := range ids {
		l.resumingIDs[id] = true
	}
	return nil
}

func (l *recoveryLock) endUnsafeRecovery(request *api.ResumePartition) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, id := range listResumedIDs(request) {
		delete(l.resumingIDs, id)
	}
	l.version++
}
