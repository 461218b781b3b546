package sim

import (
	"fmt"
	"maps"
	"testing"
	"time"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/protocol/peerpb"
)

// blockConfirmations blocks those of each attempt for duration after its first one.
func (s *script) blockConfirmations(duration time.Duration) (blocker *filter, startTimesByAttempt map[uint64]time.Duration) {
	startTimesByAttempt = make(map[uint64]time.Duration)
	blocker = s.network.addFilter(true, func(p *packet) bool {
		message, _ := p.message.(*peerpb.PeerMessage)
		request := message.GetCall().GetRequest().GetCut()
		if request.GetStep() != api.CutStep_CUT_STEP_CONFIRM {
			return false
		}
		if startTimesByAttempt[request.AttemptNumber] == 0 {
			startTimesByAttempt[request.AttemptNumber] = s.now
		}
		return s.now-startTimesByAttempt[request.AttemptNumber] < duration
	})
	return blocker, startTimesByAttempt
}

func (s *script) openAndCloseSnapshot(timeout time.Duration) error {
	snapshot, err := s.store.OpenSnapshot(s.control.newTimeoutContext(timeout), nil, nil)
	if err == nil {
		snapshot.Close()
	}
	return err
}

func TestSnapshotOpensIfEveryConfirmationIsLate(t *testing.T) {
	runScript(t, newScriptConfig(), func(s *script) {
		s.transferLeader(1, 1)
		s.transferLeader(2, 2)
		s.blockConfirmations(2 * time.Second)
		s.requireSuccess("open a snapshot", s.openAndCloseSnapshot(20*time.Second))
	})
}

func TestConfirmationOutlastsSwitchAndSplit(t *testing.T) {
	config := newScriptConfig()
	config.splitKeys = nil
	for index := range 12 {
		config.splitKeys = append(config.splitKeys, fmt.Sprintf("y%02d", index))
	}
	for name, change := range map[string]func(s *script){
		"switch": func(s *script) { s.transferLeader(5, 3) },
		"split":  func(s *script) { s.splitAtKey([]byte("y03a")) },
	} {
		t.Run(name, func(t *testing.T) {
			runScript(t, config, func(s *script) {
				for partitionID := range uint64(12) {
					s.transferLeader(partitionID+1, 1)
				}
				s.transferLeader(13, 2)
				blocker, attempts := s.blockConfirmations(livenessTimeout)
				opening := s.control.startTask(func() error { return s.openAndCloseSnapshot(livenessTimeout) })
				for len(attempts) == 0 {
					s.sleepFor(10 * time.Millisecond)
				}
				// The last step then no longer delays a switch.
				s.sleepFor(1050 * time.Millisecond)
				change(s)
				s.network.removeFilter(blocker)
				_, laterAttempts := s.blockConfirmations(0)
				s.requireSuccess("open a snapshot", s.waitForTask("OpenSnapshot", opening))
				maps.Copy(attempts, laterAttempts)
				s.require(len(attempts) == 1, "%d attempts were confirmed, expected 1", len(attempts))
			})
		})
	}
}
