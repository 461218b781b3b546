package sim

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/client"
	"github.com/handoffdb/handoffdb/internal/protocol/peerpb"
)

// limitPeerMessages ends the run at once, before a storm exhausts the memory, if the nodes send
// more than maxCount messages other than pings during run.
func (s *script) limitPeerMessages(maxCount int, run func()) (count int) {
	counter := s.network.addFilter(false, func(p *packet) bool {
		if message, isPeer := p.message.(*peerpb.PeerMessage); isPeer && message.GetPing() == nil {
			if count++; count == maxCount+1 {
				s.reportFailure("the nodes sent more than %d messages", maxCount)
			}
		}
		return false
	})
	run()
	s.network.removeFilter(counter)
	return count
}

// newConfigWithPartitions returns a configuration of partitionCount partitions, and a key of each.
func newConfigWithPartitions(partitionCount int) (config clusterConfig, keys [][]byte) {
	config, keys = newScriptConfig(), [][]byte{firstKey, secondKey}
	for len(keys) < partitionCount {
		key := fmt.Sprintf("y%05d", len(keys))
		config.splitKeys, keys = append(config.splitKeys, key), append(keys, []byte(key))
	}
	return config, keys
}

func newIncrements(keys [][]byte) (operations []client.Operation) {
	for _, key := range keys {
		operations = append(operations, client.Add(key, 1))
	}
	return operations
}

func TestWideCommitThatWaitsCostsMessagesPerParticipant(t *testing.T) {
	const maxMessagesPerParticipant = 200
	config, keys := newConfigWithPartitions(api.MaxParticipants)
	runScriptSeeds(t, config, 1, func(s *script) {
		s.requireSuccess("preload the routes", s.store.Preload(s.newContext()))
		holder := s.store.Begin()
		_, _, err := holder.GetForUpdate(s.newContext(), keys[len(keys)/2])
		s.requireSuccess("lock a key", err)
		t.Log(s.limitPeerMessages(len(keys)*maxMessagesPerParticipant, func() {
			commit := s.control.startTask(func() error { return s.store.Begin().Commit(s.newContext(), newIncrements(keys)...) })
			s.sleepFor(1800 * time.Millisecond)
			holder.Rollback()
			s.requireSuccess("commit", s.waitForTask("the commit", commit))
		}), "messages")
	})
}

func TestReadBlockedByWideTransactionNamesUnavailablePartition(t *testing.T) {
	const unavailableID = 2
	config, keys := newConfigWithPartitions(40)
	runScriptSeeds(t, config, 2, func(s *script) {
		s.requireSuccess("preload the routes", s.store.Preload(s.newContext()))
		// The filter does not see the calls within node 2, which leads partition 2.
		s.transferLeader(uint64(len(keys)), 3)
		outage := s.network.addFilter(false, func(p *packet) bool {
			request, _ := p.message.(*api.Request)
			message, _ := p.message.(*peerpb.PeerMessage)
			return request.GetPartitionId() == unavailableID || message.GetPartitionId() == unavailableID
		})
		s.commitWithUnknownOutcome(newIncrements(keys)...)
		s.sleepFor(outageDetectionDelay)
		for _, key := range slices.Concat(keys[:1], keys[len(keys)-1:]) {
			_, _, err := s.store.Get(s.control.newTimeoutContext(time.Second), key)
			s.require(strings.Contains(fmt.Sprint(err), "partition 2 is unavailable"), "error for key %q is %q, expected it to name partition 2", key, err)
		}
		s.network.removeFilter(outage)
		s.requireValue(s.store, keys[len(keys)-1], "")
	})
}
