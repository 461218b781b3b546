package sim

import (
	"fmt"
	"testing"
	"time"
)

// Expected to fail: the snapshot of the healthy range must open within a second.
func TestKnownIssueQueuedHoldsDelayHealthySnapshot(t *testing.T) {
	config := newScriptConfig()
	for index := range 20 {
		config.splitKeys = append(config.splitKeys, fmt.Sprintf("y%02d", index))
	}
	runScriptSeeds(t, config, 1, func(s *script) {
		s.transferLeader(22, 2)
		openSnapshot := func(start []byte) {
			snapshot, err := s.store.OpenSnapshot(s.newContext(), start, nil)
			s.requireSuccess("open a snapshot", err)
			snapshot.Close()
		}
		var readers []*future
		for index := range 50 {
			readers = append(readers, s.control.startTask(func() error {
				openSnapshot([]byte{byte(index)})
				return nil
			}))
		}
		s.sleepFor(300 * time.Millisecond)
		outage, startTime := s.dropCutsOfPartition1(), s.now
		openSnapshot(secondKey)
		s.expectKnownIssue(s.now-startTime > 3*time.Second, s.now-startTime)
		s.network.removeFilter(outage)
		for _, reader := range readers {
			s.requireSuccess("run a reader", s.waitForTask("a reader", reader))
		}
	})
}
