package sim

import (
	"iter"
	"testing"
	"time"

	"github.com/handoffdb/handoffdb/client"
)

func drainRows(rows iter.Seq2[client.Row, error]) error {
	for _, err := range rows {
		if err != nil {
			return err
		}
	}
	return nil
}

func TestColdReadDelaysNoOtherRequest(t *testing.T) {
	const readLatency, maxPutDuration = 80 * time.Millisecond, 20 * time.Millisecond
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
				for _, m := range s.machines {
					m.coldRows = coldRows{[]byte("cold"), readLatency, map[string]time.Duration{}}
				}
				read := s.control.startTask(func() error { return testCase.read(s) })
				for endTime := s.now + 4*readLatency; s.now < endTime; {
					s.requireMaxDuration("a put beside the cold read", maxPutDuration, func() { s.putValue(testCase.otherKey, "1") })
				}
				s.requireSuccess("read", s.waitForTask("the read", read))
				s.require(len(s.getMachine(1).coldRows.loadTimes) > 0, "the leader read no cold row")
			})
		})
	}
}
