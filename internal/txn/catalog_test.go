package txn

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/txn/service/servicetest"
)

// testCatalog makes the requests of one of the two catalogs.
type testCatalog struct {
	maxCount     int
	newCreation  func(id uint64, name string) *api.Request
	newDeletion  func(id uint64) []*api.Request
	countEntries func(*fixture) int
}

func newFeedUpdate(update *api.UpdateFeed) *api.Request {
	return &api.Request{Body: &api.Request_UpdateFeed{UpdateFeed: update}}
}

func newSnapshotUpdate(update *api.UpdateSnapshot) *api.Request {
	return &api.Request{Body: &api.Request_UpdateSnapshot{UpdateSnapshot: update}}
}

var testCatalogs = map[string]testCatalog{
	"feeds": {
		api.MaxFeedCount,
		func(id uint64, name string) *api.Request {
			return newFeedUpdate(&api.UpdateFeed{Step: &api.UpdateFeed_Add{Add: &api.Feed{Id: id, Name: name, Retention: int64(time.Hour)}}})
		},
		func(id uint64) []*api.Request {
			return []*api.Request{
				newFeedUpdate(&api.UpdateFeed{Step: &api.UpdateFeed_DeactivateId{DeactivateId: id}}),
				newFeedUpdate(&api.UpdateFeed{Step: &api.UpdateFeed_RemoveId{RemoveId: id}}),
			}
		},
		func(f *fixture) int { return len(f.Partition.State.FeedCatalog.GetFeeds()) },
	},
	"snapshots": {
		api.MaxNamedSnapshotCount,
		func(id uint64, name string) *api.Request {
			return newSnapshotUpdate(&api.UpdateSnapshot{Step: &api.UpdateSnapshot_Add{Add: &api.NamedSnapshot{Id: id, Name: name}}})
		},
		func(id uint64) []*api.Request {
			return []*api.Request{
				newSnapshotUpdate(&api.UpdateSnapshot{Step: &api.UpdateSnapshot_DeactivateId{DeactivateId: id}}),
				newSnapshotUpdate(&api.UpdateSnapshot{Step: &api.UpdateSnapshot_RemoveId{RemoveId: id}}),
			}
		},
		func(f *fixture) int { return len(f.Partition.State.SnapshotCatalog.GetSnapshots()) },
	},
}

// updateCatalog skips the validation, which admits requests only on the metadata partition. It returns the last call.
func (f *fixture) updateCatalog(requests ...*api.Request) (call *servicetest.Call) {
	for _, request := range requests {
		call = &servicetest.Call{Request: request}
		f.manager.Handle(call)
		f.RunPending()
	}
	return call
}

func TestLateCopyOfCreationAddsNoCatalogEntry(t *testing.T) {
	for catalogName, catalog := range testCatalogs {
		for name, createOthers := range map[string]func(*fixture){
			"added":       func(*fixture) {},
			"name in use": func(f *fixture) { f.updateCatalog(catalog.newCreation(2, "daily")) },
			"full catalog": func(f *fixture) {
				for index := range uint64(catalog.maxCount) {
					f.updateCatalog(catalog.newCreation(2+index, fmt.Sprint("other", index)))
				}
			},
		} {
			t.Run(catalogName+", "+name, func(t *testing.T) {
				f, creation := newFixture(t), catalog.newCreation(1, "daily")
				createOthers(f)
				first := f.updateCatalog(creation).Response
				require.Equal(t, name == "full catalog", first.Error != nil)
				require.Equal(t, first.Error != nil, f.updateCatalog(creation).Response.Error != nil)
				require.Empty(t, append(first.GetFeedCatalog().GetRequestedIds(), first.GetSnapshotCatalog().GetRequestedIds()...))

				f.updateCatalog(append(catalog.newDeletion(1), catalog.newDeletion(2)...)...)
				entryCount := catalog.countEntries(f)
				f.startTerm()
				late := f.updateCatalog(creation)
				require.Equal(t, entryCount, catalog.countEntries(f))
				f.requireError(late, api.ErrorCode_ERROR_CODE_REFUSED)

				f.updateCatalog(catalog.newCreation(1000, "daily"))
				require.Equal(t, entryCount+1, catalog.countEntries(f))
			})
		}
	}
}

func TestCatalogKeepsBoundedIDsFromFormatVersion5(t *testing.T) {
	for version, expectedCount := range map[uint32]int{4: 0, 5: 1024} {
		f := newFixture(t)
		f.FormatVersion = version
		for id := range uint64(1100) {
			f.updateCatalog(testCatalogs["feeds"].newCreation(1+id, "daily"))
		}
		require.Len(t, f.Partition.State.FeedCatalog.RequestedIds, expectedCount)
	}
}
