package archiver

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/client"
	"github.com/handoffdb/handoffdb/internal/admin"
	"github.com/handoffdb/handoffdb/internal/admin/backup/archive"
	"github.com/handoffdb/handoffdb/internal/admin/backup/objectstore"
	"github.com/handoffdb/handoffdb/internal/admin/backup/tasks"
	"github.com/handoffdb/handoffdb/internal/feedclient"
)

const (
	statusPollInterval = 100 * time.Millisecond
	probeParallelism   = 32
)

// Controller starts and stops the archive at one destination.
type Controller struct {
	Cluster  *admin.Admin
	Location *api.ArchiveLocation
	// ReportStatus gets each status while a method waits.
	ReportStatus func(*admin.BackupStatus)
}

// Start makes the nodes write the archive, unless they already do. configure gets the record, whose
// IsRunning tells which is the case. If the destination has lost objects, the nodes take a new base copy.
func (c *Controller) Start(ctx context.Context, configure func(*api.ArchiveRecord)) error {
	// This fails before format version 4.
	catalog, err := feedclient.GetCatalog(ctx, c.Cluster.GetRouter(), "")
	if err != nil {
		return err
	}
	// The Coordinator replaces the feed of an earlier archive.
	if len(catalog.GetFeeds()) >= api.MaxFeedCount && !slices.ContainsFunc(catalog.Feeds, (*api.Feed).IsOfArchive) {
		return fmt.Errorf(`the archive needs a feed, but the cluster has reached its limit of %d; see "handoffdb feed delete"`, api.MaxFeedCount)
	}
	location, record := &api.ArchiveLocation{Destination: c.Location.Destination, PublicKey: c.Location.PublicKey}, &api.ArchiveRecord{}
	checkDestination := func() error {
		if record.IsRunning && record.Location.Destination != location.Destination {
			return fmt.Errorf("cluster already archives to %s; stop that first", record.Location.Destination)
		}
		// The label cannot enforce this once the destination has lost it.
		if record.IsRunning && record.Location.PublicKey != "" && location.PublicKey == "" {
			return fmt.Errorf("%s is encrypted; pass --key-file", location.Destination)
		}
		return nil
	}
	for _, step := range []func() error{
		func() error { return c.Cluster.ReadMessage(ctx, admin.ArchiveKey, record) },
		checkDestination,
		func() error { return c.checkDirectoryIsShared(ctx, location) },
		func() error {
			return archive.Initialize(ctx, location, c.Cluster.GetClusterIdentity(), record.IsRunning)
		},
		func() error {
			return c.probeNodes(ctx, &api.BackupTaskSpec{Location: location, Kind: &api.BackupTaskSpec_Probe{Probe: true}})
		},
	} {
		if err := step(); err != nil {
			return err
		}
	}
	now := c.getClusterTime(ctx)
	err = c.Cluster.UpdateMessage(ctx, admin.ArchiveKey, record, func() error {
		if err := checkDestination(); err != nil {
			return err
		}
		if !record.IsRunning {
			// The destination may have changed in any way since the stop.
			record.Reset()
		}
		// Initialize accepts another key only if the destination has lost its label.
		if !proto.Equal(record.Location, location) {
			record.Location, record.FeedName, record.Generation = location, newFeedName(), nil
			forgetBases(record, now)
		}
		configure(record)
		record.IsRunning = true
		return nil
	})
	if err != nil {
		return err
	}
	status, err := c.GetStatus(ctx)
	if err == nil {
		_, err = c.replaceIncompleteGeneration(ctx, status)
	}
	return err
}

// getClusterTime returns the clamped clock of the metadata partition's leader, or else this process's clock.
func (c *Controller) getClusterTime(ctx context.Context) int64 {
	routes := c.Cluster.GetRouter()
	request := &api.Request{Body: &api.Request_BackupTask{BackupTask: &api.BackupTask{}}}
	// After a failure, the response has no time.
	response, _ := routes.CallNode(ctx, routes.GetRoute(api.MetadataPartitionID).LeaderId, request, nodeTimeout)
	return cmp.Or(response.GetBackupTaskState().GetNodeTime(), c.Cluster.GetPlatform().GetWallTime())
}

// replaceIncompleteGeneration starts a base copy if the destination lacks objects that status counts as written.
func (c *Controller) replaceIncompleteGeneration(ctx context.Context, status *admin.BackupStatus) (isReplaced bool, err error) {
	if !status.Record.IsRunning || status.Record.Generation == nil {
		return false, nil
	}
	openDestination := func(ctx context.Context) (*archive.Archive, error) {
		return archive.Open(ctx, status.Record.Location, "")
	}
	loss, err := replaceLostObjects(ctx, c.Cluster, openDestination, status)
	if errors.Is(err, archive.ErrUnknownPieces) {
		return false, nil
	}
	return loss != nil, err
}

// checkDirectoryIsShared precedes the label, which would let a node fill a mount point without its file system.
func (c *Controller) checkDirectoryIsShared(ctx context.Context, location *api.ArchiveLocation) error {
	if objectstore.IsURL(location.Destination) {
		return nil
	}
	name, removeMarker, err := objectstore.CreateMarker(ctx, location.Destination)
	if err != nil {
		return err
	}
	return errors.Join(c.probeNodes(ctx, &api.BackupTaskSpec{Location: location, Kind: &api.BackupTaskSpec_FindMarker{FindMarker: name}}), removeMarker())
}

// probeNodes runs spec on every reachable node.
func (c *Controller) probeNodes(ctx context.Context, spec *api.BackupTaskSpec) error {
	nodeIDs, err := tasks.ListNodeIDs(ctx, c.Cluster.GetRouter())
	if err != nil {
		return err
	}
	dispatcher := tasks.NewDispatcher(c.Cluster, nodeTimeout)
	var group errgroup.Group
	group.SetLimit(probeParallelism)
	for _, nodeID := range nodeIDs {
		group.Go(func() error {
			isUnsupported := false
			err := dispatcher.RunOnNode(ctx, nodeID, tasks.Task{
				ID: rand.Text(), StallTimeout: slowStallTimeout, NewSpec: func() *api.BackupTaskSpec { return spec },
				// A node of format version 4 reports no time, and cannot look for a marker.
				HandleState: func(state *api.BackupTaskState) { isUnsupported = state.NodeTime == 0 && spec.GetFindMarker() != "" },
			})
			if err == nil || isUnsupported || errors.Is(err, tasks.ErrUnreachable) {
				return nil
			} else if tasks.IsRefusal(err) {
				return err
			}
			return fmt.Errorf("every node must be able to write to %s: %w", spec.Location.Destination, err)
		})
	}
	return group.Wait()
}

// GetStatus fails if the cluster's latest archive has another destination.
func (c *Controller) GetStatus(ctx context.Context) (*admin.BackupStatus, error) {
	status, err := c.Cluster.GetBackupStatus(ctx)
	switch {
	case err != nil:
		return nil, err
	case status.Record.Location == nil:
		return nil, errors.New("cluster has no archive")
	case status.Record.Location.Destination != c.Location.Destination:
		return nil, fmt.Errorf("the cluster's archive is %s, not %s", status.Record.Location.Destination, c.Location.Destination)
	}
	status.Time = c.getClusterTime(ctx)
	return status, nil
}

func (c *Controller) waitForStatus(ctx context.Context, isExpected func(*admin.BackupStatus) bool) (*admin.BackupStatus, error) {
	for {
		status, err := c.GetStatus(ctx)
		if err != nil || isExpected(status) {
			return status, err
		}
		if c.ReportStatus(status); !status.Record.IsRunning {
			return nil, errors.New("archive was stopped")
		}
		if err := c.Cluster.GetRouter().Sleep(ctx, statusPollInterval); err != nil {
			return nil, err
		}
	}
}

// WaitForBase is WaitForCommits, and also waits for the base copy in progress.
func (c *Controller) WaitForBase(ctx context.Context, database *client.Client) error {
	return c.waitUntilRestorable(ctx, database, true)
}

// StartBase starts a base copy, unless one is in progress.
func (c *Controller) StartBase(ctx context.Context) error {
	status, err := c.GetStatus(ctx)
	if err != nil || !status.Record.IsRunning || !status.HasCurrentBase() {
		return err
	}
	return startGeneration(ctx, c.Cluster, status)
}

// WaitForCommits returns once a restore includes every commit that was acknowledged before the call.
func (c *Controller) WaitForCommits(ctx context.Context, database *client.Client) error {
	return c.waitUntilRestorable(ctx, database, false)
}

func (c *Controller) waitUntilRestorable(ctx context.Context, database *client.Client, needsCurrentBase bool) error {
	snapshot, err := database.OpenSnapshot(ctx, nil, nil)
	if err != nil {
		return err
	}
	snapshot.Close()
	for {
		status, err := c.waitForStatus(ctx, func(status *admin.BackupStatus) bool {
			return status.GetRestorable().GetTimestamp() >= snapshot.GetTimestamp() && (!needsCurrentBase || status.HasCurrentBase())
		})
		if err != nil {
			return err
		}
		if isReplaced, err := c.replaceIncompleteGeneration(ctx, status); err != nil || !isReplaced {
			return err
		}
	}
}

// Stop ends the archive, and may be repeated. If marksEnd, it first records in the destination how far that reaches.
func (c *Controller) Stop(ctx context.Context, marksEnd bool) error {
	status, err := c.GetStatus(ctx)
	if err != nil {
		return err
	}
	if marksEnd && status.Record.IsRunning && status.Record.Generation != nil {
		destination, err := archive.Open(ctx, status.Record.Location, "")
		if err == nil {
			// No task of a new generation may have run yet.
			err = destination.WriteGeneration(ctx, status.Record.Generation)
		}
		if err == nil {
			err = destination.WriteEnd(ctx, status.Record.Generation.Id, status.GetRestorable().Timestamp)
		}
		if err != nil {
			return err
		}
	}
	record := &api.ArchiveRecord{}
	return c.Cluster.UpdateMessage(ctx, admin.ArchiveKey, record, func() error {
		if record.Location.GetDestination() == c.Location.Destination {
			record.IsRunning, record.FeedName = false, ""
		}
		return nil
	})
}

// DeleteFeed frees the changes of a stopped archive at once. The Coordinator does so within a minute.
func (c *Controller) DeleteFeed(ctx context.Context) error { return deleteUnusedFeeds(ctx, c.Cluster) }
