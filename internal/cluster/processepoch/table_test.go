package processepoch

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/handoffdb/handoffdb/api"
)

// testDisk holds the content of a table.
type testDisk struct {
	content []byte
	err     error
}

func (d *testDisk) loadTable(t *testing.T) *Table {
	table, err := Load(d.content, func(content []byte) error {
		if d.err == nil {
			d.content = content
		}
		return d.err
	})
	require.NoError(t, err)
	return table
}

func findNoRival() string { return "" }

func TestRefusedProcessSupersedesNothing(t *testing.T) {
	table, original := (&testDisk{}).loadTable(t), Process{Epoch: 5}
	require.NoError(t, table.Admit(3, original, findNoRival))
	require.Equal(t, &Conflict{RunningAddress: "db3:1"}, table.Admit(3, Process{Epoch: 6}, func() string { return "db3:1" }))
	require.False(t, table.IsSuperseded(3, original))
}

func TestProcessIsAdmittedOnlyOnceItIsDurable(t *testing.T) {
	disk, newer := &testDisk{err: errors.New("disk is full")}, Process{Epoch: 5, Incarnation: 2}
	table := disk.loadTable(t)
	for range 2 {
		require.ErrorIs(t, table.Admit(3, newer, findNoRival), disk.err)
	}
	disk.err = nil
	require.NoError(t, table.Admit(3, newer, findNoRival))
	require.Equal(t, &Conflict{NewerEpoch: 5}, disk.loadTable(t).Admit(3, Process{Epoch: 5, Incarnation: 1}, findNoRival))
	require.Equal(t, &Conflict{NewerEpoch: 5}, table.Admit(3, Process{Incarnation: 1}, findNoRival), "a process without an epoch")
}

func TestRecoveryReplySupersedesProcessAtWipedPeer(t *testing.T) {
	intact, wiped, superseded := (&testDisk{}).loadTable(t), (&testDisk{}).loadTable(t), Process{Epoch: 5}
	require.NoError(t, errors.Join(intact.Admit(3, Process{Epoch: 6}, findNoRival), wiped.Admit(3, superseded, findNoRival)))
	reply := &api.RecoveryReply{Partition: &api.Descriptor{Voters: []uint64{1, 2, 3}}}
	intact.ExportProcesses(reply)
	require.Equal(t, []uint64{3}, wiped.ImportProcesses(reply))
	require.True(t, wiped.IsSuperseded(3, superseded))
}

func TestEpochIncreasesWhileClockGoesBack(t *testing.T) {
	disk := &testDisk{}
	for index, wallTime := range []uint64{100, 50, 0} {
		process, err := disk.loadTable(t).StartProcess(1, wallTime, 7)
		require.NoError(t, err)
		require.Equal(t, uint64(100+index), process.Epoch)
	}
}
