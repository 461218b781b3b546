package archiver

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/admin"
	"github.com/handoffdb/handoffdb/internal/admin/backup/objectstore"
	"github.com/handoffdb/handoffdb/internal/admin/backup/tasks"
	"github.com/handoffdb/handoffdb/internal/base/platform"
)

const (
	roundInterval = 500 * time.Millisecond
	// maintenanceTimeout ends an attempt that waits for an unavailable partition.
	maintenanceTimeout = 5 * time.Minute
	// maintenanceReportDelay is when the status begins to show that wait.
	maintenanceReportDelay = 5 * time.Second
	// cleanupInterval bounds how long a stale Coordinator's feed remains.
	cleanupInterval = time.Minute
	// maxBaseCount bounds the record. Forgetting a base only postpones its deletion.
	maxBaseCount = 1000
)

var errWaitsForPartitions = errors.New(`it waits for an answer from every partition; see "handoffdb diagnose"`)

// Coordinator drives the archive while its node leads the metadata partition.
type Coordinator struct {
	NodeID     uint64
	IsActive   func() bool
	GetCluster func(context.Context) (*admin.Admin, error)
	// Clock has the node's clamped time.
	Clock  platform.Platform
	Logger *slog.Logger

	status atomic.Pointer[admin.BackupStatus]
	// supervisor is nil without a running generation.
	supervisor *supervisor
	// prunedID is the highest generation before which the supervisor has pruned.
	prunedID        int64
	isMaintaining   atomic.Bool
	generationError atomic.Pointer[string]
	nextCleanupTime time.Duration
	warnings        rate.Sometimes
}

// GetStatus returns the latest stored status, or nil unless the Coordinator is active. It is safe for concurrent use.
func (c *Coordinator) GetStatus() *admin.BackupStatus {
	status := c.status.Load()
	if status != nil {
		status = new(*status)
		status.Time = c.Clock.GetWallTime()
	}
	return status
}

// Run never returns.
func (c *Coordinator) Run() {
	c.warnings.Interval = time.Minute
	for range time.Tick(roundInterval) {
		if !c.IsActive() {
			c.status.Store(nil)
			c.stopSupervisor(tasks.ErrSuspended)
		} else if err := c.executeRound(context.Background()); err != nil && c.GetStatus() != nil && c.GetStatus().Record.IsRunning {
			c.warnAboutFailure(err)
		}
	}
}

func (c *Coordinator) warnAboutFailure(err error) {
	c.warnings.Do(func() { c.Logger.Warn("archive is delayed", "error", err) })
}

func (c *Coordinator) stopSupervisor(cause error) {
	if c.supervisor != nil {
		c.supervisor.stop(cause)
	}
	c.supervisor, c.prunedID = nil, 0
}

func (c *Coordinator) executeRound(ctx context.Context) error {
	cluster, err := c.GetCluster(ctx)
	if err != nil {
		return err
	}
	status, err := cluster.GetBackupStatus(ctx)
	if err != nil {
		return err
	}
	c.status.Store(status)
	record := status.Record
	if destination := objectstore.OmitCredentials(record.Location.GetDestination()); destination != record.Location.GetDestination() {
		return updateRecord(ctx, cluster, record, func(record *api.ArchiveRecord) { record.Location.Destination = destination })
	}
	if s := c.supervisor; s != nil && (!record.IsRunning || s.record.Generation.Id != record.Generation.GetId()) {
		c.stopSupervisor(nil)
	} else if s != nil && s.cluster != cluster {
		c.stopSupervisor(tasks.ErrSuspended)
	}
	if record.Location != nil {
		c.startMaintenance(cluster, status)
	}
	if !record.IsRunning || record.Generation == nil {
		return c.storeGenerationError(ctx, cluster, status)
	}
	if c.supervisor == nil {
		if c.supervisor, err = startSupervisor(ctx, cluster, c.Logger, c.NodeID, status); err != nil {
			return err
		}
	}
	return c.storeProgress(ctx, cluster, *status)
}

// startMaintenance executes, in the background, the steps that need every partition.
func (c *Coordinator) startMaintenance(cluster *admin.Admin, status *admin.BackupStatus) {
	record := status.Record
	isBaseDue := status.HasCurrentBase() && record.BaseInterval > 0 && getArchivedTime(status)-status.GetLastBase().Timestamp >= record.BaseInterval
	needsGeneration := record.IsRunning && (record.Generation == nil || isBaseDue)
	if !needsGeneration {
		c.generationError.Store(nil)
	}
	if !needsGeneration && c.Clock.GetMonotonicTime() < c.nextCleanupTime || c.isMaintaining.Swap(true) {
		return
	}
	c.nextCleanupTime = c.Clock.GetMonotonicTime() + cleanupInterval
	go func() {
		defer c.isMaintaining.Store(false)
		ctx, cancel := context.WithTimeout(context.Background(), maintenanceTimeout)
		defer cancel()
		waitTimer := time.AfterFunc(maintenanceReportDelay, func() { c.recordGenerationError(errWaitsForPartitions) })
		defer waitTimer.Stop()
		err := deleteUnusedFeeds(ctx, cluster)
		if needsGeneration {
			err = errors.Join(err, startGeneration(ctx, cluster, status))
		}
		if err != nil {
			c.recordGenerationError(err)
			c.warnAboutFailure(err)
		}
	}()
}

// recordGenerationError lasts until a round in which no generation is due.
func (c *Coordinator) recordGenerationError(err error) {
	c.generationError.Store(new(tasks.FormatError(fmt.Errorf("cannot start a base copy: %w", err))))
}

func (c *Coordinator) getGenerationError() string {
	return *cmp.Or(c.generationError.Load(), new(""))
}

// storeGenerationError is for an archive without a generation, which has no other progress.
func (c *Coordinator) storeGenerationError(ctx context.Context, cluster *admin.Admin, status *admin.BackupStatus) error {
	text, progress := c.getGenerationError(), &api.ArchiveProgress{}
	if text == status.GenerationError {
		return nil
	}
	return cluster.UpdateMessage(ctx, admin.ArchiveProgressKey, progress, func() error {
		progress.GenerationError = text
		return nil
	})
}

// storeProgress also takes the steps that follow from it.
func (c *Coordinator) storeProgress(ctx context.Context, cluster *admin.Admin, status admin.BackupStatus) error {
	var interruption error
	status.Shards, interruption = c.supervisor.getProgress()
	record := status.Record
	progress := &api.ArchiveProgress{GenerationId: record.Generation.Id, Shards: status.Shards, GenerationError: c.getGenerationError()}
	if err := storeMessage(ctx, cluster, admin.ArchiveProgressKey, progress); err != nil {
		return err
	}
	if base := findCompleteBase(&status); base != nil && !status.HasCurrentBase() {
		c.Logger.Info("base copy is complete", "destination", record.Location.Destination, "generation", base.GenerationId)
		return errors.Join(cluster.RecordBackup(ctx, min(base.Timestamp, status.Time)), updateRecord(ctx, cluster, record, func(record *api.ArchiveRecord) {
			record.Bases = append(record.Bases[max(findOldestNeededBase(record, getArchivedTime(&status)), len(record.Bases)-maxBaseCount, 0):], base)
		}))
	}
	if interruption != nil {
		c.Logger.Warn("archive has a gap, and starts a new base copy", "cause", interruption)
		return replaceFeed(ctx, cluster, &status)
	}
	if index := findOldestNeededBase(record, getArchivedTime(&status)); index >= 0 && record.Bases[index].GenerationId > c.prunedID {
		c.prunedID = record.Bases[index].GenerationId
		c.supervisor.pruneGenerations(record.Bases[index])
	}
	return nil
}

// findCompleteBase returns the base copy of the current generation if it can be restored, or nil.
func findCompleteBase(status *admin.BackupStatus) *api.CompleteBase {
	generation := status.Record.Generation
	base := &api.CompleteBase{GenerationId: generation.Id, FeedId: generation.Feed.Id, StartTimestamp: generation.StartTimestamp, ShardCount: uint32(len(status.Shards))}
	for _, shard := range status.Shards {
		if shard.BaseTimestamp == 0 {
			return nil
		}
		base.Timestamp, base.PieceCount = max(base.Timestamp, shard.BaseTimestamp), base.PieceCount+shard.CopiedPieceCount
	}
	if status.GetArchived().Timestamp < base.Timestamp {
		return nil
	}
	return base
}

// getArchivedTime is the present for the schedule and the retention. It is late only if both the archived commits
// and the clamped clock are.
func getArchivedTime(status *admin.BackupStatus) int64 {
	return min(status.GetArchived().Timestamp, status.Time)
}

// findOldestNeededBase returns the index of the latest base copy that precedes the retained history, or -1.
func findOldestNeededBase(record *api.ArchiveRecord, now int64) int {
	limit := now - record.HistoryRetention
	for index, base := range slices.Backward(record.Bases) {
		if record.HistoryRetention > 0 && base.Timestamp <= limit {
			return index
		}
	}
	return -1
}
