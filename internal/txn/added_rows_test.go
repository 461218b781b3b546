package txn

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/txn/service"
)

func TestRowsOfWaitingAddsCountOnce(t *testing.T) {
	const rowCount, valueBytes, waiterCount = 10, 100_000, 20
	f := newFixture(t)
	var adds []*api.Mutation
	for index := range rowCount {
		key := fmt.Sprint("row", index)
		f.requireState(f.begin().commit(newPut(key, string(make([]byte, valueBytes)))), committed)
		adds = append(adds, newAdd(key, 1))
	}
	holder := f.begin()
	holder.putRow("locked", "1")
	f.advanceTime(service.RetryInterval)
	for range waiterCount {
		f.requireWaiting(f.begin().commit(append([]*api.Mutation{newPut("locked", "2")}, adds...)...))
	}
	require.InEpsilon(t, rowCount*valueBytes, f.resources.GetMemoryBytes(), 0.5)
	f.requireState(holder.commit(), committed)
	require.Zero(t, f.resources.GetMemoryBytes())
}
