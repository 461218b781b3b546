package snapshot

import (
	"errors"
	"testing"
	"time"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/client"
	"github.com/handoffdb/handoffdb/internal/harness/sim"
)

func TestRenewedSnapshotOutlastsOutageOfOnePartition(t *testing.T) {
	t.Parallel()
	const timeout = 10 * time.Second
	sim.RunDisjointScript(t, func(s *sim.Script) {
		s.PutValue(sim.FirstKey, "old")
		snapshot, err := s.Store.OpenSnapshot(s.NewContext(), nil, nil, client.WithTimeout(timeout), client.WithRenewal())
		s.RequireSuccess("open a snapshot", err)
		s.PutValue(sim.FirstKey, "new")
		s.GetMachine(5).CrashProcess(sim.CrashKill)
		s.GetMachine(6).CrashProcess(sim.CrashKill)
		s.SleepFor(3 * timeout)
		s.GetMachine(5).StartProcess()
		s.GetMachine(6).StartProcess()
		s.SleepFor(timeout)
		s.RequireValue(snapshot, sim.FirstKey, "old")
		s.RequireValue(snapshot, sim.SecondKey, "")
		snapshot.Close()
	})
}

// An export or a backup has such a snapshot.
func TestRenewedSnapshotOutlastsLongOutageOfItsPartitions(t *testing.T) {
	t.Parallel()
	const timeout, outageDuration = 3 * time.Minute, 200 * time.Second
	sim.RunScriptSeeds(t, sim.NewScriptConfig(), 1, func(s *sim.Script) {
		s.PutValue(sim.FirstKey, "old")
		snapshot, err := s.Store.OpenSnapshot(s.NewContext(), nil, nil, client.WithTimeout(timeout), client.WithRenewal())
		s.RequireSuccess("open a snapshot", err)
		defer snapshot.Close()
		s.PutValue(sim.FirstKey, "new")
		for _, m := range s.Machines[1:] {
			m.Process.IsPaused = true
			s.Schedule(outageDuration, m.Process.ResumeExecution)
		}
		s.SleepFor(outageDuration + 10*time.Second)
		s.RequireValue(snapshot, sim.FirstKey, "old")
		s.SleepFor(timeout * 3 / 2)
		s.RequireValue(snapshot, sim.FirstKey, "old")
	})
}

func TestRenewedScanOutlastsSlowReader(t *testing.T) {
	t.Parallel()
	sim.RunScript(t, sim.NewScriptConfig(), func(s *sim.Script) {
		s.CommitPair(sim.FirstKey, sim.SecondKey, "old")
		config := s.GetClientConfig()
		config.TransactionTimeout, config.RenewSnapshots = 5*time.Second, true
		rowCount := 0
		for row, err := range s.Control.ConnectClient(config).Scan(s.Control.NewTimeoutContext(time.Minute), nil, nil) {
			s.Require(err == nil && string(row.Value) == "old", "the scan returned %q, %v, expected the old value", row.Value, err)
			s.PutValue(sim.SecondKey, "new")
			s.SleepFor(3 * config.TransactionTimeout)
			rowCount++
		}
		s.Require(rowCount == 2, "the scan returned %d rows, expected 2", rowCount)
	})
}

func TestAbandonedSnapshotExpiresWhileOthersKeepOpening(t *testing.T) {
	t.Parallel()
	const timeout = 5 * time.Second
	config := sim.NewScriptConfig()
	config.NetworkLatency = 10 * time.Millisecond
	sim.RunScriptSeeds(t, config, 2, func(s *sim.Script) {
		end := s.LocatePartition(1).Partition.End
		token, _, err := s.Store.OpenDetachedSnapshot(s.NewContext(), nil, end, timeout)
		s.RequireSuccess("open a snapshot", err)
		// One of their pins is always unapplied.
		var tasks []*sim.Future
		for endTime := s.Now + timeout + 2*time.Second; s.Now < endTime; s.SleepFor(10 * time.Millisecond) {
			tasks = append(tasks, s.Control.StartTask(func() error {
				snapshot, err := s.Store.OpenSnapshot(s.NewContext(), nil, end)
				if err == nil {
					snapshot.Close()
				}
				return err
			}))
		}
		_, err = s.Store.ScanDetachedSnapshot(s.NewContext(), token, &api.RangeRead{End: end})
		s.Require(errors.Is(err, client.ErrSnapshotExpired), "the scan returned %v, expected ErrSnapshotExpired", err)
		s.WaitForAll("open the other snapshots", tasks)
	})
}
