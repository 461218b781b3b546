package lease

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/handoffdb/handoffdb/api"
)

func listNamedNumbers(table *Table, now time.Duration) (numbers []uint64) {
	for number := range uint64(10) {
		if _, isNamed := table.GetRenewalAge(Key{1, number}, now); isNamed {
			numbers = append(numbers, number)
		}
	}
	return numbers
}

func TestLatestRenewalNamesItsRanges(t *testing.T) {
	table := &Table{}
	require.Empty(t, listNamedNumbers(table, 0))
	table.RenewLease(&api.RenewLease{SessionId: 1, Sequence: 2, RangeBounds: []uint64{1, 2, 3, 1}}, "", 0)
	table.RenewLease(&api.RenewLease{SessionId: 1, Sequence: 1, RangeBounds: []uint64{4, 1}}, "", 0)
	table.RenewLease(&api.RenewLease{SessionId: 2, Sequence: 3, RangeBounds: []uint64{8, 1}}, "", 0)
	require.Equal(t, []uint64{1, 2, 6}, listNamedNumbers(table, 0))
}

func TestLeaseAgesOnlyWhileNodeRuns(t *testing.T) {
	table, now := &Table{}, time.Second
	table.Tick(now)
	table.RenewLease(&api.RenewLease{SessionId: 1, Sequence: 1, RangeBounds: []uint64{1, 1}}, "", now)
	now += time.Minute
	for range 2 {
		age, _ := table.GetRenewalAge(Key{1, 1}, now)
		require.Equal(t, maxTickGap, age)
		table.Tick(now)
	}
	for end := now + api.IdleTimeout + api.LeaseTimeout; now < end; now += maxTickGap / 2 {
		table.Tick(now)
	}
	require.Empty(t, table.renewalsBySession)
}
