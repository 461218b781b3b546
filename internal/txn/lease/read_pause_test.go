package lease

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/handoffdb/handoffdb/api"
)

func runTicks(table *Table, startTime, endTime time.Duration) {
	for now := startTime; now <= endTime; now += maxTickGap / 2 {
		table.Tick(now)
	}
}

func TestPausedConnectionExtendsOnlyItsOwnSession(t *testing.T) {
	table := &Table{}
	table.RenewLease(&api.RenewLease{SessionId: 1, Sequence: 1, RangeBounds: []uint64{1, 1}}, "", 0)
	table.StartPause(1)
	runTicks(table, 0, 16*time.Second)
	age, isNamed := table.GetRenewalAge(Key{1, 1}, 16*time.Second)
	require.True(t, isNamed)
	require.Equal(t, 4*time.Second, age)
	require.Equal(t, 16*time.Second, table.GetSilence(2, 0, 16*time.Second))

	table.EndPause(1, 16*time.Second)
	runTicks(table, 16*time.Second, 17*time.Second)
	require.Equal(t, time.Second, table.GetSilence(1, 15*time.Second, 17*time.Second))
	runTicks(table, 17*time.Second, 30*time.Second)
	require.Empty(t, table.pauses.pausesBySession)
	require.Empty(t, table.renewalsBySession)
}

// Expected to fail: the lease of a client that has died must expire after 2 s, also while its connection is paused.
func TestKnownIssuePausedConnectionExtendsLeaseOfDeadClient(t *testing.T) {
	const silence = 4 * time.Second
	table := &Table{}
	table.StartPause(1)
	runTicks(table, 0, silence)
	require.Less(t, table.GetSilence(1, 0, silence), api.LeaseTimeout)
}
