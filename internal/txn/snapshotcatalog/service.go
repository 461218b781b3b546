// Package snapshotcatalog keeps the list of named snapshots in the metadata partition.
//
// A client adds a snapshot, sends the catalog to all user partitions, and activates the snapshot once each has
// reported its pin. To delete one, it marks the entry, sends the catalog again, and only then removes the entry, so
// that the catalog lists every snapshot that still takes space. Each partition remembers the catalog's version, so a
// delayed request neither revives a pin nor drops a later one. The catalog remembers the IDs of its latest
// creations, so a delayed one revives no entry. Package snapshot describes the pins.
package snapshotcatalog

import (
	"cmp"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/protocol/format"
	"github.com/handoffdb/handoffdb/internal/protocol/logpb"
	"github.com/handoffdb/handoffdb/internal/storage"
	"github.com/handoffdb/handoffdb/internal/txn/service"
)

// Service executes the catalog requests of one leader.
type Service struct {
	leader  *service.Leadership
	cluster service.ClusterView
	// proposed is the latest catalog that this leader has proposed, or nil.
	proposed *api.SnapshotCatalog
}

// NewService returns the Service of leader.
func NewService(leader *service.Leadership, cluster service.ClusterView) *Service {
	return &Service{leader: leader, cluster: cluster}
}

// HandleCall executes an api.GetSnapshots or an api.UpdateSnapshot.
func (s *Service) HandleCall(call service.Call) {
	if s.leader.RejectIfInactive(call, s.cluster, format.NamedSnapshots, "named snapshots") {
		return
	}
	switch body := call.GetRequest().Body.(type) {
	case *api.Request_GetSnapshots:
		s.handleGet(call, body.GetSnapshots.GetName())
	case *api.Request_UpdateSnapshot:
		s.handleUpdate(call, body.UpdateSnapshot)
	default:
		service.RejectUnhandled(call)
	}
}

func (s *Service) handleGet(call service.Call, name string) {
	catalog := &api.SnapshotCatalog{}
	for _, snapshot := range s.leader.Partition.State.SnapshotCatalog.GetSnapshots() {
		if name == "" || snapshot.Name == name {
			catalog.Snapshots = append(catalog.Snapshots, snapshot)
		}
	}
	s.leader.RespondAsLeader(call, &api.Response{SnapshotCatalog: catalog, Timestamp: s.leader.GetClampedTime()})
}

func (s *Service) handleUpdate(call service.Call, update *api.UpdateSnapshot) {
	catalog := proto.CloneOf(cmp.Or(s.proposed, s.leader.Partition.State.SnapshotCatalog, &api.SnapshotCatalog{}))
	wallTime := s.leader.GetClampedTime()
	added, isFull := update.GetAdd(), len(catalog.Snapshots) >= api.MaxNamedSnapshotCount
	if added == nil || service.RecordRequestedID(s.cluster, &catalog.RequestedIds, added.Id) && !isFull {
		updateCatalog(catalog, update, wallTime)
	}
	// With the wall time, the version also exceeds those that an unsafe recovery has lost.
	catalog.Version = max(catalog.Version+1, wallTime)
	s.proposed = catalog
	s.leader.Propose(&logpb.Command{Body: &logpb.Command_SnapshotCatalog{SnapshotCatalog: catalog}}, func(storage.Effects) {
		switch {
		case added == nil || catalog.FindByName(added.Name) != nil:
			call.Respond(&api.Response{SnapshotCatalog: &api.SnapshotCatalog{Version: catalog.Version, Snapshots: catalog.Snapshots}})
		case isFull:
			call.Respond(api.NewErrorResponse(api.ErrorCode_ERROR_CODE_REFUSED, "the cluster has reached its limit of %d named snapshots", api.MaxNamedSnapshotCount))
		default:
			call.Respond(api.NewErrorResponse(api.ErrorCode_ERROR_CODE_REFUSED, "snapshot %q was deleted or refused during its creation", added.Name))
		}
	})
}

func updateCatalog(catalog *api.SnapshotCatalog, update *api.UpdateSnapshot, wallTime int64) {
	switch step := update.Step.(type) {
	case *api.UpdateSnapshot_Add:
		if catalog.FindByName(step.Add.Name) == nil && catalog.FindByID(step.Add.Id) == nil {
			added := proto.CloneOf(step.Add)
			added.CreationTime, catalog.Snapshots = wallTime, append(catalog.Snapshots, added)
		}
	case *api.UpdateSnapshot_ActivateId:
		if snapshot := catalog.FindByID(step.ActivateId); snapshot != nil {
			snapshot.IsActive = !snapshot.IsDeleting
		}
	case *api.UpdateSnapshot_DeactivateId:
		if snapshot := catalog.FindByID(step.DeactivateId); snapshot != nil {
			snapshot.IsActive, snapshot.IsDeleting = false, true
		}
	case *api.UpdateSnapshot_RemoveId:
		catalog.Snapshots = slices.DeleteFunc(catalog.Snapshots, func(snapshot *api.NamedSnapshot) bool { return snapshot.Id == step.RemoveId })
	}
}
