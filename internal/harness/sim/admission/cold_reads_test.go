package admission

import (
	"iter"
	"testing"
	"time"

	"github.com/handoffdb/handoffdb/client"
	"github.com/handoffdb/handoffdb/internal/harness/sim"
	"github.com/handoffdb/handoffdb/internal/protocol/format"
)

func drainRows(rows iter.Seq2[client.Row, error]) error {
	for _, err := range rows {
		if err != nil {
			return err
		}
	}
	return nil
}

// requireUndelayedPuts makes the engine keys that contain marker cold, and puts otherKey while read runs.
func requireUndelayedPuts(s *sim.Script, marker, otherKey []byte, read func() error) {
	const readLatency, maxPutDuration = 80 * time.Millisecond, 20 * time.Millisecond
	for _, m := range s.Machines {
		m.ColdRows = sim.ColdRows{Marker: marker, Latency: readLatency, LoadTimes: map[string]time.Duration{}}
	}
	task := s.Control.StartTask(read)
	for endTime := s.Now + 4*readLatency; s.Now < endTime; {
		s.RequireMaxDuration("a put beside the cold read", maxPutDuration, func() { s.PutValue(otherKey, "1") })
	}
	s.RequireSuccess("read", s.WaitForTask("the read", task))
	s.Require(len(s.GetMachine(1).ColdRows.LoadTimes) > 0, "the leader read no cold row")
}

func TestColdReadDelaysNoOtherRequest(t *testing.T) {
	t.Parallel()
	coldKey, start, end := []byte("c/cold"), []byte("c"), []byte("d")
	readSnapshot := func(s *sim.Script, read func(*client.Snapshot) error) error {
		snapshot, err := s.Store.OpenSnapshot(s.NewContext(), start, end)
		if err != nil {
			return err
		}
		defer snapshot.Close()
		return read(snapshot)
	}
	testCases := []struct {
		name string
		// otherKey is on the leader's partition, or on that of a follower's loop.
		otherKey []byte
		read     func(s *sim.Script) error
	}{
		{"scan", sim.FirstKey, func(s *sim.Script) error { return drainRows(s.Store.Scan(s.NewContext(), start, end)) }},
		{"scan in a transaction", sim.FirstKey, func(s *sim.Script) error {
			return s.Store.Run(s.NewContext(), func(txn *client.Txn) error { return drainRows(txn.Scan(s.NewContext(), start, end)) })
		}},
		{"scan of a snapshot", sim.FirstKey, func(s *sim.Script) error {
			return readSnapshot(s, func(snapshot *client.Snapshot) error { return drainRows(snapshot.Scan(s.NewContext(), start, end)) })
		}},
		{"key of a snapshot", sim.FirstKey, func(s *sim.Script) error {
			return readSnapshot(s, func(snapshot *client.Snapshot) error {
				_, _, err := snapshot.Get(s.NewContext(), coldKey)
				return err
			})
		}},
		{"key", sim.FirstKey, func(s *sim.Script) error {
			_, _, err := s.Store.Get(s.NewContext(), coldKey)
			return err
		}},
		{"addition of a started transaction", sim.SecondKey, func(s *sim.Script) error {
			return s.BeginWithLocks([]byte("b")).Commit(s.NewContext(), client.Add(coldKey, 1))
		}},
		{"undo record", sim.SecondKey, func(s *sim.Script) error {
			return readSnapshot(s, func(*client.Snapshot) error { return s.Store.Put(s.NewContext(), coldKey, []byte("2")) })
		}},
	}
	for _, testCase := range testCases {
		t.Run(testCase.name, func(t *testing.T) {
			config := sim.NewScriptConfig()
			config.Settings.WriteBufferBytes = 1
			sim.RunScript(t, config, func(s *sim.Script) {
				s.PutValue(coldKey, "1")
				s.SleepFor(time.Second)
				requireUndelayedPuts(s, []byte("cold"), testCase.otherKey, func() error { return testCase.read(s) })
			})
		})
	}
}

func TestColdLockTestDelaysNoOtherRequest(t *testing.T) {
	t.Parallel()
	config := sim.NewScriptConfig()
	config.Settings.WriteBufferBytes, config.Settings.SpillBytes, config.Settings.EscalationBytes = 1, 200, 1<<20
	sim.RunScript(t, config, func(s *sim.Script) {
		owner, value := s.Store.Begin(), make([]byte, 300)
		defer owner.Rollback()
		for _, key := range []string{"c/a", "c/z"} {
			s.RequireSuccess("put", owner.Put(s.NewContext(), []byte(key), value))
		}
		s.RequireSuccess("flush", owner.Flush(s.NewContext()))
		s.SleepFor(time.Second)
		requireUndelayedPuts(s, []byte("cold"), sim.FirstKey, func() error { return s.Store.Put(s.NewContext(), []byte("c/cold"), []byte("1")) })
	})
}

func TestColdOutcomeDelaysNoOtherRequest(t *testing.T) {
	t.Parallel()
	config := sim.NewScriptConfig()
	config.Settings.WriteBufferBytes = 1
	sim.RunScript(t, config, func(s *sim.Script) {
		s.WaitForFormatVersion(format.LatestVersion)
		id := s.CommitKeys(sim.FirstKey)
		s.SleepFor(time.Second)
		const outcomeBlockPrefix = "p\x00\x00\x00\x00\x00\x00\x00\x01n"
		requireUndelayedPuts(s, []byte(outcomeBlockPrefix), sim.FirstKey, func() error {
			status, err := s.Store.GetStatus(s.NewContext(), id)
			s.Require(status == client.StatusCommitted, "status is %v, expected committed", status)
			return err
		})
	})
}
