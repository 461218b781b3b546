package sim

import (
	"iter"
	"testing"
	"time"

	"github.com/handoffdb/handoffdb/client"
	"github.com/handoffdb/handoffdb/internal/storage"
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
func (s *script) requireUndelayedPuts(marker, otherKey []byte, read func() error) {
	const readLatency, maxPutDuration = 80 * time.Millisecond, 20 * time.Millisecond
	for _, m := range s.machines {
		m.coldRows = coldRows{marker, readLatency, map[string]time.Duration{}}
	}
	task := s.control.startTask(read)
	for endTime := s.now + 4*readLatency; s.now < endTime; {
		s.requireMaxDuration("a put beside the cold read", maxPutDuration, func() { s.putValue(otherKey, "1") })
	}
	s.requireSuccess("read", s.waitForTask("the read", task))
	s.require(len(s.getMachine(1).coldRows.loadTimes) > 0, "the leader read no cold row")
}

func TestColdReadDelaysNoOtherRequest(t *testing.T) {
	coldKey, start, end := []byte("c/cold"), []byte("c"), []byte("d")
	readSnapshot := func(s *script, read func(*client.Snapshot) error) error {
		snapshot, err := s.store.OpenSnapshot(s.newContext(), start, end)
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
		read     func(s *script) error
	}{
		{"scan", firstKey, func(s *script) error { return drainRows(s.store.Scan(s.newContext(), start, end)) }},
		{"scan in a transaction", firstKey, func(s *script) error {
			return s.store.Run(s.newContext(), func(txn *client.Txn) error { return drainRows(txn.Scan(s.newContext(), start, end)) })
		}},
		{"scan of a snapshot", firstKey, func(s *script) error {
			return readSnapshot(s, func(snapshot *client.Snapshot) error { return drainRows(snapshot.Scan(s.newContext(), start, end)) })
		}},
		{"key of a snapshot", firstKey, func(s *script) error {
			return readSnapshot(s, func(snapshot *client.Snapshot) error {
				_, _, err := snapshot.Get(s.newContext(), coldKey)
				return err
			})
		}},
		{"key", firstKey, func(s *script) error {
			_, _, err := s.store.Get(s.newContext(), coldKey)
			return err
		}},
		{"addition of a started transaction", secondKey, func(s *script) error {
			return s.beginWithLocks([]byte("b")).Commit(s.newContext(), client.Add(coldKey, 1))
		}},
		{"undo record", secondKey, func(s *script) error {
			return readSnapshot(s, func(*client.Snapshot) error { return s.store.Put(s.newContext(), coldKey, []byte("2")) })
		}},
	}
	for _, testCase := range testCases {
		t.Run(testCase.name, func(t *testing.T) {
			config := newScriptConfig()
			config.settings.WriteBufferBytes = 1
			runScript(t, config, func(s *script) {
				s.putValue(coldKey, "1")
				s.sleepFor(time.Second)
				s.requireUndelayedPuts([]byte("cold"), testCase.otherKey, func() error { return testCase.read(s) })
			})
		})
	}
}

func TestColdLockTestDelaysNoOtherRequest(t *testing.T) {
	config := newScriptConfig()
	config.settings.WriteBufferBytes, config.settings.SpillBytes, config.settings.EscalationBytes = 1, 200, 1<<20
	runScript(t, config, func(s *script) {
		owner, value := s.store.Begin(), make([]byte, 300)
		defer owner.Rollback()
		for _, key := range []string{"c/a", "c/z"} {
			s.requireSuccess("put", owner.Put(s.newContext(), []byte(key), value))
		}
		s.requireSuccess("flush", owner.Flush(s.newContext()))
		s.sleepFor(time.Second)
		s.requireUndelayedPuts([]byte("cold"), firstKey, func() error { return s.store.Put(s.newContext(), []byte("c/cold"), []byte("1")) })
	})
}

func TestColdOutcomeDelaysNoOtherRequest(t *testing.T) {
	config := newScriptConfig()
	config.settings.WriteBufferBytes = 1
	runScript(t, config, func(s *script) {
		s.waitForFormatVersion(storage.OutcomeFormatVersion)
		id := s.commitKeys(firstKey)
		s.sleepFor(time.Second)
		const outcomeBlockPrefix = "p\x00\x00\x00\x00\x00\x00\x00\x01n"
		s.requireUndelayedPuts([]byte(outcomeBlockPrefix), firstKey, func() error {
			status, err := s.store.GetStatus(s.newContext(), id)
			s.require(status == client.StatusCommitted, "status is %v, expected committed", status)
			return err
		})
	})
}
