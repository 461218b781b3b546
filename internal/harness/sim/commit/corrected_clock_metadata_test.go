package commit

import (
	"testing"
	"time"

	"github.com/handoffdb/handoffdb/internal/harness/sim"
)

func TestMetadataUpdatesContinueAfterClocksAreCorrected(t *testing.T) {
	t.Parallel()
	config := sim.NewScriptConfig()
	config.Settings.Retention = 2 * time.Second
	sim.RunScript(t, config, func(s *sim.Script) {
		setClockOffsets := func(offset time.Duration) {
			s.Control.ClockOffset = offset
			for _, machine := range s.Machines {
				machine.ClockOffset = offset
			}
		}
		setClockOffsets(time.Hour)
		firstID, err := s.Admin.AllocatePartitionID(s.NewContext())
		s.RequireSuccess("allocate an ID with fast clocks", err)
		s.SleepFor(10 * time.Second)
		setClockOffsets(0)
		secondID, err := s.Admin.AllocatePartitionID(s.NewContext())
		s.RequireSuccess("allocate an ID with the connected client", err)
		thirdID, err := s.Control.ConnectAdmin().AllocatePartitionID(s.NewContext())
		s.RequireSuccess("allocate an ID with a new client", err)
		s.Require(secondID == firstID+1 && thirdID == firstID+2, "the IDs are %d, %d and %d, expected consecutive ones", firstID, secondID, thirdID)
	})
}
