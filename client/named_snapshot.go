package client

import (
	"bytes"
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/txnclient"
)

var (
	// ErrSnapshotNotFound reports a named snapshot that was never created, is incomplete or was deleted.
	ErrSnapshotNotFound = txnclient.ErrSnapshotNotFound
	// ErrSnapshotExists reports that a different snapshot has the requested name.
	ErrSnapshotExists = txnclient.ErrSnapshotExists
	// ErrSnapshotTimePassed reports that a partition's clock exceeds the time of a new snapshot.
	ErrSnapshotTimePassed = txnclient.ErrSnapshotTimePassed
	// ErrSnapshotPending reports that the time of a snapshot is after the deadline of the call that opens it.
	ErrSnapshotPending = txnclient.ErrSnapshotPending
)

// NamedSnapshotConfig describes a snapshot of all keys that is stored in the cluster.
type NamedSnapshotConfig struct {
	Name string
	// At is a future time. The snapshot has exactly the commits whose Txn.GetCommitTimestamp is at most
	// At.UnixNano(). With the zero value it is taken now, with the guarantees of OpenSnapshot.
	At time.Time
	// SurvivesFullDisk keeps the snapshot even if writes then fail with ErrDiskFull until its deletion. By default a
	// partition that has refused writes for lack of space for a minute ends the snapshot.
	SurvivesFullDisk bool
}

// NamedSnapshot is an entry of the cluster's catalog of snapshots.
type NamedSnapshot struct {
	NamedSnapshotConfig
	// IsComplete is false during the creation and the deletion, and after an interrupted one.
	IsComplete bool
	IsDeleting bool
}

func convertNamedSnapshot(snapshot *api.NamedSnapshot) NamedSnapshot {
	config := NamedSnapshotConfig{snapshot.Name, time.Unix(0, snapshot.Timestamp).UTC(), snapshot.SurvivesFullDisk}
	return NamedSnapshot{config, snapshot.IsActive, snapshot.IsDeleting}
}

// CreateNamedSnapshot stores a snapshot that any process can open by its name. From its time until its deletion,
// all partitions retain overwritten rows. A call with At may be repeated. With TLS it needs the role admin.
func (c *Client) CreateNamedSnapshot(ctx context.Context, config NamedSnapshotConfig) (NamedSnapshot, error) {
	if err := api.ValidateSnapshotName(config.Name); err != nil {
		return NamedSnapshot{}, convertValidationError(err)
	}
	requested := &api.NamedSnapshot{Name: config.Name, HasCut: config.At.IsZero(), SurvivesFullDisk: config.SurvivesFullDisk}
	if requested.HasCut {
		source, err := c.OpenSnapshot(ctx, nil, nil, WithRenewal())
		if err != nil {
			return NamedSnapshot{}, err
		}
		defer source.Close()
		requested.Id, requested.Timestamp = source.view.snapshotID, max(source.view.timestamp, 1)
	} else if err := api.ValidateSnapshotTime(config.At); err != nil {
		return NamedSnapshot{}, convertValidationError(err)
	} else {
		requested.Id, requested.Timestamp = max(c.platform.GetRandom(), 1), config.At.UnixNano()
	}
	created, err := c.cluster.CreateNamedSnapshot(ctx, requested)
	if err != nil {
		return NamedSnapshot{}, convertResponseError(err)
	}
	return convertNamedSnapshot(created), nil
}

// ListNamedSnapshots returns the snapshots in the order of their names. With TLS it needs the role admin or reader.
func (c *Client) ListNamedSnapshots(ctx context.Context) ([]NamedSnapshot, error) {
	catalog, _, err := c.cluster.GetSnapshotCatalog(ctx, "")
	var snapshots []NamedSnapshot
	for _, snapshot := range catalog.GetSnapshots() {
		snapshots = append(snapshots, convertNamedSnapshot(snapshot))
	}
	slices.SortFunc(snapshots, func(a, b NamedSnapshot) int { return cmp.Compare(a.Name, b.Name) })
	return snapshots, convertResponseError(err)
}

// DeleteNamedSnapshot frees the rows that a snapshot retains. Its readers get ErrSnapshotExpired.
// After an error it must be repeated. With TLS it needs the role admin.
func (c *Client) DeleteNamedSnapshot(ctx context.Context, name string) error {
	if err := api.ValidateSnapshotName(name); err != nil {
		return convertValidationError(err)
	}
	return convertResponseError(c.cluster.DeleteNamedSnapshot(ctx, name))
}

// OpenNamedSnapshot returns a view of [start, end) in a named snapshot. It waits until the snapshot's time.
// The view holds no resource, and its Close and Renew do not affect the named snapshot.
func (c *Client) OpenNamedSnapshot(ctx context.Context, name string, start, end []byte, options ...TxnOption) (*Snapshot, error) {
	if err := cmp.Or(api.ValidateSnapshotName(name), api.ValidateRange(start, end)); err != nil {
		return nil, convertValidationError(err)
	}
	named, err := c.cluster.WaitForNamedSnapshot(ctx, name)
	if err != nil {
		return nil, convertResponseError(err)
	}
	s := c.newSnapshot(named.Id, bytes.Clone(start), bytes.Clone(end), 0)
	s.view.timestamp = named.Timestamp
	if c.applyOptions(options).readsFollowers {
		s.view.followers = c.router.NewFollowerReads()
	}
	return s, nil
}

// OpenDetachedNamedSnapshot is OpenNamedSnapshot for the gRPC gateway.
func (c *Client) OpenDetachedNamedSnapshot(ctx context.Context, name string, start, end []byte) (token SnapshotToken, timestamp int64, err error) {
	s, err := c.OpenNamedSnapshot(ctx, name, start, end)
	if err != nil {
		return nil, 0, err
	}
	return txnclient.EncodeSnapshotToken(&api.SnapshotToken{
		SnapshotId: s.view.snapshotID, Timestamp: s.view.timestamp, Start: start, End: end, ClusterIdentity: string(c.GetClusterIdentity()), IsNamed: true,
	}), s.view.timestamp, nil
}
