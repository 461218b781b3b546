package api

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestDroppedTailBesideRecoveredVotersIsLossOnlyWithFiveVoters(t *testing.T) {
	intact, dropped := &RecoveryReply{IsVoter: true}, &RecoveryReply{IsVoter: true, HasDroppedTail: true, IsRecovering: true}
	recovered := &RecoveryReply{Marked: new(true)}
	require.Nil(t, FindLostVoters(&Descriptor{Voters: []uint64{1, 2, 3}}, map[uint64]*RecoveryReply{1: dropped, 2: recovered, 3: intact}))

	// The recoveries of nodes 2 and 3 may both have omitted node 1.
	partition := &Descriptor{Voters: []uint64{1, 2, 3, 4, 5}}
	logs := map[uint64]*RecoveryReply{1: dropped, 2: recovered, 3: recovered, 4: intact, 5: intact}
	require.Equal(t, []uint64{1, 2, 3}, FindLostVoters(partition, logs))
	logs[3] = intact
	require.Nil(t, FindLostVoters(partition, logs))
}
