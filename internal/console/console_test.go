package console

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/metrics"
)

// fakeCluster has node IDs from 1. A nil status is an unreachable node.
type fakeCluster struct {
	statuses  []*api.NodeStatus
	pollCount atomic.Int64
	mux       http.ServeMux
}

// newFakeCluster returns nodes that each lead leaderCount partitions of three replicas.
func newFakeCluster(nodeCount, leaderCount int) *fakeCluster {
	c := &fakeCluster{}
	for range nodeCount {
		c.statuses = append(c.statuses, &api.NodeStatus{LeaderCount: uint32(leaderCount), Counters: new(metrics.Counters).Snapshot()})
	}
	for index := range nodeCount * leaderCount {
		partition := &api.Descriptor{Id: uint64(index + 1), Start: fmt.Appendf(nil, "account/%08d", index)}
		route := &api.Route{Partition: partition, LeaderId: uint64(index%nodeCount + 1), Term: 1}
		for offset, state := range []api.ReplicaState{api.ReplicaState_REPLICA_STATE_LEADER, api.ReplicaState_REPLICA_STATE_FOLLOWER, api.ReplicaState_REPLICA_STATE_FOLLOWER} {
			nodeIndex := (index + offset) % nodeCount
			partition.Voters = append(partition.Voters, uint64(nodeIndex+1))
			c.statuses[nodeIndex].Replicas = append(c.statuses[nodeIndex].Replicas, &api.ReplicaStatus{Route: route, State: state})
		}
	}
	Register(&c.mux, "test", func(context.Context) (Cluster, error) { return c, nil })
	return c
}

func (c *fakeCluster) ListNodes(context.Context) (nodes []*api.NodeInfo, err error) {
	for index := range c.statuses {
		nodes = append(nodes, &api.NodeInfo{Id: uint64(index + 1), Address: fmt.Sprintf("db%d.example.com:7400", index+1)})
	}
	return nodes, nil
}

func (c *fakeCluster) GetNodeStatus(_ context.Context, nodeID uint64) (*api.NodeStatus, error) {
	c.pollCount.Add(1)
	if status := c.statuses[nodeID-1]; status != nil {
		return status, nil
	}
	return nil, errors.New("connection refused")
}

func (c *fakeCluster) fetchView(t testing.TB) (result view, byteCount int) {
	t.Helper()
	recorder := httptest.NewRecorder()
	c.mux.ServeHTTP(recorder, httptest.NewRequest(http.MethodGet, "/console/state", nil))
	if err := json.Unmarshal(recorder.Body.Bytes(), &result); err != nil {
		t.Fatalf("state is %q: %v", recorder.Body, err)
	}
	return result, recorder.Body.Len()
}

func TestLargeClusterIsPolledAtBoundedRateForAllViewers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const seconds, maxStateBytes = 12, 200 << 10
		c := newFakeCluster(600, 50)
		for range 2 * seconds {
			if state, byteCount := c.fetchView(t); state.PartitionCount != 30_000 || byteCount > maxStateBytes {
				t.Fatalf("state has %d partitions in %d bytes, expected 30000 in at most %d", state.PartitionCount, byteCount, maxStateBytes)
			}
			time.Sleep(time.Second / 2)
		}
		time.Sleep(time.Hour)
		if count := c.pollCount.Load(); count != seconds*maxPollsPerSecond {
			t.Errorf("poll count is %d, expected %d", count, seconds*maxPollsPerSecond)
		}
	})
}

func TestSampleCountsIncreasesAcrossRestart(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newFakeCluster(3, 1)
		fast, slow := metrics.GetCommitLatencyName(1), metrics.GetCommitLatencyName(5)
		c.statuses[0].Counters = map[string]uint64{fast: 1000, slow: 1, "takeovers_planned": 7}
		c.statuses[1].Counters = map[string]uint64{fast: 1000, slow: 1}
		c.fetchView(t)
		time.Sleep(minPollInterval)
		c.statuses[0].Counters = map[string]uint64{fast: 1040, slow: 1, "takeovers_planned": 9}
		c.statuses[1].Counters = map[string]uint64{fast: 10, slow: 50}
		state, _ := c.fetchView(t)
		expected := sample{UnixMilliseconds: time.Now().UnixMilli(), Seconds: 1, CommitCount: 100, MedianLatency: 1, TailLatency: 9.9, SwitchCount: 2}
		if len(state.Samples) != 1 || state.Samples[0] != expected {
			t.Errorf("samples are %+v, expected only %+v", state.Samples, expected)
		}
	})
}

func TestViewShowsDrainProgressAndLostPartitions(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newFakeCluster(6, 4)
		c.fetchView(t)
		time.Sleep(minPollInterval)
		c.statuses[0].Draining, c.statuses[0].LeaderCount = true, 1
		clear(c.statuses[3:])
		state, _ := c.fetchView(t)
		if node := state.Nodes[0]; node.State != "draining" || node.LeaderCount != 1 || node.DrainTotal != 4 {
			t.Errorf("node 1 is %+v, expected it to be draining with 1 of 4 leaders left", node)
		}
		if first := state.Partitions[0]; state.PartitionCount != 24 || state.LeaderlessCount != 4 || first.ID != 4 || first.LeaderID != 0 {
			t.Errorf("%d of %d partitions have no leader and the first is %+v, expected 4 of 24 and partition 4", state.LeaderlessCount, state.PartitionCount, first)
		}
	})
}

// BenchmarkPollOf600Nodes excludes the network and the decoding of the statuses.
func BenchmarkPollOf600Nodes(b *testing.B) {
	cluster := newFakeCluster(600, 50)
	c := &console{getCluster: func(context.Context) (Cluster, error) { return cluster, nil }}
	for b.Loop() {
		c.interval = 0
		encoded, err := c.encodeState(b.Context(), 0)
		if err != nil {
			b.Fatal(err)
		}
		b.ReportMetric(float64(len(encoded)), "state-bytes")
	}
}
