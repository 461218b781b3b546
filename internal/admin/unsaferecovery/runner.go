package unsaferecovery

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/admin"
	"github.com/handoffdb/handoffdb/internal/base/platform"
	"github.com/handoffdb/handoffdb/internal/router"
)

// resumeTimeout covers a flush of the node's engine.
const resumeTimeout = time.Minute

// Runner plans and executes unsafe recoveries. It is safe for concurrent use, and a Plan is not.
type Runner struct {
	Progress Progress

	admin    *admin.Admin
	router   *router.Router
	platform platform.Platform
}

// NewRunner returns a Runner that uses the connections of cluster.
func NewRunner(cluster *admin.Admin) *Runner {
	return &Runner{admin: cluster, router: cluster.GetRouter(), platform: cluster.GetPlatform()}
}

// HasLoss reports whether a partition may have lost acknowledged commits.
func (p *Plan) HasLoss() bool {
	return slices.ContainsFunc(p.Partitions, (*PartitionRecovery).HasLoss)
}

// MayHaveResumed reports whether RecoverPartitions, even if it has failed, may have made a partition
// serve without the lost disks or nodes.
func (p *Plan) MayHaveResumed() bool { return p.mayHaveResumed.Load() }

// RecoverPartitions carries out plan, after PrepareReport or ListIncompleteTransactions. Once its partitions
// serve, it completes the report. After a failure, a new plan holds the partitions that remain.
func (r *Runner) RecoverPartitions(ctx context.Context, plan *Plan) error {
	if err := r.resumePlan(ctx, plan); err != nil {
		return err
	}
	read, err := r.startSecondRead(ctx, plan)
	if err == nil {
		err = read.readPreparedRecords(ctx)
	}
	if err != nil {
		return err
	}
	isResumed := func(partition *api.Descriptor) bool { return partition.GetUnsafeRecoveryCount() > 0 }
	if err = plan.CheckComplete(); err == nil && (plan.HasLoss() || slices.ContainsFunc(plan.survey.ListPartitions(), isResumed)) {
		err = r.resolveAbsentPartitions(ctx, plan.listReplacedIDs())
	}
	return errors.Join(err, read.readOutcomes(ctx))
}

// resumePlan returns once the partitions of plan serve.
func (r *Runner) resumePlan(ctx context.Context, plan *Plan) error {
	runID := r.platform.GetRandom() | 1
	if len(plan.Partitions) > 0 {
		offsets, err := r.lockNodes(ctx, plan.survey, runID)
		if err == nil && slices.ContainsFunc(plan.Partitions, (*PartitionRecovery).expiresTransactions) {
			plan.clockOffset, err = offsets.getLossTimeOffset(plan)
		}
		if err != nil {
			return err
		}
	}
	// The metadata partition, which may be in the plan, allocates the new IDs. A source that is
	// deleted may have a vote until its own partition has resumed.
	var deferred, lossless, expiring []*PartitionRecovery
	for _, recovery := range plan.Partitions {
		switch {
		case !recovery.hasOwnRequest():
		case recovery.deletesSource && recovery.source.Route.Partition.ExpectsVoteOf(recovery.SourceID), slices.ContainsFunc(recovery.listDescriptors(), hasProvisionalID):
			deferred = append(deferred, recovery)
		case !recovery.expiresTransactions():
			lossless = append(lossless, recovery)
		default:
			expiring = append(expiring, recovery)
		}
	}
	if err := r.resumePartitions(ctx, plan, "resuming the partitions with a loss", expiring, runID); err != nil {
		return err
	}
	// A partition that gets no loss time of its own must not vote before it knows those of the others.
	if len(plan.Partitions) > 0 {
		if err := r.waitForLossTimes(ctx, plan.survey, plan.collectLossTimes()); err != nil {
			return err
		}
	}
	if err := r.resumePartitions(ctx, plan, "resuming the partitions without a loss", lossless, runID); err != nil {
		return err
	}
	if err := r.abandonLostNodes(ctx, plan, runID); err != nil {
		return err
	}
	repeat := func(step func(context.Context) error) error { return r.repeatWhileLocked(ctx, plan, runID, step) }
	if err := repeat(func(ctx context.Context) error { return r.completeMetadata(ctx, plan) }); err != nil {
		return err
	}
	for _, recovery := range deferred {
		if err := repeat(func(ctx context.Context) error { return r.replaceProvisionalIDs(ctx, plan, recovery) }); err != nil {
			return err
		}
		if err := r.resumePartitions(ctx, plan, "resuming a partition from the rows of another", []*PartitionRecovery{recovery}, runID); err != nil {
			return err
		}
	}
	return repeat(func(ctx context.Context) error {
		current := r.Progress.startStage("waiting until the partitions serve", len(plan.Partitions))
		return runParallel(ctx, current, maxParallelCount, plan.Partitions, func(recovery *PartitionRecovery) error {
			_, err := r.admin.LocatePartition(ctx, recovery.Partition.Id)
			return err
		})
	})
}

// completeMetadata updates the records of a resumed metadata partition. It is idempotent.
func (r *Runner) completeMetadata(ctx context.Context, plan *Plan) error {
	metadata := plan.findUnsafeRecovery(api.MetadataPartitionID)
	// An interrupted run may have resumed the metadata partition without repairing it.
	if metadata == nil && plan.survey.Partitions[api.MetadataPartitionID].GetUnsafeRecoveryCount() == 0 {
		return nil
	}
	if err := r.repairMetadata(ctx, plan.survey); err != nil || metadata == nil || metadata.HasLoss() {
		return err
	}
	return r.admin.ConfirmRestoreRecord(ctx, metadata.Partition.GetUnsafeRecoveryCount())
}

// listDescriptors returns the partitions that one request resumes.
func (p *PartitionRecovery) listDescriptors() []*api.Descriptor {
	return append([]*api.Descriptor{p.Partition}, p.children...)
}

func (r *Runner) replaceProvisionalIDs(ctx context.Context, plan *Plan, recovery *PartitionRecovery) error {
	for _, partition := range recovery.listDescriptors() {
		if hasProvisionalID(partition) {
			id, err := r.admin.AllocatePartitionID(ctx)
			if err != nil {
				return err
			}
			partition.Id, plan.indexedCount = id, 0
		}
	}
	return nil
}

// expiresTransactions excludes the metadata partition. Nobody asks for the status of its
// updates, whose conditions make a repetition harmless.
func (p *PartitionRecovery) expiresTransactions() bool {
	return p.Partition.Id != api.MetadataPartitionID && (p.HasLoss() || len(p.children) > 0)
}

// isIndependent reports whether the partition resumes from its own log, with the same ID and range, and
// so neither needs nor frees the range of another replica.
func (p *PartitionRecovery) isIndependent() bool {
	applied := p.source.GetLog().GetPartition()
	return p.SourceID != 0 && !p.IsEmpty && !p.isChild && len(p.children) == 0 && p.sourcePartitionID == 0 &&
		applied.GetId() == p.Partition.Id && bytes.Equal(applied.End, p.Partition.End)
}

// resumePartitions keeps the order of recoveries, except among consecutive independent ones.
func (r *Runner) resumePartitions(ctx context.Context, plan *Plan, description string, recoveries []*PartitionRecovery, runID uint64) error {
	current, workerCount := r.Progress.startStage(description, len(recoveries)), maxParallelCount
	for _, status := range plan.survey.Nodes {
		if !status.RecoveryLock.GetResumesInParallel() {
			workerCount = 1
		}
	}
	var mutex sync.Mutex
	for len(recoveries) > 0 {
		count := slices.IndexFunc(recoveries, func(recovery *PartitionRecovery) bool { return !recovery.isIndependent() })
		if count < 0 {
			count = len(recoveries)
		}
		count = max(count, 1)
		err := runParallel(ctx, current, workerCount, recoveries[:count], func(recovery *PartitionRecovery) error {
			mutex.Lock()
			request := &api.Request{Body: &api.Request_ResumePartition{ResumePartition: r.newResumeRequest(plan, recovery, runID)}}
			mutex.Unlock()
			_, err := r.router.CallNode(ctx, recovery.SourceID, request, resumeTimeout)
			if router.GetErrorCode(err) != api.ErrorCode_ERROR_CODE_REFUSED {
				plan.mayHaveResumed.Store(true)
			}
			return err
		})
		if err != nil {
			return err
		}
		recoveries = recoveries[count:]
	}
	return nil
}

// newResumeRequest also adds the request's loss time to plan.
func (r *Runner) newResumeRequest(plan *Plan, recovery *PartitionRecovery, runID uint64) *api.ResumePartition {
	resume := &api.ResumePartition{
		Partition: recovery.Partition, Last: recovery.source.GetLog().GetLast(), Children: recovery.children, RunId: runID, LostNodeIds: plan.lostNodeIDs,
		SourcePartitionId: recovery.sourcePartitionID, ExpectsNoLoss: !recovery.HasLoss(),
	}
	if recovery.expiresTransactions() {
		resume.LostBefore, resume.MinClock = r.platform.GetWallTime()+int64(plan.clockOffset), plan.maxClock+1
	}
	for _, partition := range recovery.listDescriptors() {
		for _, nodeID := range slices.Sorted(maps.Keys(plan.survey.Replicas[partition.Id])) {
			resume.HistoryNonces = append(resume.HistoryNonces, plan.survey.Replicas[partition.Id][nodeID].HistoryNonces...)
		}
		if resume.LostBefore != 0 {
			plan.pendingLossTimes[partition.Id] = resume.LostBefore
		}
		if own := plan.findUnsafeRecovery(partition.Id); own.mayLoseRows() {
			partition.LossPeriod = &api.LossPeriod{SurvivingClock: own.source.GetClock(), ResumedClock: max(resume.LostBefore, resume.MinClock)}
		}
	}
	return resume
}

func (r *Runner) abandonLostNodes(ctx context.Context, plan *Plan, runID uint64) error {
	if len(plan.lostNodeIDs) == 0 {
		return nil
	}
	request := &api.Request{Body: &api.Request_AbandonVoters{AbandonVoters: &api.AbandonVoters{NodeIds: plan.lostNodeIDs, RunId: runID}}}
	for _, nodeID := range plan.listReplicaNodes() {
		plan.mayHaveResumed.Store(true)
		if _, err := r.router.CallNode(ctx, nodeID, request, admin.NodeTimeout); err != nil {
			return err
		}
	}
	return nil
}

// repairMetadata restores from the nodes' directory what an old replica of the metadata
// partition lacks: later members, their removals, and the partition IDs in use. It is idempotent.
func (r *Runner) repairMetadata(ctx context.Context, s *admin.Survey) error {
	nodeID := slices.Min(slices.Collect(maps.Keys(s.Nodes)))
	query := &api.GetRoutes{PartitionId: api.MetadataPartitionID}
	response, err := r.router.CallNode(ctx, nodeID, &api.Request{Body: &api.Request_GetRoutes{GetRoutes: query}}, admin.NodeTimeout)
	if err != nil {
		return err
	}
	err = r.admin.UpdateMembership(ctx, func(membership *api.Membership) error {
		for _, node := range response.GetRoutes().GetNodes() {
			index, found := slices.BinarySearchFunc(membership.Members, node.Id, func(member *api.Member, id uint64) int { return cmp.Compare(member.Id, id) })
			if !found {
				membership.Members = slices.Insert(membership.Members, index, &api.Member{Id: node.Id, Address: node.Address})
			}
			if node.Removed {
				membership.Members[index].State = api.MemberState_MEMBER_STATE_REMOVED
			}
			membership.FormatVersion = max(membership.FormatVersion, node.FormatVersion)
		}
		return nil
	})
	if err != nil {
		return err
	}
	return r.admin.ReservePartitionIDs(ctx, s.GetLastPartitionID())
}
