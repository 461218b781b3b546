package sim

import (
	"context"
	"fmt"
	"io"
	"testing"
	"time"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/client"
	"github.com/handoffdb/handoffdb/internal/admin"
	"github.com/handoffdb/handoffdb/internal/partition"
)

const absentKnownIssueFormat = "the result is %v, expected the known issue; once it is fixed, require the right result, and remove it from README.md"

// ExpectKnownIssue requires a failure that README.md lists.
func (s *Script) ExpectKnownIssue(isShown bool, actual any) {
	s.Require(isShown, absentKnownIssueFormat, actual)
}

// SearchSeedsForKnownIssue is SearchKnownIssue for a test that sets up its own runs. An unrelated change of the
// nodes changes every run, so a failure that only some seeds show must not depend on a fixed one.
func SearchSeedsForKnownIssue(t *testing.T, maxSeedCount uint64, measure func(seed uint64) (isShown bool, actual any)) {
	t.Helper()
	var results []any
	for seed := *FirstSeed; seed < *FirstSeed+maxSeedCount; seed++ {
		isShown, actual := measure(seed)
		if isShown {
			t.Logf("seed %d shows the known issue: %v", seed, actual)
			return
		}
		results = append(results, actual)
	}
	t.Errorf(absentKnownIssueFormat, results)
}

// SearchKnownIssue runs measure with up to maxSeedCount seeds, and requires that one shows a failure that README.md lists.
func SearchKnownIssue(t *testing.T, maxSeedCount uint64, config ClusterConfig, measure func(s *Script) (isShown bool, actual any)) {
	t.Helper()
	SearchSeedsForKnownIssue(t, maxSeedCount, func(seed uint64) (isShown bool, actual any) {
		if result := RunScriptSeed(seed, GetTraceWriter(), config, func(s *Script) { isShown, actual = measure(s) }); result.Failure != nil {
			t.Fatalf("seed %d failed %v", seed, result.Failure)
		}
		return isShown, actual
	})
}

// ScriptSeedCount is how often a script runs, each time with other latencies.
const ScriptSeedCount = 5

// Partition 1 holds FirstKey, and partition 2 holds SecondKey.
var FirstKey, SecondKey = []byte("a"), []byte("x")

// Script is a cluster with a client, in which node 1 leads partition 1 and node
// 2 leads partition 2. Its methods block, and end the run on an error.
type Script struct {
	*Cluster
	Store *client.Client
	Admin *admin.Admin
}

func NewScriptConfig() ClusterConfig {
	return ClusterConfig{
		NodeCount: 3, LoopCount: 1, SplitKeys: []string{"m"}, Settings: partition.DefaultSettings(),
		NetworkLatency: time.Millisecond, DiskLatency: time.Millisecond,
	}
}

// NewFiveVoterConfig is NewScriptConfig with five nodes and five replicas.
func NewFiveVoterConfig() ClusterConfig {
	config := NewScriptConfig()
	config.NodeCount, config.Policy = api.MaxVoterCount, &api.ClusterPolicy{ReplicaCount: api.MaxVoterCount}
	return config
}

// RunScript runs body, and then requires the cluster to converge.
func RunScript(t *testing.T, config ClusterConfig, body func(s *Script)) {
	t.Helper()
	RunScriptSeeds(t, config, ScriptSeedCount, body)
}

// RunScriptSeeds is RunScript with at most maxSeedCount seeds.
func RunScriptSeeds(t *testing.T, config ClusterConfig, maxSeedCount uint64, body func(s *Script)) {
	t.Helper()
	for seed := *FirstSeed; seed < *FirstSeed+min(*SeedCount, maxSeedCount); seed++ {
		actual := RunScriptSeed(seed, GetTraceWriter(), config, body)
		if actual.Failure != nil {
			t.Fatalf("seed %d failed %v", seed, actual.Failure)
		}
	}
}

// RunScriptSeed is one run of RunScript.
func RunScriptSeed(seed uint64, trace io.Writer, config ClusterConfig, body func(s *Script)) Result {
	return RunScenario(seed, trace, func(c *Cluster) {
		c.StartNodes(config)
		s := &Script{c, c.Control.ConnectClient(c.GetClientConfig()), c.Control.ConnectAdmin()}
		s.TransferLeader(1, 1)
		s.TransferLeader(2, min(2, uint64(config.NodeCount)))
		// The reads update the client's routes.
		s.RequireValue(s.Store, FirstKey, "")
		s.RequireValue(s.Store, SecondKey, "")
		body(s)
		for _, m := range c.Machines {
			m.StartProcess()
		}
		c.WaitUntilConverged()
	})
}

func (s *Script) NewContext() context.Context { return s.Control.NewTimeoutContext(LivenessTimeout) }

// TransferLeader repeats the request while the leader refuses it.
func (s *Script) TransferLeader(partitionID, nodeID uint64) {
	s.WaitUntil(fmt.Sprintf("node %d leads partition %d", nodeID, partitionID), func() error {
		_, err := s.Admin.TransferLeader(s.NewContext(), partitionID, nodeID)
		return err
	})
}

func (s *Script) LocatePartition(partitionID uint64) *api.Route {
	route, err := s.Admin.LocatePartition(s.NewContext(), partitionID)
	s.RequireSuccess("locate a partition", err)
	return route
}

func (s *Script) PutValue(key []byte, value string) {
	s.RequireSuccess("put "+string(key), s.Store.Put(s.NewContext(), key, []byte(value)))
}

type KeyReader interface {
	Get(ctx context.Context, key []byte) (value []byte, found bool, err error)
}

// RequireValue reads key. An expected value of "" stands for an absent key.
func (s *Script) RequireValue(reader KeyReader, key []byte, expected string) {
	actual, _, err := reader.Get(s.NewContext(), key)
	s.RequireSuccess("get "+string(key), err)
	s.Require(string(actual) == expected, "key %q has value %q, expected %q", key, actual, expected)
}

func (s *Script) RequireStatus(id client.TransactionID, expected client.Status) {
	actual, err := s.Store.GetStatus(s.NewContext(), id)
	s.RequireSuccess("get a status", err)
	s.Require(actual == expected, "transaction %s has status %s, expected %s", id, actual, expected)
}

func (s *Script) RequireMaxDuration(action string, limit time.Duration, run func()) {
	start := s.Now
	run()
	s.Require(s.Now-start <= limit, "%s took %v, expected at most %v", action, s.Now-start, limit)
}

// CrashAtStep crashes a node inside the next turn that takes the step and whose
// route includes the node. The result is done after the crash.
func (s *Script) CrashAtStep(observed Step, nodeID uint64, kind CrashKind) *Future {
	crash := &Future{}
	s.AddTrigger(observed, func(route Link) bool {
		if crash.IsDone = route.InvolvesEndpoint(nodeID); crash.IsDone {
			s.GetMachine(nodeID).CrashProcess(kind)
		}
		return crash.IsDone
	})
	return crash
}
