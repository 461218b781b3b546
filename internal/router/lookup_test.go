package router

import (
	"bytes"
	"errors"
	"fmt"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"pgregory.net/rapid"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/base/platform/platformtest"
)

func TestLookupFetchesPagesLazilyAndOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const partitionCount, callerCount, target = 50_000, 100, 30_000
		formatKey := func(index int) string { return fmt.Sprintf("%05d", index) }
		var routes []*api.Route
		for index := range partitionCount {
			routes = append(routes, platformtest.NewRoute(uint64(index+1), 1, formatKey(index), formatKey(index+1)))
		}
		routes[0].Partition.Start, routes[partitionCount-1].Partition.End = nil, nil
		r, script := connectScript(t, routes...)
		var group sync.WaitGroup
		for range callerCount {
			group.Go(func() {
				if span, err := r.Lookup(t.Context(), []byte(formatKey(target)), 0); span.GetId() != target+1 {
					t.Errorf("Lookup = %v, %v, expected partition %d", span, err, target+1)
				}
			})
		}
		group.Wait()
		if count := script.GetRouteRequestCount(); count != 2 {
			t.Errorf("Connect and %d lookups fetched %d pages, expected 2", callerCount, count)
		}
		if spans, err := r.LookupRange(t.Context(), nil, nil, 0); len(spans) != partitionCount {
			t.Errorf("LookupRange = %d spans, %v, expected %d", len(spans), err, partitionCount)
		}
	})
}

func TestLookupWaitsForGapToClose(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		left, right := platformtest.NewRoute(1, 2, "", "m"), platformtest.NewRoute(2, 2, "m", "")
		r, script := connectScript(t, left)
		if _, err := r.Lookup(t.Context(), []byte("x"), script.GetMonotonicTime()+time.Second); !errors.Is(err, ErrDeadline) {
			t.Errorf("Lookup in a gap = %v, expected %v", err, ErrDeadline)
		}
		time.AfterFunc(time.Second, func() { script.SetRoutes(left, right) })
		if span, err := r.Lookup(t.Context(), []byte("x"), 0); span.GetId() != 2 {
			t.Errorf("Lookup = %v, %v, expected partition 2", span, err)
		}
	})
}

// The cache receives the descriptors of a random split history in random order.
func TestCachedSpansNeverOverlap(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		current := []*api.Route{platformtest.NewRoute(1, 1, "", "")}
		history := []*api.Route{current[0]}
		for _, key := range rapid.SliceOfDistinct(rapid.StringMatching("[b-y]"), rapid.ID).Draw(t, "splitKeys") {
			for index, route := range current {
				if parent := route.Partition; parent.ContainsKey([]byte(key)) {
					child := platformtest.NewRoute(uint64(len(current)+1), parent.Generation+1, key, string(parent.End))
					current[index] = platformtest.NewRoute(parent.Id, parent.Generation+1, string(parent.Start), key)
					history, current = append(history, current[index], child), append(current, child)
					break
				}
			}
		}
		routes := newCache(nil)
		for _, route := range rapid.Permutation(history).Draw(t, "arrivalOrder") {
			routes.observeResponse(&api.Response{Route: route})
			var previous *api.Descriptor
			routes.index.Ascend(func(item indexItem) bool {
				if previous != nil && previous.ContainsKey(item.start) {
					t.Fatalf("span %v overlaps span %v", previous, item.partition.span)
				}
				previous = item.partition.span
				return true
			})
		}
		for _, route := range current {
			expected := route.Partition
			if span := routes.findSpan(expected.Start); span.Id != expected.Id || span.RangeGeneration != expected.RangeGeneration || !bytes.Equal(span.End, expected.End) {
				t.Fatalf("span is %v, expected that of %v", span, expected)
			}
		}
	})
}
