package console

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/url"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/admin"
	"github.com/handoffdb/handoffdb/internal/base/metrics"
)

// fakeCluster has node IDs from 1.
type fakeCluster struct {
	mutex      sync.Mutex
	nodes      []fakeNode
	partitions []admin.PartitionSummary
	pollDelay  time.Duration
	pollCount  int
	// sizeDelay and sizePollCount apply to GetLeaderStatuses.
	sizeDelay     time.Duration
	sizePollCount int
	mux           http.ServeMux
}

type fakeNode struct {
	counters           metrics.Counters
	activity           metrics.ActivityLog
	leaderCount        int
	isDown, isDraining bool
}

// newFakeCluster returns nodes that each lead leaderCount partitions of three replicas.
func newFakeCluster(nodeCount, leaderCount int) *fakeCluster {
	c := &fakeCluster{nodes: make([]fakeNode, nodeCount)}
	var start []byte
	for index := range nodeCount * leaderCount {
		partition := &api.Descriptor{Id: uint64(index + 1), Start: start, End: fmt.Appendf(nil, "account/%08d", index+1)}
		for offset := range 3 {
			partition.Voters = append(partition.Voters, uint64((index+offset)%nodeCount+1))
		}
		route := &api.Route{Partition: partition, LeaderId: partition.Voters[0], Term: 2}
		c.partitions, start = append(c.partitions, admin.PartitionSummary{Route: route, State: admin.PartitionServing}), partition.End
		c.nodes[route.LeaderId-1].leaderCount++
	}
	Register(&c.mux, "test", func(context.Context) (Cluster, error) { return c, nil })
	return c
}

func (c *fakeCluster) GetOverview(_ context.Context, query *api.GetNodeStatus) (*admin.Overview, error) {
	time.Sleep(c.pollDelay)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.pollCount++
	metadata := admin.PartitionSummary{Route: &api.Route{Partition: &api.Descriptor{Id: api.MetadataPartitionID}}}
	overview := &admin.Overview{Partitions: slices.Clone(c.partitions), Metadata: metadata}
	for index := range c.nodes {
		node := &c.nodes[index]
		summary := admin.NodeSummary{ID: uint64(index + 1), Address: fmt.Sprintf("db%d.example.com:7400", index+1), LeaderCount: node.leaderCount}
		if !node.isDown {
			summary.Status = &api.NodeStatus{Draining: node.isDraining, Activity: node.activity.ListAfter(query.ActivityAfter)}
		}
		overview.Nodes = append(overview.Nodes, summary)
	}
	return overview, nil
}

func (*fakeCluster) GetBackupStatus(context.Context) (*admin.BackupStatus, error) {
	return &admin.BackupStatus{Record: &api.ArchiveRecord{}}, nil
}

func (*fakeCluster) ListFeeds(context.Context) ([]*api.Feed, error) { return nil, nil }

// GetLeaderStatuses reports 1,000 bytes for every partition.
func (c *fakeCluster) GetLeaderStatuses(_ context.Context, routes []*api.Route) (map[uint64]*api.ReplicaStatus, error) {
	time.Sleep(c.sizeDelay)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.sizePollCount++
	leaders := map[uint64]*api.ReplicaStatus{}
	for _, route := range routes {
		leaders[route.Partition.Id] = &api.ReplicaStatus{Route: route, SizeBytes: 1000}
	}
	return leaders, nil
}

// recordSeconds lets secondCount seconds pass, which the nodes with nodeIDs record.
func (c *fakeCluster) recordSeconds(secondCount int, nodeIDs ...int) {
	for range secondCount {
		time.Sleep(time.Second)
		for _, id := range nodeIDs {
			c.nodes[id-1].activity.Record(&c.nodes[id-1].counters, time.Now().Unix(), len(c.nodes))
		}
	}
}

func (c *fakeCluster) fetchView(t testing.TB, query string) (result *view, byteCount int) {
	t.Helper()
	recorder := httptest.NewRecorder()
	c.mux.ServeHTTP(recorder, httptest.NewRequest(http.MethodGet, "/console/state?"+query, nil))
	var decoded state
	require.NoError(t, json.Unmarshal(recorder.Body.Bytes(), &decoded), "%s", recorder.Body)
	return decoded.View, recorder.Body.Len()
}

func TestLargeClusterIsPolledAtBoundedRateOnlyForViewers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const nodeCount, seconds, maxStateBytes = 600, 12, 200 << 10
		c := newFakeCluster(nodeCount, 50)
		time.Sleep(time.Hour)
		for range 2 * seconds {
			if state, byteCount := c.fetchView(t, ""); state.PartitionCount != 30_000 || byteCount > maxStateBytes {
				t.Fatalf("state has %d partitions in %d bytes, expected 30000 in at most %d", state.PartitionCount, byteCount, maxStateBytes)
			}
			time.Sleep(time.Second / 2)
		}
		time.Sleep(time.Hour)
		require.Equal(t, seconds*maxPollsPerSecond, c.pollCount*nodeCount)
		require.Equal(t, 1, c.sizePollCount)
	})
}

func TestSlowPollDoesNotDelayResponses(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newFakeCluster(3, 1)
		c.pollDelay = 4 * time.Second
		startTime := time.Now()
		state, _ := c.fetchView(t, "")
		require.Nil(t, state)
		require.Equal(t, maxResponseDelay, time.Since(startTime))
		time.Sleep(c.pollDelay)
		state, _ = c.fetchView(t, "")
		require.Equal(t, time.Since(startTime).Milliseconds(), state.AgeMilliseconds)

		time.Sleep(2 * idleTimeout)
		state, _ = c.fetchView(t, "")
		require.Nil(t, state, "a new viewer must not get the previous viewer's state")
		time.Sleep(c.pollDelay)
	})
}

func TestSlowSizesDelayNoPollAndExpireWithSplit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newFakeCluster(3, 1)
		c.sizeDelay = 3 * minPollInterval / 2
		for range 2 {
			state, _ := c.fetchView(t, "")
			require.Zero(t, state.AgeMilliseconds)
			require.Nil(t, state.Partitions[0].SizeBytes)
			time.Sleep(minPollInterval)
		}
		c.partitions[1].Route = &api.Route{Partition: &api.Descriptor{Id: 2, RangeGeneration: 1}}
		state, _ := c.fetchView(t, "")
		require.Equal(t, new(uint64(1000)), state.Partitions[0].SizeBytes)
		require.Nil(t, state.Partitions[1].SizeBytes)
	})
}

func TestBusiestPartitionIgnoresSelection(t *testing.T) {
	c := newFakeCluster(6, 40)
	c.partitions[0].Leader = &api.ReplicaStatus{CommitsPerSecond: new(5.0), OpenTransactions: 100}
	c.partitions[200].Leader = &api.ReplicaStatus{CommitsPerSecond: new(90.0)}
	state, _ := c.fetchView(t, "node=1")
	require.Equal(t, uint64(201), state.BusiestPartition.ID)
	require.Equal(t, new(5.0), state.Partitions[0].CommitsPerSecond)
	require.Nil(t, state.Partitions[1].CommitsPerSecond)
}

func TestInvalidParameterIsReportedAndIgnored(t *testing.T) {
	c := newFakeCluster(6, 40)
	for _, query := range []string{"node=abc", "node=18446744073709551616", "page=-1", "page=1.5", "page=18446744073709551616"} {
		state, _ := c.fetchView(t, query)
		name, value, _ := strings.Cut(query, "=")
		require.Contains(t, state.SelectionError, fmt.Sprintf("%s is %q", name, value))
		require.Equal(t, []int{240, 0}, []int{state.MatchCount, state.PageIndex}, query)
	}
}

func TestTimelineShowsEarlierSecondsOnceAndGapsAsUnknown(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newFakeCluster(3, 1)
		for range 50 {
			c.nodes[0].counters.ObserveCommitLatency(time.Millisecond)
			c.nodes[1].counters.ObserveCommitLatency(10 * time.Millisecond)
		}
		c.nodes[0].counters.Add(metrics.TakeoversPlanned, 2)
		c.nodes[2].counters.Increment(metrics.TakeoversUnplanned)
		c.recordSeconds(1, 1, 2, 3)
		busyTime := time.Now().UnixMilli()
		c.recordSeconds(1)
		c.recordSeconds(2*overlapSeconds, 1, 2, 3)
		fetchSamples := func() (samples []sample) {
			c.recordSeconds(1, 1, 2, 3)
			state, _ := c.fetchView(t, "")
			for _, s := range state.Samples {
				if s.UnixMilliseconds >= busyTime {
					samples = append(samples, s)
				}
			}
			return samples[:2]
		}

		c.nodes[2].isDown = true
		expected := []sample{
			{UnixMilliseconds: busyTime, NodeCount: 2, MemberCount: 3, CommitCount: 100, MedianLatency: 1, TailLatency: 9.9, SwitchCount: 2},
			{UnixMilliseconds: busyTime + 1000, MemberCount: 3},
		}
		require.Equal(t, expected, fetchSamples())
		require.Equal(t, expected, fetchSamples())
		c.nodes[2].isDown = false
		fetchSamples()
		expected[0].NodeCount, expected[0].FailoverCount = 3, 1
		require.Equal(t, expected, fetchSamples(), "a node that returns completes the earlier seconds")
	})
}

func TestViewShowsDrainProgressAndFaultyPartitionsFirst(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newFakeCluster(6, 40)
		c.fetchView(t, "")
		time.Sleep(minPollInterval)
		c.nodes[0].isDraining, c.nodes[0].leaderCount = true, 1
		c.partitions[150].State, c.partitions[200].State = admin.PartitionUnwritable, admin.PartitionUnavailable
		state, _ := c.fetchView(t, "")
		require.Equal(t, []int{1, 40}, []int{state.Nodes[0].LeaderCount, state.Nodes[0].DrainTotal})
		require.Equal(t, []int{240, 1, 1}, []int{state.PartitionCount, state.UnavailableCount, state.UnwritableCount})
		require.Equal(t, []uint64{201, 151, 1}, []uint64{state.Partitions[0].ID, state.Partitions[1].ID, state.Partitions[2].ID})

		state, _ = c.fetchView(t, "node=2&page=18446744073709551615")
		require.Equal(t, []int{120, 1, 20}, []int{state.MatchCount, state.PageIndex, len(state.Partitions)})
	})
}

func TestChangesOmitFirstLeaders(t *testing.T) {
	c := newFakeCluster(3, 1)
	for index, kind := range []api.TakeoverKind{api.TakeoverKind_TAKEOVER_KIND_FIRST, api.TakeoverKind_TAKEOVER_KIND_UNPLANNED, api.TakeoverKind_TAKEOVER_KIND_UNSPECIFIED} {
		c.partitions[index].Leader = &api.ReplicaStatus{Takeover: &api.Takeover{Kind: kind}}
	}
	state, _ := c.fetchView(t, "")
	require.Len(t, state.Changes, 1)
	require.Equal(t, leaderChange{state.Changes[0].UnixMilliseconds, 2, 2, 0, 2, "failover"}, state.Changes[0])
}

func TestLookupFindsPartitionOrExplainsInvalidKey(t *testing.T) {
	c := newFakeCluster(3, 1)
	for text, expectedID := range map[string]uint64{`""`: 1, "account/00000001": 2, `"account/00000001\xff"`: 2, "z": 3} {
		state, _ := c.fetchView(t, "key="+url.QueryEscape(text))
		require.Equal(t, expectedID, state.Lookup.Partition.ID, text)
	}
	for _, text := range []string{`"unterminated`, strings.Repeat("k", 2*api.MaxKeyBytes)} {
		state, _ := c.fetchView(t, "key="+url.QueryEscape(text))
		require.NotEmpty(t, state.Lookup.Error)
	}
}

func TestAbbreviatedKeyKeepsDifferencesFromNeighbors(t *testing.T) {
	padding := strings.Repeat("é", 100)
	actual := abbreviateKey([]byte(padding+"b"+padding+"1\xff"), []byte(padding+"a"), []byte(padding+"b"+padding+"2"))
	require.Equal(t, `"éééééé"…180…"éééébéééé"…184…"éééé1\xff"`, actual)
}
