package partition

import (
	"errors"
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/partition/raftlog"
	"github.com/handoffdb/handoffdb/internal/protocol/logpb"
)

// An operator resumes a partition without a quorum from one replica. That replica applies
// its whole log, makes itself the only voter, and continues at a generation, term and
// index beyond any that the partition can have reached. To Raft, every other replica has
// then merely fallen behind, whatever its log holds, and gets a snapshot.

// HandleRecoveryRequest executes a request of "partition recover". It calls respond on some loop.
func (s *ReplicaStore) HandleRecoveryRequest(request *api.Request, respond func(*api.Response)) {
	switch body := request.Body.(type) {
	case *api.Request_LockRecovery:
		if err := s.recoveryLock.setOwner(body.LockRecovery); err != nil {
			respond(api.NewErrorResponse(api.ErrorCode_ERROR_CODE_REFUSED, "%v", err))
		} else {
			// The operator's command compares the clocks before it dates a loss.
			respond(&api.Response{Timestamp: s.Runtime.GetWallTime()})
		}
	case *api.Request_ResumePartition:
		w := s.getWorker(body.ResumePartition.GetSourceID())
		w.loop.Post(func() { w.handleResumePartition(body.ResumePartition, respond) })
	case *api.Request_AbandonVoters:
		if runID := body.AbandonVoters.RunId; runID != 0 && !s.recoveryLock.isOwner(runID) {
			respond(api.NewErrorResponse(api.ErrorCode_ERROR_CODE_REFUSED, "%v", errLockChanged))
			return
		}
		s.runOnWorkers(func(_ int, w *worker, finished func()) {
			w.abandonVoters(body.AbandonVoters.NodeIds)
			finished()
		}, func() { respond(&api.Response{}) })
	case *api.Request_ListIncomplete:
		w := s.getWorker(body.ListIncomplete.PartitionId)
		w.loop.Post(func() { respond(w.listIncomplete(body.ListIncomplete)) })
	}
}

func (w *worker) abandonVoters(nodeIDs []uint64) {
	for _, r := range slices.Clone(w.replicas.Members()) {
		r.rejoin.AbandonNodes(nodeIDs)
		if !r.group.IsStarted() {
			r.rejoin.SendProbes()
		} else {
			r.scheduleElection()
		}
	}
}

func (w *worker) listIncomplete(request *api.ListIncomplete) *api.Response {
	switch kept := w.replicaStore.lossClocks.Load(); {
	case request.ClocksId == 0:
	case len(request.Clocks) > 0:
		w.replicaStore.lossClocks.Store(request)
	case request.ClocksId == kept.GetClocksId():
		request.Clocks = kept.Clocks
	default:
		return &api.Response{Incomplete: &api.IncompleteTransactions{}}
	}
	r := w.replicasByID[request.PartitionId]
	if r == nil || r.state == nil || r.incoming.IsInstalling() {
		return api.NewErrorResponse(api.ErrorCode_ERROR_CODE_REFUSED, "node %d has no data of partition %d", w.nodeID, request.PartitionId)
	}
	hasLoss := func(partitionID uint64) bool {
		_, found := request.Clocks[partitionID]
		// The loss may include the split that created the partition.
		return found || w.directory.GetRoute(partitionID) == nil
	}
	// A replica learns late, or without a leader never, that an entry is committed.
	unapplied := func(yield func(*logpb.Command) bool) {
		for _, entry := range r.log.ListAfter(r.getAppliedIndex()) {
			if decoded, _ := decodeEntry(entry); !yield(decoded.Command) {
				return
			}
		}
	}
	page := r.state.ListIncomplete(request, hasLoss, unapplied)
	if page.ClocksId = request.ClocksId; len(request.Cursor) == 0 && hasLoss(r.id) && (r.leader == nil || !r.canReachQuorum()) {
		page.Transactions = append(page.Transactions, r.listUnconfirmedCommits()...)
	}
	return &api.Response{Incomplete: page}
}

// listUnconfirmedCommits returns the commits that an unsafe recovery would apply, although a
// later leader may have replaced them with aborts.
func (r *replica) listUnconfirmedCommits() (commits []*api.IncompleteTransaction) {
	for _, entry := range r.log.ListAfter(r.getAppliedIndex()) {
		if decoded, _ := decodeEntry(entry); decoded.Index > r.log.Commit && decoded.Command.GetCommit() != nil {
			commits = append(commits, &api.IncompleteTransaction{Id: decoded.Command.GetCommit().Id, Participants: []uint64{r.id}, State: api.UnconfirmedState})
		}
	}
	return commits
}

func (w *worker) handleResumePartition(request *api.ResumePartition, respond func(*api.Response)) {
	refuse := func(err error) {
		respond(api.NewErrorResponse(api.ErrorCode_ERROR_CODE_REFUSED, "cannot resume partition %d: %v", request.GetPartition().GetId(), err))
	}
	if request.RunId == 0 {
		refuse(errors.New("the request has no run_id: use the handoffdb command of the node's build"))
		return
	}
	lock := &w.replicaStore.recoveryLock
	if err := lock.beginUnsafeRecovery(request); err != nil {
		refuse(err)
		return
	}
	w.startUnsafeRecoveryCheck(request, func(err error) {
		if err == nil {
			err = w.resumePartition(request, func() {
				lock.endUnsafeRecovery(request)
				respond(&api.Response{})
			})
		}
		if err != nil {
			lock.endUnsafeRecovery(request)
			refuse(err)
		}
	})
}

// resumePartition calls done once the result is durable, unless it returns an error.
func (w *worker) resumePartition(request *api.ResumePartition, done func()) error {
	r := w.replicasByID[request.GetSourceID()]
	if r == nil || r.state == nil {
		if r != nil {
			r.incoming.CancelTransfer()
		}
		if !w.replicaStore.claims.ClaimRange(request.Partition) {
			return fmt.Errorf("node %d has another replica in its range", w.nodeID)
		}
	}
	var splits []*api.Split
	// A lost child had at least its parent's generation, and a divergence may be that of a resumed ancestor.
	previousCount := request.Partition.GetUnsafeRecoveryCount()
	if request.HasAncestorSource() {
		r.rejoin.SaveIntactRange(r.getNewestDescriptor())
		r.close()
	} else if r != nil {
		r.close()
		splits, previousCount = r.listUnappliedSplits(), max(previousCount, r.log.DivergedGeneration/api.GenerationsPerUnsafeRecovery)
	}
	var partitions []*api.Descriptor
	for _, partition := range append(w.splitDescriptor(request.Partition, splits), request.Children...) {
		resumed := w.newResumedDescriptor(partition, max(partition.GetUnsafeRecoveryCount(), previousCount)+1)
		resumed.ResumedHistory = &api.ResumedHistory{Nonces: request.HistoryNonces}
		partitions = append(partitions, resumed)
	}
	lostBefore := request.LostBefore
	if lostBefore != 0 {
		lostBefore = max(lostBefore, w.runtime.GetWallTime())
	}
	w.writeResumedState(r, partitions, lostBefore, request.MinClock)
	w.replicaStore.Logger.Warn("partition resumed from this replica", "partition_id", request.Partition.Id, "may_have_lost_commits", lostBefore != 0)
	w.runtime.Go(func() {
		w.replicaStore.Engine.Flush()
		if request.HasAncestorSource() {
			w.replicaStore.claims.TransferClaim(r.id, partitions)
		}
		w.replicaStore.startResumed(partitions, done)
	})
	return nil
}

func (r *replica) listUnappliedSplits() (splits []*api.Split) {
	for _, entry := range r.log.ListAfter(r.getAppliedIndex()) {
		if decoded, _ := decodeEntry(entry); decoded.Command.GetSplit() != nil {
			splits = append(splits, decoded.Command.GetSplit())
		}
	}
	return splits
}

// splitDescriptor returns the parts of partition after splits, in key order. Clients may know of
// a split that only a lost leader has applied. The plan covers the children that the directory has.
func (w *worker) splitDescriptor(partition *api.Descriptor, splits []*api.Split) []*api.Descriptor {
	parent := proto.CloneOf(partition)
	parts := []*api.Descriptor{parent}
	for _, split := range splits {
		if parent.ContainsKey(split.Key) && w.directory.GetRoute(split.ChildId) == nil {
			parent.RangeGeneration++
			child := proto.CloneOf(parent)
			child.Id, child.Start, parent.End = split.ChildId, split.Key, split.Key
			child.ReplacedIds = nil
			parts = slices.Insert(parts, 1, child)
		}
	}
	return parts
}

func (w *worker) newResumedDescriptor(partition *api.Descriptor, unsafeRecoveryCount uint64) *api.Descriptor {
	resumed, voterID := proto.CloneOf(partition), w.nodeID
	resumed.Generation, resumed.UnsafeRecoveryClock = unsafeRecoveryCount*api.GenerationsPerUnsafeRecovery, w.runtime.GetWallTime()
	resumed.Voters, resumed.Demoted, resumed.Incoming, resumed.Resize = []uint64{voterID}, nil, 0, nil
	resumed.Learners = slices.DeleteFunc(partition.ListReplicas(), func(id uint64) bool { return id == voterID })
	slices.Sort(resumed.Learners)
	return resumed
}

// startResumed starts the replicas of partitions, whose states are durable, and calls
// done once their records are too.
func (s *ReplicaStore) startResumed(partitions []*api.Descriptor, done func()) {
	s.claims.UpdateClaims(partitions...)
	s.notifyOverlappingReplicas(partitions[0])
	s.runOnWorkers(func(_ int, w *worker, finished func()) {
		for _, partition := range partitions {
			if s.getWorker(partition.Id) == w {
				r := w.addStoredReplica(partition, &raftlog.Log{})
				r.log.WriteReset()
				r.startRaft()
			}
		}
		w.logs.CallAfterSync(finished)
	}, done)
}
