package feed

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/client"
	"github.com/handoffdb/handoffdb/internal/harness/sim"
)

func TestFeedStaggersPollsOfManyPartitions(t *testing.T) {
	t.Parallel()
	const partitionCount, commitCount = 1100, 21
	for name, latency := range map[string]time.Duration{"one zone": time.Millisecond, "distant nodes": 30 * time.Millisecond} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			config := sim.NewScriptConfig()
			config.NetworkLatency = latency
			for index := range partitionCount {
				config.SplitKeys = append(config.SplitKeys, fmt.Sprintf("y%04d", index))
			}
			sim.RunScriptSeeds(t, config, 1, func(s *sim.Script) {
				createFeed(s, client.FeedConfig{})
				queryCountsByTime := map[time.Duration]int{}
				s.Network.AddFilter(false, func(p *sim.Packet) bool {
					if request, isRequest := p.Message.(*api.Request); isRequest {
						queryCountsByTime[s.Now.Truncate(10*time.Millisecond)] += len(request.GetReadChanges().GetQueries())
					}
					return false
				})
				var lags []time.Duration
				reader := s.Control.StartTask(func() error {
					for event, err := range s.Store.ReadFeed(s.NewContext(), "all", client.FeedOptions{}) {
						if len(event.Changes) > 0 {
							lags = append(lags, time.Duration(s.GetWallTimeAt(0)-event.Timestamp))
						}
						if err != nil || len(lags) == commitCount {
							return err
						}
					}
					return nil
				})
				s.SleepFor(2 * time.Second)
				clear(queryCountsByTime)
				for index := range commitCount {
					s.PutValue(fmt.Appendf(nil, "y%04d", index), "1")
					s.SleepFor(30 * time.Millisecond)
				}
				s.RequireSuccess("read the feed", s.WaitForTask("the reader", reader))
				s.Require(len(lags) == commitCount, "the feed has %d commits, expected %d", len(lags), commitCount)
				for index, lag := range lags {
					s.Require(lag < time.Second, "commit %d was delivered after %v", index, lag)
				}
				// With slow responses, several phases are due at once.
				for sendTime, queryCount := range queryCountsByTime {
					s.Require(latency > time.Millisecond || queryCount < partitionCount/2, "%d partitions were queried at %v", queryCount, sendTime)
				}
			})
		})
	}
}

// A new reader knows few leaders, and a drain outdates a third of them.
func TestFeedReaderFindsLeadersInGroups(t *testing.T) {
	t.Parallel()
	const partitionCount, maxRequestCount = 600, 30
	config := sim.NewScriptConfig()
	config.LoopCount = 2
	for index := range partitionCount {
		config.SplitKeys = append(config.SplitKeys, fmt.Sprintf("y%04d", index))
	}
	sim.RunScriptSeeds(t, config, 1, func(s *sim.Script) {
		createFeed(s, client.FeedConfig{})
		requestCount := 0
		s.Network.AddFilter(false, func(p *sim.Packet) bool {
			if request, _ := p.Message.(*api.Request); request.GetReadChanges() != nil {
				requestCount++
			}
			return false
		})
		reader := s.Control.ConnectClient(s.GetClientConfig())
		requireGroupedRead := func(name string) {
			requestCount = 0
			for _, err := range reader.ReadFeed(s.NewContext(), "all", client.FeedOptions{Until: s.Control.GetWallTime() - int64(time.Second)}) {
				s.RequireSuccess(name, err)
			}
			s.Require(requestCount > 0 && requestCount <= maxRequestCount, "%s took %d requests, expected 1 to %d", name, requestCount, maxRequestCount)
		}
		s.SleepFor(2 * time.Second)
		requireGroupedRead("the first read")
		s.RequireSuccess("drain", s.Control.ConnectAdmin().Drain(s.NewContext(), 1))
		requireGroupedRead("the read after a drain")
		s.RequireSuccess("undrain", s.Control.ConnectAdmin().Undrain(s.NewContext(), 1))
	})
}

// With equal pages, the busy partition would need a round trip for each 1 KiB.
func TestFeedReaderCatchesUpWithOneBusyPartition(t *testing.T) {
	t.Parallel()
	const partitionCount, valueBytes, busyCommitCount, maxRequestCount = 100, 600, 400, 40
	config := sim.NewScriptConfig()
	for index := range partitionCount {
		config.SplitKeys = append(config.SplitKeys, fmt.Sprintf("y%04d", index))
	}
	sim.RunScriptSeeds(t, config, 1, func(s *sim.Script) {
		createFeed(s, client.FeedConfig{})
		value := strings.Repeat("v", valueBytes)
		for range busyCommitCount {
			s.PutValue([]byte("y0000"), value)
		}
		// The other partitions have more than two pages each, which follow those of the busy one.
		for index := range 5 * (partitionCount - 1) {
			s.PutValue(fmt.Appendf(nil, "y%04d", 1+index%(partitionCount-1)), value)
		}
		requestCount, commitCount := 0, 0
		s.Network.AddFilter(false, func(p *sim.Packet) bool {
			request, _ := p.Message.(*api.Request)
			if slices.ContainsFunc(request.GetReadChanges().GetQueries(), func(query *api.ChangeQuery) bool { return string(query.Start) == "y0000" }) {
				requestCount++
			}
			return false
		})
		for event, err := range s.Store.ReadFeed(s.NewContext(), "all", client.FeedOptions{BufferBytes: 4 * partitionCount << 10}) {
			s.RequireSuccess("read the feed", err)
			if commitCount += len(event.Changes); commitCount == busyCommitCount {
				break
			}
		}
		s.Require(requestCount > 0 && requestCount <= maxRequestCount, "the busy partition was queried %d times, expected 1 to %d", requestCount, maxRequestCount)
	})
}
