package txnclient

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/router"
)

// Package client documents these errors.
var (
	ErrSnapshotNotFound   = errors.New("snapshot does not exist")
	ErrSnapshotExists     = errors.New("snapshot name is in use")
	ErrSnapshotTimePassed = errors.New("snapshot time has passed")
	ErrSnapshotPending    = errors.New("snapshot time is in the future")
)

func formatTime(timestamp int64) string {
	return time.Unix(0, timestamp).UTC().Format(time.RFC3339Nano)
}

// GetSnapshotCatalog returns the snapshot with name, or all if name is empty, and the cluster's wall time.
func (c Cluster) GetSnapshotCatalog(ctx context.Context, name string) (catalog *api.SnapshotCatalog, wallTime int64, err error) {
	request := &api.Request{PartitionId: api.MetadataPartitionID, Body: &api.Request_GetSnapshots{GetSnapshots: &api.GetSnapshots{Name: name}}}
	response, err := c.Router.Call(ctx, request, 0)
	return response.GetSnapshotCatalog(), response.GetTimestamp(), err
}

func (c Cluster) updateSnapshotCatalog(ctx context.Context, update *api.UpdateSnapshot) (*api.SnapshotCatalog, error) {
	response, err := c.Router.Call(ctx, &api.Request{PartitionId: api.MetadataPartitionID, Body: &api.Request_UpdateSnapshot{UpdateSnapshot: update}}, 0)
	return response.GetSnapshotCatalog(), err
}

// syncNamedPins sends catalog to all partitions, and reports whether each then has the pin of snapshotID.
func (c Cluster) syncNamedPins(ctx context.Context, catalog *api.SnapshotCatalog, snapshotID uint64) (isPinned bool, err error) {
	isPinned = true
	err = c.Router.VisitRange(ctx, nil, nil, &api.Request{Body: &api.Request_SyncSnapshots{SyncSnapshots: catalog}}, 0, func(call *router.Call) error {
		isPinned = isPinned && call.Response.GetSnapshotCatalog().FindByID(snapshotID) != nil
		return call.Err
	})
	return isPinned, err
}

// CreateNamedSnapshot pins requested on all partitions, or completes a snapshot with the same name and timestamp.
func (c Cluster) CreateNamedSnapshot(ctx context.Context, requested *api.NamedSnapshot) (*api.NamedSnapshot, error) {
	catalog, err := c.updateSnapshotCatalog(ctx, &api.UpdateSnapshot{Step: &api.UpdateSnapshot_Add{Add: requested}})
	if err != nil {
		return nil, err
	}
	snapshot := catalog.FindByName(requested.Name)
	switch {
	case snapshot.GetTimestamp() != requested.Timestamp:
		return nil, fmt.Errorf("%w: %q has the time %s", ErrSnapshotExists, requested.Name, formatTime(snapshot.GetTimestamp()))
	case snapshot.IsDeleting:
		return nil, fmt.Errorf("%w: the deletion of %q is incomplete", ErrSnapshotExists, requested.Name)
	case snapshot.SurvivesFullDisk != requested.SurvivesFullDisk:
		return nil, fmt.Errorf("%w: %q has SurvivesFullDisk %t", ErrSnapshotExists, requested.Name, snapshot.SurvivesFullDisk)
	case snapshot.IsActive:
		return snapshot, nil
	}
	isPinned, err := c.syncNamedPins(ctx, catalog, snapshot.Id)
	if err != nil {
		return nil, err
	}
	if !isPinned {
		err := fmt.Errorf("%w: a partition's clock is beyond %s", ErrSnapshotTimePassed, formatTime(snapshot.Timestamp))
		return nil, errors.Join(err, c.removeNamedSnapshot(ctx, snapshot.Id))
	}
	if catalog, err = c.updateSnapshotCatalog(ctx, &api.UpdateSnapshot{Step: &api.UpdateSnapshot_ActivateId{ActivateId: snapshot.Id}}); err != nil {
		return nil, err
	}
	if snapshot = catalog.FindByID(snapshot.Id); !snapshot.GetIsActive() {
		return nil, fmt.Errorf("%w: %q was deleted during its creation", ErrSnapshotNotFound, requested.Name)
	}
	return snapshot, nil
}

func (c Cluster) removeNamedSnapshot(ctx context.Context, snapshotID uint64) error {
	catalog, err := c.updateSnapshotCatalog(ctx, &api.UpdateSnapshot{Step: &api.UpdateSnapshot_DeactivateId{DeactivateId: snapshotID}})
	if err == nil {
		_, err = c.syncNamedPins(ctx, catalog, snapshotID)
	}
	if err == nil {
		_, err = c.updateSnapshotCatalog(ctx, &api.UpdateSnapshot{Step: &api.UpdateSnapshot_RemoveId{RemoveId: snapshotID}})
	}
	return err
}

// DeleteNamedSnapshot also sends the catalog to the partitions if name is absent, which drops the pins of
// snapshots that an unsafe recovery of the metadata partition has lost.
func (c Cluster) DeleteNamedSnapshot(ctx context.Context, name string) error {
	catalog, _, err := c.GetSnapshotCatalog(ctx, name)
	if err != nil {
		return err
	}
	snapshot := catalog.FindByName(name)
	if err := c.removeNamedSnapshot(ctx, snapshot.GetId()); err != nil || snapshot != nil {
		return err
	}
	return fmt.Errorf("%w: %q", ErrSnapshotNotFound, name)
}

// WaitForNamedSnapshot returns the active snapshot with name once the cluster's wall time has reached its timestamp.
func (c Cluster) WaitForNamedSnapshot(ctx context.Context, name string) (*api.NamedSnapshot, error) {
	// A wait is divided, so that it notices a deletion or a correction of the clocks.
	const maxSleepDuration = time.Minute
	for {
		catalog, wallTime, err := c.GetSnapshotCatalog(ctx, name)
		snapshot := catalog.FindByName(name)
		switch {
		case err != nil:
			return nil, err
		case snapshot == nil || snapshot.IsDeleting:
			return nil, fmt.Errorf("%w: %q", ErrSnapshotNotFound, name)
		case !snapshot.IsActive:
			return nil, fmt.Errorf("%w: the creation of %q is incomplete", ErrSnapshotNotFound, name)
		case snapshot.HasCut || snapshot.Timestamp <= wallTime:
			return snapshot, nil
		}
		delay := time.Duration(snapshot.Timestamp - wallTime)
		if remaining, hasDeadline := c.Platform.GetRemainingTime(ctx); hasDeadline && remaining < delay {
			return nil, fmt.Errorf("%w: %q is readable from %s, which is after the call's deadline", ErrSnapshotPending, name, formatTime(snapshot.Timestamp))
		}
		if err := c.Platform.Sleep(ctx, min(delay, maxSleepDuration)); err != nil {
			return nil, err
		}
	}
}
