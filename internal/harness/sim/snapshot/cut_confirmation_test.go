package snapshot

import (
	"fmt"
	"maps"
	"testing"
	"time"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/harness/sim"
	"github.com/handoffdb/handoffdb/internal/protocol/peerpb"
)

// blockConfirmations blocks those of each attempt for duration after its first one.
func blockConfirmations(s *sim.Script, duration time.Duration) (blocker *sim.Filter, startTimesByAttempt map[uint64]time.Duration) {
	startTimesByAttempt = make(map[uint64]time.Duration)
	blocker = s.Network.AddFilter(true, func(p *sim.Packet) bool {
		message, _ := p.Message.(*peerpb.PeerMessage)
		request := message.GetCall().GetRequest().GetCut()
		if request.GetStep() != api.CutStep_CUT_STEP_CONFIRM {
			return false
		}
		if startTimesByAttempt[request.AttemptNumber] == 0 {
			startTimesByAttempt[request.AttemptNumber] = s.Now
		}
		return s.Now-startTimesByAttempt[request.AttemptNumber] < duration
	})
	return blocker, startTimesByAttempt
}

func openAndCloseSnapshot(s *sim.Script, timeout time.Duration) error {
	snapshot, err := s.Store.OpenSnapshot(s.Control.NewTimeoutContext(timeout), nil, nil)
	if err == nil {
		snapshot.Close()
	}
	return err
}

func TestSnapshotOpensIfEveryConfirmationIsLate(t *testing.T) {
	t.Parallel()
	sim.RunScript(t, sim.NewScriptConfig(), func(s *sim.Script) {
		s.TransferLeader(1, 1)
		s.TransferLeader(2, 2)
		blockConfirmations(s, 2*time.Second)
		s.RequireSuccess("open a snapshot", openAndCloseSnapshot(s, 20*time.Second))
	})
}

func TestConfirmationOutlastsSwitchAndSplit(t *testing.T) {
	t.Parallel()
	config := sim.NewScriptConfig()
	config.SplitKeys = nil
	for index := range 12 {
		config.SplitKeys = append(config.SplitKeys, fmt.Sprintf("y%02d", index))
	}
	for name, change := range map[string]func(s *sim.Script){
		"switch": func(s *sim.Script) { s.TransferLeader(5, 3) },
		"split":  func(s *sim.Script) { s.SplitAtKey([]byte("y03a")) },
	} {
		t.Run(name, func(t *testing.T) {
			sim.RunScript(t, config, func(s *sim.Script) {
				for partitionID := range uint64(12) {
					s.TransferLeader(partitionID+1, 1)
				}
				s.TransferLeader(13, 2)
				blocker, attempts := blockConfirmations(s, sim.LivenessTimeout)
				opening := s.Control.StartTask(func() error { return openAndCloseSnapshot(s, sim.LivenessTimeout) })
				for len(attempts) == 0 {
					s.SleepFor(10 * time.Millisecond)
				}
				// The last step then no longer delays a switch.
				s.SleepFor(1050 * time.Millisecond)
				change(s)
				s.Network.RemoveFilter(blocker)
				_, laterAttempts := blockConfirmations(s, 0)
				s.RequireSuccess("open a snapshot", s.WaitForTask("OpenSnapshot", opening))
				maps.Copy(attempts, laterAttempts)
				s.Require(len(attempts) == 1, "%d attempts were confirmed, expected 1", len(attempts))
			})
		})
	}
}
