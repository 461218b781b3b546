package archiver

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"
	"google.golang.org/protobuf/proto"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/admin"
	"github.com/handoffdb/handoffdb/internal/admin/backup/archive"
	"github.com/handoffdb/handoffdb/internal/admin/backup/tasks"
)

const (
	// nodeTimeout is the silence after which a node's shards move. It adds to the lag when a node fails.
	nodeTimeout = 1500 * time.Millisecond
	// stallTimeout is the same for a task that does not advance. slowStallTimeout is that of batch work.
	stallTimeout, slowStallTimeout = 2500 * time.Millisecond, 10 * time.Second
	// maxPruneFailures lets a deletion try other nodes.
	maxPruneFailures = 3
	// maxCheckpointRate bounds the incomplete base copies that all shards together store per second. Those
	// are commits of the metadata partition's leader, whose own base tasks would otherwise yield to them.
	maxCheckpointRate, maxCheckpointBurst = busyCommitRate / 5, 8
)

// supervisor keeps the tasks of one generation running, and collects their progress.
type supervisor struct {
	cluster *admin.Admin
	logger  *slog.Logger
	record  *api.ArchiveRecord
	nodeIDs []uint64
	// localIndex selects the local node, which cannot be silent, and knows every kind of task.
	localIndex  int
	dispatcher  *tasks.Dispatcher
	checkpoints *rate.Limiter
	// ctx is that of the tasks.
	ctx  context.Context
	stop context.CancelCauseFunc

	mutex  sync.Mutex
	shards []*api.ShardProgress
	// maxTimestamp is the highest that a shard has reported.
	maxTimestamp int64
	// heldShards replaces shards in the progress while the destination cannot be checked.
	heldShards    []*api.ShardProgress
	completeTimes completeTimeLimiter
	// interruption is set once the feed has lost changes, or differs from the destination.
	interruption error
}

// startSupervisor asks only the local node for the members, since another may be silent.
func startSupervisor(ctx context.Context, cluster *admin.Admin, logger *slog.Logger, localID uint64, status *admin.BackupStatus) (s *supervisor, err error) {
	s = &supervisor{cluster: cluster, logger: logger, record: status.Record, dispatcher: tasks.NewDispatcher(cluster, nodeTimeout)}
	s.checkpoints = rate.NewLimiter(maxCheckpointRate, maxCheckpointBurst)
	routes, err := cluster.GetRouter().CallNode(ctx, localID, &api.Request{Body: &api.Request_GetRoutes{GetRoutes: &api.GetRoutes{PartitionId: api.MetadataPartitionID}}}, admin.NodeTimeout)
	if err != nil {
		return nil, err
	}
	for _, node := range routes.GetRoutes().GetNodes() {
		if !node.Removed {
			s.nodeIDs = append(s.nodeIDs, node.Id)
		}
	}
	slices.Sort(s.nodeIDs)
	s.localIndex = max(slices.Index(s.nodeIDs, localID), 0)
	local, err := cluster.QueryNodeStatus(ctx, localID, &api.GetNodeStatus{LeadersOnly: true})
	if err != nil {
		return nil, err
	}
	s.dispatcher.AvoidNodes(local.UnreachableIds)
	s.ctx, s.stop = context.WithCancelCause(context.WithoutCancel(ctx))
	s.shards = cloneShards(status.Shards)
	go s.startTasks(cloneShards(status.Shards))
	return s, nil
}

// startTasks writes nothing before the history of all shards has been checked, since one that continued alone
// could complete half of a lost payment. One node then writes the generation's object, since S3 servers serialize
// the writes to one name.
func (s *supervisor) startTasks(shards []*api.ShardProgress) {
	generation := s.record.Generation
	if s.checkHistory(false) != nil {
		return
	}
	if !archive.HasStarted(generation, shards) &&
		s.runLocalTask(fmt.Sprintf("generation/%d", generation.Id), &api.BackupTaskSpec{Kind: &api.BackupTaskSpec_Generation{Generation: generation}}) != nil {
		return
	}
	go s.runObjectCheck()
	for shard, progress := range shards {
		if progress.BaseTimestamp == 0 {
			go s.runBaseTask(uint32(shard))
		}
	}
	for s.runLogTasksUntilFork() == nil && s.checkHistory(true) == nil {
	}
}

func (s *supervisor) checkHistory(checksForks bool) error {
	// A result from before a rollback must not be reused, so the ID is unique.
	return s.runLocalTask("history/"+rand.Text(), &api.BackupTaskSpec{Kind: &api.BackupTaskSpec_CheckHistory{CheckHistory: s.record.Generation.Id}, ChecksForks: checksForks})
}

// runLocalTask prefers the local node.
func (s *supervisor) runLocalTask(id string, spec *api.BackupTaskSpec) error {
	spec.Location = s.record.Location
	err := s.dispatcher.RunTask(s.ctx, s.nodeIDs, tasks.Task{
		ID: id, Index: s.localIndex, StallTimeout: stallTimeout,
		NewSpec:       func() *api.BackupTaskSpec { return spec },
		HandleFailure: s.newLogFailureHandler(0),
	})
	s.recordRefusal(err)
	return err
}

// runObjectCheck holds back the progress from a failure of the check until it lists the destination again. After
// an attempt that did so and still failed, that takes a complete check, which lasts minutes in a large archive.
func (s *supervisor) runObjectCheck() {
	isIncomplete, needsCompleteCheck := false, false
	spec := &api.BackupTaskSpec{Location: s.record.Location, Kind: &api.BackupTaskSpec_CheckObjects{CheckObjects: s.record.Generation.Id}}
	s.recordRefusal(s.dispatcher.RunTask(s.ctx, s.nodeIDs, tasks.Task{
		ID: fmt.Sprintf("objects/%d", s.record.Generation.Id), Index: s.localIndex, StallTimeout: stallTimeout,
		NewSpec: func() *api.BackupTaskSpec { return spec },
		HandleState: func(state *api.BackupTaskState) {
			s.mutex.Lock()
			defer s.mutex.Unlock()
			isIncomplete, needsCompleteCheck = state.HasListed && !state.HasChecked, needsCompleteCheck && !state.HasChecked
			if state.HasListed && !needsCompleteCheck {
				s.heldShards = nil
			}
		},
		HandleFailure: func(err error) bool {
			s.mutex.Lock()
			defer s.mutex.Unlock()
			needsCompleteCheck = needsCompleteCheck || isIncomplete
			if s.heldShards == nil {
				s.heldShards = cloneShards(s.shards)
			}
			s.heldShards[0].LogError = tasks.FormatError(fmt.Errorf("cannot check the destination: %w", err))
			return true
		},
	}))
}

func cloneShards(shards []*api.ShardProgress) []*api.ShardProgress {
	return proto.CloneOf(&api.ArchiveProgress{Shards: shards}).Shards
}

func (s *supervisor) getProgress() (shards []*api.ShardProgress, interruption error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if shards = cloneShards(s.shards); s.heldShards != nil {
		shards = cloneShards(s.heldShards)
	}
	s.completeTimes.limitCompleteTimes(shards)
	return shards, s.interruption
}

func (s *supervisor) updateShard(shard uint32, update func(*api.ShardProgress)) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	update(s.shards[shard])
}

// recordFailure logs only the first of consecutive failures.
func (s *supervisor) recordFailure(shard uint32, lastError *string, err error) {
	if *lastError == "" {
		s.logger.Warn("archive task failed, and continues on another node", "shard", shard, "error", err)
	}
	*lastError = tasks.FormatError(err)
}

// runLogTasksUntilFork ends all tasks at the first fork, so that the history check finds all that they have written.
func (s *supervisor) runLogTasksUntilFork() error {
	group, ctx := errgroup.WithContext(s.ctx)
	for shard := range uint32(len(s.record.Generation.ShardStarts)) {
		group.Go(func() error {
			err := s.runLogTask(ctx, shard)
			s.recordRefusal(err)
			return cmp.Or(err, errFork)
		})
	}
	if err := group.Wait(); !errors.Is(err, errFork) {
		return err
	}
	return nil
}

func (s *supervisor) runLogTask(ctx context.Context, shard uint32) error {
	return s.dispatcher.RunTask(ctx, s.nodeIDs, tasks.Task{
		ID: fmt.Sprintf("log/%d/%d", s.record.Generation.Id, shard), Index: int(shard), StallTimeout: stallTimeout,
		NewSpec: func() *api.BackupTaskSpec {
			task := &api.ArchiveLogTask{Generation: s.record.Generation, Shard: shard}
			s.updateShard(shard, func(progress *api.ShardProgress) { task.Timestamp = progress.Timestamp })
			return &api.BackupTaskSpec{Location: s.record.Location, Kind: &api.BackupTaskSpec_Log{Log: task}}
		},
		PreparePoll: func(poll *api.BackupTask) {
			s.updateShard(shard, func(*api.ShardProgress) { poll.MaxTimestamp = s.maxTimestamp })
		},
		HandleState: func(state *api.BackupTaskState) {
			s.updateShard(shard, func(progress *api.ShardProgress) {
				s.maxTimestamp = max(s.maxTimestamp, state.Log.GetTimestamp())
				if state.Log.GetTimestamp() >= progress.Timestamp {
					progress.Timestamp, progress.CompleteTime, progress.LogError = state.Log.GetTimestamp(), state.Log.GetCompleteTime(), ""
				}
			})
		},
		HandleFailure: s.newLogFailureHandler(shard),
	})
}

func (s *supervisor) newLogFailureHandler(shard uint32) func(error) (shouldRetry bool) {
	return func(err error) bool {
		s.updateShard(shard, func(progress *api.ShardProgress) { s.recordFailure(shard, &progress.LogError, err) })
		return true
	}
}

func (s *supervisor) recordRefusal(err error) {
	if tasks.IsRefusal(err) {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		s.interruption = err
	}
}

func (s *supervisor) runBaseTask(shard uint32) {
	key, base := admin.GetBaseCopyKey(shard), &api.BaseCopy{}
	if err := s.cluster.ReadMessage(s.ctx, key, base); err != nil || base.GenerationId != s.record.Generation.Id {
		base.Reset()
	}
	// A refusal needs a malformed task, and shows as a base copy without progress.
	_ = s.dispatcher.RunTask(s.ctx, s.nodeIDs, tasks.Task{
		ID: fmt.Sprintf("base/%d/%d", s.record.Generation.Id, shard), Index: int(shard), StallTimeout: slowStallTimeout,
		NewSpec: func() *api.BackupTaskSpec {
			task := &api.ArchiveBaseTask{Generation: s.record.Generation, Shard: shard, Copy: base}
			return &api.BackupTaskSpec{Location: s.record.Location, Kind: &api.BackupTaskSpec_Base{Base: task}}
		},
		HandleState: func(state *api.BackupTaskState) {
			if state.Base == nil || proto.Equal(state.Base, base) {
				return
			}
			base = state.Base
			s.updateShard(shard, func(progress *api.ShardProgress) {
				if progress.CopiedPieceCount, progress.BaseError = uint64(len(base.Pieces)), ""; base.IsComplete {
					progress.BaseTimestamp = archive.GetBaseTimestamp(base)
				}
			})
			if !base.IsComplete && s.checkpoints.Allow() {
				// Without it, the next Coordinator only repeats more pieces.
				_ = storeMessage(s.ctx, s.cluster, key, base)
			}
		},
		HandleFailure: func(err error) bool {
			s.updateShard(shard, func(progress *api.ShardProgress) { s.recordFailure(shard, &progress.BaseError, err) })
			return true
		},
	})
}

// pruneGenerations deletes those before base, in the background.
func (s *supervisor) pruneGenerations(base *api.CompleteBase) {
	go func() {
		failureCount := 0
		err := s.dispatcher.RunTask(s.ctx, s.nodeIDs, tasks.Task{
			ID: fmt.Sprintf("prune/%d", base.GenerationId), Index: s.localIndex, StallTimeout: slowStallTimeout,
			NewSpec: func() *api.BackupTaskSpec {
				return &api.BackupTaskSpec{Location: s.record.Location, Kind: &api.BackupTaskSpec_Prune{Prune: base}}
			},
			HandleFailure: func(err error) bool {
				if !errors.Is(err, tasks.ErrStalled) {
					failureCount++
				}
				return failureCount < maxPruneFailures
			},
		})
		if err != nil && s.ctx.Err() == nil {
			s.logger.Warn("old generations stay in the archive until its next base copy", "error", err)
		}
	}()
}

func storeMessage(ctx context.Context, cluster *admin.Admin, key string, message proto.Message) error {
	stored := message.ProtoReflect().New().Interface()
	return cluster.UpdateMessage(ctx, key, stored, func() error {
		proto.Reset(stored)
		proto.Merge(stored, message)
		return nil
	})
}
