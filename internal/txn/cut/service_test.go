package cut

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/protocol/logpb"
	"github.com/handoffdb/handoffdb/internal/txn/service/servicetest"
)

// blockedMember is a leader at which the barrier of a cut delays one commit.
type blockedMember struct {
	*servicetest.Replica
	cuts       *Service
	groupID    uint64
	isAdmitted bool
}

func newBlockedMember(t *testing.T) *blockedMember {
	m := &blockedMember{Replica: servicetest.NewReplica(t)}
	m.cuts = NewService(m.NewLeadership(), m, m, nil, &Groups{})
	m.ApplyCommand(&logpb.Command{Body: &logpb.Command_Pin{Pin: &api.Pin{SnapshotId: 1, TimeoutMs: 5000}}})
	m.groupID = m.sendStep(api.CutStep_CUT_STEP_SURVEY, 0).GroupId
	require.True(t, m.sendStep(api.CutStep_CUT_STEP_PROBE, 0).Accepted)
	require.True(t, m.cuts.AdmitCommit())
	require.True(t, m.sendStep(api.CutStep_CUT_STEP_HOLD, 0).Accepted)
	require.False(t, m.cuts.AdmitCommit())
	m.cuts.DelayCommit(&servicetest.Call{}, func() { m.isAdmitted = m.cuts.AdmitCommit() })
	return m
}

func (m *blockedMember) sendStep(step api.CutStep, timestamp int64) *api.CutReply {
	call := m.Send(m.cuts.HandleCall, &api.Request{Body: &api.Request_Cut{Cut: &api.Cut{
		Step: step, SnapshotId: 1, CutId: 7, GroupId: m.groupID, AttemptNumber: 1,
		PartitionIds: []uint64{1}, RangeGeneration: 1, HoldTimeoutMs: 100, Timestamp: timestamp,
	}}})
	m.Environment.Loop.RunTurn()
	m.RunPending()
	return call.Response.CutReply
}

func TestCommitsResumeAboveReleasedCut(t *testing.T) {
	m := newBlockedMember(t)
	require.True(t, m.sendStep(api.CutStep_CUT_STEP_RELEASE, 50).Accepted)
	require.True(t, m.isAdmitted)
	require.EqualValues(t, 51, m.cuts.GetMinCommitTimestamp())
	require.True(t, m.sendStep(api.CutStep_CUT_STEP_CONFIRM, 0).Accepted)
	require.EqualValues(t, 50, m.Partition.State.Clock)
}

func TestReleaseFailsAfterTimeoutHasAdmittedCommit(t *testing.T) {
	m := newBlockedMember(t)
	m.Now += 100 * time.Millisecond
	m.Environment.Loop.RunTurn()
	require.True(t, m.isAdmitted)
	require.False(t, m.sendStep(api.CutStep_CUT_STEP_RELEASE, 50).Accepted)
}

func TestFreezeLogsReleasedCut(t *testing.T) {
	m := newBlockedMember(t)
	m.sendStep(api.CutStep_CUT_STEP_RELEASE, 50)
	m.cuts.Freeze()
	m.RunPending()
	require.EqualValues(t, 50, m.Partition.History.GetPin(1).CutTimestamp)
}
