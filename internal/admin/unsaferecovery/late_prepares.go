package unsaferecovery

import (
	"context"
	"fmt"
	"maps"
	"slices"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/admin"
)

// A client that holds a lost participant's vote commits once the others have voted, which may
// be after the report has read them. A node refuses such a vote once it has the resumed route.

// secondRead follows the unsafe recoveries. It finds the transactions that were prepared before all nodes
// knew of them, and the outcomes that PrepareReport has deferred.
type secondRead struct {
	*Runner
	plan   *Plan
	reader *recordReader
	// listed holds the transactions of the first read.
	listed  map[api.TransactionID]*IncompleteTransaction
	commits lateCommits
	// skippedIDs are the partitions that need no second read.
	skippedIDs map[uint64]bool
	// clocks holds each partition's clock from readPreparedRecords. A later commit was prepared
	// by then, or has no lost vote.
	clocks map[uint64]int64
}

// startSecondRead returns once no partition can prepare a transaction with a lost vote.
func (r *Runner) startSecondRead(ctx context.Context, plan *Plan) (*secondRead, error) {
	read := &secondRead{
		Runner: r, plan: plan, reader: r.newPlanReader(plan), commits: lateCommits{records: map[participantVote][]lateRecord{}},
		skippedIDs: map[uint64]bool{api.MetadataPartitionID: true}, clocks: map[uint64]int64{},
	}
	// These do not serve, and may have no data.
	for _, partitionID := range plan.undecidedIDs {
		read.skippedIDs[partitionID] = true
	}
	var rebuilt []*recordHolder
	candidates := plan.listRecoveriesWithAncestors()
	for _, recovery := range plan.Partitions {
		if id := recovery.Partition.Id; recovery.mayLoseRows() && plan.deferredHolders[id] == nil {
			read.skippedIDs[id] = true
			rebuilt = append(rebuilt, &recordHolder{partition: recovery.Partition, lostDescendants: listLostDescendants(candidates, recovery.Partition)})
		}
	}
	current := r.Progress.startStage("all partitions serve; reading the rebuilt ones", len(rebuilt))
	err := runParallel(ctx, current, scansPerNode*len(plan.survey.Nodes), rebuilt, func(holder *recordHolder) error {
		route, err := r.admin.LocatePartition(ctx, holder.partition.Id)
		if err != nil {
			return err
		}
		holder.nodeID = route.LeaderId
		return plan.readIncompleteTransactions(ctx, read.reader, holder, recordSelection{})
	})
	if read.listed = maps.Clone(plan.transactions); err != nil {
		return nil, err
	}
	return read, r.waitForLossTimes(ctx, plan.survey, plan.pendingLossTimes)
}

func (s *secondRead) readPreparedRecords(ctx context.Context) error {
	return s.readPartitions(ctx, "prepared transactions", maxParallelCount, func(uint64) recordSelection { return recordSelection{omitsOutcomes: true} })
}

// readOutcomes completes the report. The payments since readPreparedRecords add nothing to its work on this side.
func (s *secondRead) readOutcomes(ctx context.Context) error {
	clocks := maps.Clone(s.clocks)
	err := s.readPartitions(ctx, "outcomes", scansPerNode*len(s.plan.survey.Nodes), func(partitionID uint64) recordSelection {
		return recordSelection{maxTimestamp: clocks[partitionID]}
	})
	if err == nil {
		err = s.reportLostVotes(ctx, s.plan, &s.commits)
	}
	if err == nil {
		clear(s.plan.pendingLossTimes)
		clear(s.plan.deferredHolders)
	}
	return err
}

// readPartitions repeats a failed read after a new survey, since the replica may have moved.
func (s *secondRead) readPartitions(ctx context.Context, subject string, workerCount int, getSelection func(partitionID uint64) recordSelection) error {
	isRead := maps.Clone(s.skippedIDs)
	for deadline := s.platform.GetMonotonicTime() + resumeTimeout; len(s.plan.pendingLossTimes) > 0; {
		current, err := s.admin.SurveyCluster(ctx)
		if err != nil {
			return err
		}
		s.commits.partitions = current.Partitions
		partitions := slices.DeleteFunc(current.ListPartitions(), func(partition *api.Descriptor) bool { return isRead[partition.Id] })
		var lastErr error
		_ = runParallel(ctx, s.Progress.startStage("all partitions serve; reading their "+subject, len(partitions)), workerCount, partitions, func(partition *api.Descriptor) error {
			err := s.readPartition(ctx, partition.Id, listRecordHolders(current, partition.Id), getSelection(partition.Id))
			s.reader.runLocked(func() {
				if err != nil {
					lastErr = err
				} else {
					isRead[partition.Id], deadline = true, s.platform.GetMonotonicTime()+resumeTimeout
				}
			})
			return nil
		})
		if lastErr == nil || s.platform.GetMonotonicTime() >= deadline || s.platform.Sleep(ctx, planRetryInterval) != nil {
			return lastErr
		}
	}
	return nil
}

func (s *secondRead) readPartition(ctx context.Context, partitionID uint64, nodeIDs []uint64, selection recordSelection) error {
	if len(nodeIDs) == 0 {
		return fmt.Errorf("list the transactions of partition %d: no replica answers", partitionID)
	}
	for _, nodeID := range nodeIDs {
		err := s.reader.visitPages(ctx, partitionID, nodeID, selection, func(page *api.IncompleteTransactions) {
			for _, record := range page.GetTransactions() {
				s.addRecord(partitionID, record)
			}
			s.clocks[partitionID], s.plan.purgedBefore = max(s.clocks[partitionID], page.GetClock()), max(s.plan.purgedBefore, page.GetPurgedBefore())
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// addRecord adds to the report what the first read has deferred, and the other transactions that
// started before a loss. The rest depends on the votes of the resumed participants.
func (s *secondRead) addRecord(partitionID uint64, record *api.IncompleteTransaction) {
	plan, id := s.plan, api.TransactionID(record.Id)
	precedesLoss := func(participantID uint64) bool { return id.StartTime() < plan.pendingLossTimes[participantID] }
	switch {
	case plan.deferredHolders[partitionID] != nil && s.isDeferred(partitionID, record):
		plan.addSurvivingRecord(plan.deferredHolders[partitionID], record)
	case s.listed[id] != nil:
	case slices.ContainsFunc(record.Participants, precedesLoss):
		plan.ensureTransaction(record).States[partitionID] = record.State
	case record.State != api.DiscardedState:
		s.commits.addRecord(partitionID, record, plan.pendingLossTimes)
	}
}

// isDeferred reports whether record may have existed at the first read, or is what an unsafe recovery has made of a listed one.
func (s *secondRead) isDeferred(partitionID uint64, record *api.IncompleteTransaction) bool {
	listed := s.listed[api.TransactionID(record.Id)]
	switch {
	case record.State == api.UnconfirmedState:
		return false
	case listed != nil && s.plan.pendingLossTimes[partitionID] != 0:
		return true
	case record.State == api.CommittedState:
		return record.Timestamp <= s.plan.deferredHolders[partitionID].clock
	}
	return record.State == api.DiscardedState && (listed == nil || listed.States[partitionID] == "")
}

// collectLossTimes returns pendingLossTimes and the loss times of earlier runs, which may have
// ended before all nodes had them. It omits those of the descriptors that the plan supersedes.
func (p *Plan) collectLossTimes() map[uint64]int64 {
	lossTimes, replacedIDs := maps.Clone(p.pendingLossTimes), p.listReplacedIDs()
	for id, partition := range p.survey.Partitions {
		if partition.LostBefore == 0 || slices.Contains(replacedIDs, id) {
			continue
		}
		if recovery := p.findUnsafeRecovery(id); recovery == nil || !recovery.expiresTransactions() {
			lossTimes[id] = max(lossTimes[id], partition.LostBefore)
		}
	}
	return lossTimes
}

// waitForLossTimes returns once the routes of all nodes of s have lossTimes, by partition ID.
func (r *Runner) waitForLossTimes(ctx context.Context, s *admin.Survey, lossTimes map[uint64]int64) error {
	nodeIDs, partitionIDs := slices.Sorted(maps.Keys(s.Nodes)), slices.Sorted(maps.Keys(lossTimes))
	return runParallel(ctx, r.Progress.startStage("waiting until the nodes know of the losses", len(nodeIDs)), maxParallelCount, nodeIDs, func(nodeID uint64) error {
		return r.waitForNodeLossTimes(ctx, nodeID, partitionIDs, lossTimes)
	})
}

// waitForNodeLossTimes also reads the page of routes that follows each one that it has asked for.
func (r *Runner) waitForNodeLossTimes(ctx context.Context, nodeID uint64, pendingIDs []uint64, lossTimes map[uint64]int64) error {
	deadline, knownTimes := r.platform.GetMonotonicTime()+resumeTimeout, map[uint64]int64{}
	readRoutes := func(query *api.GetRoutes) ([]*api.Route, error) {
		response, err := r.router.CallNode(ctx, nodeID, &api.Request{Body: &api.Request_GetRoutes{GetRoutes: query}}, admin.NodeTimeout)
		for _, route := range response.GetRoutes().GetRoutes() {
			knownTimes[route.Partition.Id] = max(knownTimes[route.Partition.Id], route.Partition.LostBefore)
		}
		return response.GetRoutes().GetRoutes(), err
	}
	for _, id := range pendingIDs {
		for knownTimes[id] < lossTimes[id] {
			routes, err := readRoutes(&api.GetRoutes{PartitionId: id})
			switch {
			case err != nil:
			case knownTimes[id] >= lossTimes[id]:
				_, err = readRoutes(&api.GetRoutes{Start: routes[0].Partition.Start})
			case r.platform.GetMonotonicTime() >= deadline:
				err = fmt.Errorf("node %d has not learned that partition %d has resumed", nodeID, id)
			default:
				err = r.platform.Sleep(ctx, planRetryInterval)
			}
			if err != nil {
				return err
			}
		}
	}
	return nil
}
