package archiver

import (
	"context"
	"errors"
	"log/slog"
	"time"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/admin"
	"github.com/handoffdb/handoffdb/internal/admin/backup/activity"
	"github.com/handoffdb/handoffdb/internal/admin/backup/archive"
	"github.com/handoffdb/handoffdb/internal/admin/backup/tasks"
	"github.com/handoffdb/handoffdb/internal/protocol/format"
)

const (
	// A pause between two listings lasts minListingPause, or listingPauseFactor times as long as a listing.
	minListingPause    = 5 * time.Second
	listingPauseFactor = 20
	// pauseStep is below every stall timeout.
	pauseStep = time.Second
)

// listingSchedule spaces the listings by the shorter of the last two, since one may have waited through an outage.
type listingSchedule struct{ previousDuration time.Duration }

// planPause returns the pause after a listing that took duration.
func (s *listingSchedule) planPause(duration time.Duration) time.Duration {
	pause := max(listingPauseFactor*min(duration, s.previousDuration), minListingPause)
	s.previousDuration = duration
	return pause
}

// ObjectChecker repeatedly lists the objects on which the reported progress relies.
type ObjectChecker struct {
	Cluster *admin.Admin
	// OpenDestination also restores a lost label.
	OpenDestination func(context.Context) (*archive.Archive, error)
	Logger          *slog.Logger
	IsActive        func(format.Feature) bool
}

// ExecuteTask runs until the generation ends. It starts the next one if the destination has lost objects.
func (c *ObjectChecker) ExecuteTask(ctx context.Context, generationID int64, report tasks.ReportFunc) error {
	clock := c.Cluster.GetPlatform()
	var schedule listingSchedule
	for {
		startTime := clock.GetMonotonicTime()
		status, err := getStatusOfGeneration(ctx, c.Cluster, generationID)
		if err != nil {
			return err
		}
		destination, err := c.OpenDestination(ctx)
		if err == nil {
			err = checkLastGeneration(ctx, c.Cluster, destination, status.Record)
		}
		if err != nil {
			return err
		}
		report(func(state *api.BackupTaskState) { state.HasListed = true })
		loss, err := replaceLostObjects(ctx, c.Cluster, c.OpenDestination, status)
		if errors.Is(err, archive.ErrUnknownPieces) {
			err = c.replaceUncheckedBase(ctx, status)
		}
		if err != nil {
			return err
		} else if loss != nil {
			c.Logger.Warn("archive cannot be restored until its next base copy is complete", "cause", loss)
		}
		report(func(state *api.BackupTaskState) { state.HasChecked = true })
		for pause := schedule.planPause(clock.GetMonotonicTime() - startTime); pause > 0; pause -= pauseStep {
			activity.RecordStep(ctx)
			if err := clock.Sleep(ctx, pauseStep); err != nil {
				return err
			}
		}
	}
}

// replaceUncheckedBase starts a base copy with references, once all nodes write those.
func (c *ObjectChecker) replaceUncheckedBase(ctx context.Context, status *admin.BackupStatus) error {
	if !status.HasCurrentBase() || !c.IsActive(format.PieceReferences) {
		return nil
	}
	c.Logger.Info("archive takes a new base copy", "cause", archive.ErrUnknownPieces)
	return startGeneration(ctx, c.Cluster, status)
}

// replaceLostObjects returns, as loss, an archive.ErrLostObject if the destination lacks objects on which status
// relies. The archive then counts as not restorable until a base copy that is in progress. Without a loss, err may
// be archive.ErrUnknownPieces.
func replaceLostObjects(ctx context.Context, cluster *admin.Admin, openDestination func(context.Context) (*archive.Archive, error), status *admin.BackupStatus) (loss, err error) {
	record, isCurrentIntact := status.Record, false
	// A file system that is unmounted during a listing looks empty, but cannot be opened a second time.
	for range 2 {
		destination, err := openDestination(ctx)
		if err != nil {
			return nil, err
		}
		loss = destination.CheckProgress(ctx, record.Generation, status.Shards)
		base := status.GetLastBase()
		if isCurrentIntact = loss == nil || errors.Is(loss, archive.ErrUnknownPieces); isCurrentIntact && base != nil && !status.HasCurrentBase() {
			var until int64
			if base.FeedId == record.Generation.Feed.Id {
				until = record.Generation.StartTimestamp
			}
			loss = destination.CheckBase(ctx, base, until)
		}
		if !errors.Is(loss, archive.ErrLostObject) {
			return nil, loss
		}
	}
	forgetLostBases := func(updated *api.ArchiveRecord) {
		start := record.Generation.StartTimestamp
		forgetBases(updated, min(start, record.Previous.GetCompleteTime()))
	}
	if isCurrentIntact {
		return loss, updateRecord(ctx, cluster, record, func(updated *api.ArchiveRecord) {
			if bases := updated.Bases; len(bases) > 0 && bases[len(bases)-1].GenerationId != record.Generation.Id {
				forgetLostBases(updated)
			}
		})
	}
	return loss, startGeneration(ctx, cluster, status, forgetLostBases)
}

// forgetBases makes the archive count as not restorable until its next base copy, with a lag from lagStart on.
func forgetBases(record *api.ArchiveRecord, lagStart int64) {
	record.Bases, record.Previous = nil, &api.ShardProgress{CompleteTime: lagStart}
}
