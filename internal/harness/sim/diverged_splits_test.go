package sim

import (
	"fmt"
	"strings"
	"testing"
	"time"
)

// splitAtKeys splits with a new connection, whose routes are those of the running nodes.
func (s *script) splitAtKeys(keys string) {
	for _, key := range keys {
		_, err := s.control.connectAdmin().SplitPartition(s.newContext(), []byte{byte(key)})
		s.requireSuccess("split", err)
	}
}

func TestRecoveryResolvesSplitsOfDivergedLogs(t *testing.T) {
	keys := []string{"b", "g", "i", "n", "u", "z"}
	// Each letter is a split key of the original disks or of the copies. Both allocate IDs from 3.
	for _, splits := range [][2]string{{"f", "x"}, {"f", "h"}, {"h", "f"}, {"f", "f"}, {"fx", "xf"}, {"ft", "xc"}, {"", "x"}, {"f", ""}, {"tf", "f"}} {
		t.Run(fmt.Sprintf("%q", splits), func(t *testing.T) {
			runScriptSeeds(t, newScriptConfig(), divergenceSeedCount, func(s *script) {
				putValues := func(value string) {
					s.store = s.control.connectClient(s.getClientConfig())
					for _, key := range keys {
						s.putValue([]byte(key), value)
					}
					s.sleepFor(time.Second)
				}
				restoreCopies := s.commitAfterCopies()
				s.splitAtKeys(splits[0])
				putValues("first")
				s.getMachine(1).crashProcess(crashKill)
				restoreCopies()
				s.sleepFor(2 * time.Second)
				s.splitAtKeys(splits[1])
				putValues("second")
				s.getMachine(1).startProcess()
				s.sleepFor(settleDuration)
				for _, key := range keys {
					value, _, err := s.control.connectClient(s.getClientConfig()).Get(s.control.newTimeoutContext(300*time.Millisecond), []byte(key))
					s.require(err != nil, "get %q returned %q before the recovery, expected an error", key, value)
				}
				s.require(s.recoverPartitions().HasLoss(), "the plan has no loss, expected one")
				s.admin, s.store = s.control.connectAdmin(), s.control.connectClient(s.getClientConfig())
				s.waitUntilHealthy()
				for _, key := range keys {
					value, _, err := s.store.Get(s.newContext(), []byte(key))
					s.require(err == nil && strings.Contains(" first second ", " "+string(value)+" "), "get %q returned %q, %v, expected the value of either log", key, value, err)
				}
				putValues("third")
				for _, m := range s.machines {
					m.crashProcess(crashPowerLoss)
					m.startProcess()
				}
				for _, key := range keys {
					s.requireValue(s.store, []byte(key), "third")
				}
				s.require(len(s.recoverPartitions().Partitions) == 0, "a second plan has partitions, expected none")
			})
		})
	}
}
