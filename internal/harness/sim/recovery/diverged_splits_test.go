package recovery

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/handoffdb/handoffdb/internal/harness/sim"
)

// splitAtKeys splits with a new connection, whose routes are those of the running nodes.
func splitAtKeys(s *sim.Script, keys string) {
	for _, key := range keys {
		_, err := s.Control.ConnectAdmin().SplitPartition(s.NewContext(), []byte{byte(key)})
		s.RequireSuccess("split", err)
	}
}

func TestRecoveryResolvesSplitsOfDivergedLogs(t *testing.T) {
	t.Parallel()
	keys := []string{"b", "g", "i", "n", "u", "z"}
	// Each letter is a split key of the original disks or of the copies. Both allocate IDs from 3.
	for _, splits := range [][2]string{{"f", "x"}, {"f", "h"}, {"h", "f"}, {"f", "f"}, {"fx", "xf"}, {"ft", "xc"}, {"", "x"}, {"f", ""}, {"tf", "f"}} {
		t.Run(fmt.Sprintf("%q", splits), func(t *testing.T) {
			sim.RunScriptSeeds(t, sim.NewScriptConfig(), divergenceSeedCount, func(s *sim.Script) {
				putValues := func(value string) {
					s.Store = s.Control.ConnectClient(s.GetClientConfig())
					for _, key := range keys {
						s.PutValue([]byte(key), value)
					}
					s.SleepFor(time.Second)
				}
				restoreCopies := commitAfterCopies(s)
				splitAtKeys(s, splits[0])
				putValues("first")
				s.GetMachine(1).CrashProcess(sim.CrashKill)
				restoreCopies()
				s.SleepFor(2 * time.Second)
				splitAtKeys(s, splits[1])
				putValues("second")
				s.GetMachine(1).StartProcess()
				s.SleepFor(sim.SettleDuration)
				for _, key := range keys {
					value, _, err := s.Control.ConnectClient(s.GetClientConfig()).Get(s.Control.NewTimeoutContext(300*time.Millisecond), []byte(key))
					s.Require(err != nil, "get %q returned %q before the recovery, expected an error", key, value)
				}
				s.Require(s.RecoverPartitions().HasLoss(), "the plan has no loss, expected one")
				s.Admin, s.Store = s.Control.ConnectAdmin(), s.Control.ConnectClient(s.GetClientConfig())
				s.WaitUntilHealthy()
				for _, key := range keys {
					value, _, err := s.Store.Get(s.NewContext(), []byte(key))
					s.Require(err == nil && strings.Contains(" first second ", " "+string(value)+" "), "get %q returned %q, %v, expected the value of either log", key, value, err)
				}
				putValues("third")
				for _, m := range s.Machines {
					m.CrashProcess(sim.CrashPowerLoss)
					m.StartProcess()
				}
				for _, key := range keys {
					s.RequireValue(s.Store, []byte(key), "third")
				}
				s.Require(len(s.RecoverPartitions().Partitions) == 0, "a second plan has partitions, expected none")
			})
		})
	}
}
