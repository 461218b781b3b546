package router

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/handoffdb/handoffdb/api"
)

func TestCacheOmitsOnlyDiscardedPartitionsInEitherOrder(t *testing.T) {
	newRoute := func(id uint64, start, end string, unsafeRecoveryCount uint64, unsafeRecoveryClock int64) *api.Route {
		return &api.Route{Partition: &api.Descriptor{
			Id: id, Start: []byte(start), End: []byte(end), RangeGeneration: 2,
			Generation: unsafeRecoveryCount * api.GenerationsPerUnsafeRecovery, UnsafeRecoveryClock: unsafeRecoveryClock,
		}}
	}
	parent, child := newRoute(1, "", "f", 2, 20), newRoute(2, "f", "", 2, 20)
	testCases := []struct {
		name        string
		route       *api.Route
		expectedIDs []uint64
	}{
		{"resumed parent with the whole range", newRoute(1, "", "", 3, 30), []uint64{1}},
		{"resumed parent beside its child", newRoute(1, "", "f", 3, 30), []uint64{1, 2}},
		{"stale parent", newRoute(1, "", "", 1, 10), []uint64{1, 2}},
		{"new ID with a lower unsafe recovery count", newRoute(3, "f", "", 1, 30), []uint64{1, 3}},
		{"new child with an earlier start", newRoute(3, "c", "", 3, 30), []uint64{1, 3}},
		{"resumed metadata partition", newRoute(api.MetadataPartitionID, "", "", 3, 30), []uint64{1, 2}},
	}
	for _, testCase := range testCases {
		t.Run(testCase.name, func(t *testing.T) {
			for _, routes := range [][]*api.Route{{parent, child, testCase.route}, {testCase.route, parent, child}} {
				c := newCache(nil)
				c.observeResponse(&api.Response{Routes: &api.Routes{Routes: routes}})
				require.Equal(t, testCase.expectedIDs, c.listPartitionIDs(nil, nil))
			}
		})
	}
}
