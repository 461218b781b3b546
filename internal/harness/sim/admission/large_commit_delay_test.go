package admission

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/handoffdb/handoffdb/client"
	"github.com/handoffdb/handoffdb/internal/harness/sim"
)

// measureSlowestPayment pays on partitions 1 and 2 until all tasks have succeeded, and for a second more.
func measureSlowestPayment(s *sim.Script, tasks ...*sim.Future) (maxLatency time.Duration) {
	payer := s.Control.ConnectClient(s.GetClientConfig())
	pay := func() {
		startTime := s.Now
		s.RequireSuccess("pay", payer.Apply(s.NewContext(), client.Add(sim.FirstKey, -1), client.Add(sim.SecondKey, 1)))
		maxLatency = max(maxLatency, s.Now-startTime)
	}
	for _, task := range tasks {
		for !task.IsDone {
			pay()
		}
	}
	s.WaitForAll("the load", tasks)
	for endTime := s.Now + time.Second; s.Now < endTime; {
		pay()
	}
	return maxLatency
}

func startAdds(s *sim.Script, prefix string, count int) *sim.Future {
	var adds []client.Operation
	for index := range count {
		adds = append(adds, client.Add(fmt.Appendf(nil, "%s/%d", prefix, index), 1))
	}
	return s.Control.StartTask(func() error { return s.Store.Apply(s.NewContext(), adds...) })
}

// Expected to fail: a commit of 70,000 writes must be applied in steps, like any other work.
func TestKnownIssueLargeCommitIsAppliedInOneCallback(t *testing.T) {
	t.Parallel()
	config := sim.NewScriptConfig()
	config.CPUSlowdown = 1
	sim.SearchSeedsForKnownIssue(t, 1, func(seed uint64) (isShown bool, actual any) {
		failure := sim.RunScriptSeed(seed, sim.GetTraceWriter(), config, func(s *sim.Script) { measureSlowestPayment(s, startAdds(s, "b", 70_000)) }).Failure
		message, _, _ := strings.Cut(fmt.Sprint(failure), "\n")
		return strings.Contains(message, "of CPU time, expected at most"), message
	})
}

// expectDelayedPayments requires that a payment exceeds maxLatency beside the tasks of startLoad, and none without them.
func expectDelayedPayments(t *testing.T, config sim.ClusterConfig, startLoad func(s *sim.Script) []*sim.Future) {
	const maxLatency = 100 * time.Millisecond
	sim.SearchKnownIssue(t, sim.ScriptSeedCount, config, func(s *sim.Script) (isShown bool, actual any) {
		s.SleepFor(3 * time.Second)
		control := measureSlowestPayment(s)
		s.Require(control <= maxLatency/4, "a payment took %v without the load, expected at most %v", control, maxLatency/4)
		latency := measureSlowestPayment(s, startLoad(s)...)
		return latency > maxLatency, latency
	})
}

// Expected to fail: payments must not wait for many large commits in a row.
func TestKnownIssueConcurrentLargeCommitsDelayPayments(t *testing.T) {
	t.Parallel()
	// Each commit stands for one of 70,000 writes.
	const scale, commitCount = 20, 20
	config := sim.NewScriptConfig()
	config.CPUSlowdown = scale
	config.Settings.WriteBufferBytes /= scale
	expectDelayedPayments(t, config, func(s *sim.Script) (commits []*sim.Future) {
		for index := range commitCount {
			commits = append(commits, startAdds(s, fmt.Sprint("b", index), 70_000/scale))
		}
		return commits
	})
}

// Expected to fail: commits on many partitions that wait for one lock must not delay other payments.
func TestKnownIssueWaitingWideCommitsDelayPayments(t *testing.T) {
	t.Parallel()
	// Each commit stands for one on 1,024 partitions.
	const scale, commitCount, lockDuration = 4, 8, 6 * time.Second
	config := sim.NewScriptConfig()
	config.CPUSlowdown = scale
	var adds []client.Operation
	for index := range 1024 / scale {
		config.SplitKeys = append(config.SplitKeys, fmt.Sprintf("y%04d", index))
		adds = append(adds, client.Add(fmt.Appendf(nil, "y%04d/salary", index), 1))
	}
	expectDelayedPayments(t, config, func(s *sim.Script) (commits []*sim.Future) {
		holder := s.LockKeys([]byte("y0100/salary"))
		s.Schedule(lockDuration, holder.Rollback)
		for range commitCount {
			commits = append(commits, s.Control.StartTask(func() error { return s.Store.Apply(s.NewContext(), adds...) }))
		}
		return commits
	})
}
