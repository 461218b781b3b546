package bench_test

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/handoffdb/handoffdb/internal/harness/bench"
)

const shortPhases = " --control-duration 300ms --settle-duration 100ms"

func TestRollingUpgradeRestartsEveryNodeAndRestoresItsLeaders(t *testing.T) {
	report := runForReport[bench.RollingUpgradeReport](t, "rolling-upgrade --rate 200 --absence 500ms --switch-interval 50ms --cache-dir "+t.TempDir()+shortPhases)
	require.Zero(t, report.Failed)
	require.Positive(t, report.Control.Committed)
	require.Positive(t, report.SwitchCount)
	require.Positive(t, report.CatchUpMaxMilliseconds)
	require.Len(t, report.Rounds, 3)
	for index, round := range report.Rounds {
		require.EqualValues(t, index+1, round.NodeID)
		require.Positive(t, round.LeaderCount)
		require.GreaterOrEqual(t, round.Absence.Seconds, 0.5)
		require.NotContains(t, round.Absence.ExtraMemoryByNode, round.NodeID)
		require.Len(t, round.LeaderReturn.MemoryByNode, 3)
	}
}

func TestRollingUpgradeRestartsSecondVoter(t *testing.T) {
	report := runForReport[bench.RollingUpgradeReport](t, "rolling-upgrade --rate 100 --absence 500ms --rounds 1 --restart-voter"+shortPhases)
	require.Len(t, report.Rounds, 1)
	require.Positive(t, report.Rounds[0].VoterRestart.Seconds)
}

// The verification of the second run fails if it finds the payments of the first.
func TestCachedClusterIsLoadedOnceAndNeverChanged(t *testing.T) {
	cacheDirectory := t.TempDir()
	runForReport[bench.PaymentsReport](t, "payments --rate 200 --duration 300ms --cache-dir "+cacheDirectory)
	report := runForReport[bench.RollingUpgradeReport](t,
		"rolling-upgrade --load-fraction 0.05 --capacity-duration 1s --absence 0s --rounds 1 --wipe --round-trip 1ms --cache-dir "+cacheDirectory+shortPhases)
	require.InEpsilon(t, 0.05*report.CapacityPerSecond, report.OfferedPerSecond, 0.01)
	require.Positive(t, report.Rounds[0].RebuildRate)
	entries, err := os.ReadDir(cacheDirectory)
	require.NoError(t, err)
	require.Len(t, entries, 1)
}

func TestFailoverHoldsFaultsForTheirDuration(t *testing.T) {
	report := runForReport[bench.FailoverReport](t,
		"failover --nodes 4 --faults pause,delay,outage --fault-duration 1s --repeats 1 --transactions 10 --background-rate 100"+shortPhases)
	require.Len(t, report.Rounds, 2)
	for _, round := range report.Rounds {
		require.GreaterOrEqual(t, round.During.Seconds, 0.99)
		require.Len(t, round.Return.ExtraMemoryByNode, 4)
	}
	require.GreaterOrEqual(t, report.Rounds[1].FailoverMilliseconds, 50.0)
	require.Positive(t, report.Outage.DownPartitionCount)
	require.Less(t, report.Outage.DownPartitionCount, report.PartitionCount)
	require.Len(t, report.Outage.Series[len(report.Outage.Series)-1].ExtraMemoryByNode, 2)
}

func TestFailoverReportsStallOfSecondCrashAndRestoresLeaders(t *testing.T) {
	report := runForReport[bench.FailoverReport](t,
		"failover --faults kill,second-crash --fault-duration 500ms --crash-delay 1s --repeats 2 --transactions 10 --background-rate 100"+shortPhases)
	require.Equal(t, report.Rounds[0].LeaderCount, report.Rounds[1].LeaderCount)
	require.Len(t, report.SecondCrashes, 2)
	for _, round := range report.SecondCrashes {
		require.NotEqual(t, round.NodeID, round.CrashedID)
		require.Positive(t, round.StallMilliseconds)
	}
}

func TestAbsenceBenchmarksRejectInvalidFlags(t *testing.T) {
	for arguments, expected := range map[string]string{
		"rolling-upgrade --rate 0":                     "--rate is 0",
		"rolling-upgrade --rate 5 --load-fraction 0.6": "none of the others can be",
		"rolling-upgrade --wipe --cluster none":        "--wipe applies only to a temporary cluster",
		"rolling-upgrade --rounds 4":                   "requires 4",
		"failover --faults outage":                     "use 4 nodes",
	} {
		_, err := runCommand(t, "bench "+arguments+" --accounts 100")
		require.ErrorContains(t, err, expected)
	}
}
