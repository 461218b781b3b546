package sim

import (
	"testing"
	"time"

	"github.com/handoffdb/handoffdb/api"
)

// advanceSecondClock puts the clock of partition 2 far ahead of that of partition 1.
func (s *script) advanceSecondClock() {
	s.getMachine(2).clockOffset = time.Hour
	s.putValue(secondKey, "old")
	s.getMachine(2).clockOffset = 0
}

func (s *script) splitAtKey(key []byte) {
	_, err := s.admin.SplitPartition(s.newContext(), key)
	s.requireSuccess("split", err)
}

func TestSnapshotExcludesCommitsThatBeginAfterItIsOpen(t *testing.T) {
	childKey := []byte("g")
	events := []struct {
		name  string
		apply func(s *script)
	}{
		{"no event", func(*script) {}},
		{"switch", func(s *script) { s.transferLeader(1, 3) }},
		{"failover", func(s *script) { s.getMachine(1).crashProcess(crashPowerLoss) }},
		{"split", func(s *script) { s.splitAtKey(childKey) }},
	}
	requireExclusion := func(s *script, snapshot keyReader) {
		for _, key := range [][]byte{secondKey, firstKey, childKey} {
			s.putValue(key, "new")
		}
		s.requireValue(snapshot, secondKey, "old")
		s.requireValue(snapshot, firstKey, "")
		s.requireValue(snapshot, childKey, "")
	}
	for _, event := range events {
		t.Run(event.name+" after the call", func(t *testing.T) {
			runScript(t, newScriptConfig(), func(s *script) {
				s.advanceSecondClock()
				snapshot, err := s.store.OpenSnapshot(s.newContext(), nil, nil)
				s.requireSuccess("open a snapshot", err)
				defer snapshot.Close()
				event.apply(s)
				requireExclusion(s, snapshot)
			})
		})
		t.Run(event.name+" after the pins", func(t *testing.T) {
			runScript(t, newScriptConfig(), func(s *script) {
				s.advanceSecondClock()
				reader := s.control.connectClient(s.getClientConfig())
				reads := s.network.addFilter(true, func(p *packet) bool {
					request, _ := p.message.(*api.Request)
					return request.GetRead().GetSnapshotId() != 0
				})
				var snapshot keyReader
				opening := s.control.startTask(func() (err error) {
					snapshot, err = reader.OpenSnapshot(s.newContext(), nil, nil)
					return err
				})
				s.sleepFor(50 * time.Millisecond)
				event.apply(s)
				s.network.removeFilter(reads)
				s.requireSuccess("open a snapshot", s.waitForTask("OpenSnapshot", opening))
				requireExclusion(s, snapshot)
			})
		})
	}
}

func TestSnapshotOfOnePartitionOpensInOneRound(t *testing.T) {
	runScript(t, newScriptConfig(), func(s *script) {
		s.putValue(firstKey, "old")
		s.network.addFilter(false, func(p *packet) bool {
			request, _ := p.message.(*api.Request)
			return request.GetRead() != nil
		})
		snapshot, err := s.store.OpenSnapshot(s.newContext(), firstKey, []byte("b"))
		s.requireSuccess("open a snapshot while reads are lost", err)
		snapshot.Close()
	})
}

func TestSnapshotThatIsClosedAfterSwitchIsReleased(t *testing.T) {
	runScript(t, newScriptConfig(), func(s *script) {
		snapshot, err := s.store.OpenSnapshot(s.newContext(), nil, firstKey)
		s.requireSuccess("open a snapshot", err)
		s.transferLeader(1, 3)
		s.sleepFor(100 * time.Millisecond)
		snapshot.Close()
		s.sleepFor(100 * time.Millisecond)
		actual := s.getMachine(3).process.node.GetMetrics().Snapshot()["undo_trims"]
		s.require(actual > 0, "the new leader has trimmed no undo records, so it has kept the pin")
	})
}
