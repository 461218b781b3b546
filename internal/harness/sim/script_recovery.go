package sim

import (
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/client"
	"github.com/handoffdb/handoffdb/internal/admin/unsaferecovery"
)

// GetReportedStates returns nil if plan does not list id.
func GetReportedStates(plan *unsaferecovery.Plan, id client.TransactionID) map[uint64]string {
	transactions := plan.ListTransactions()
	if index := slices.IndexFunc(transactions, func(t *unsaferecovery.IncompleteTransaction) bool { return t.ID == id }); index >= 0 {
		return transactions[index].States
	}
	return nil
}

func (s *Script) AcceptReportedLoss() {
	s.RequireLossReported(FirstKey)
	s.Require(s.RecoverPartitions().HasLoss(), "the plan has no loss, expected one")
}

// StartRecovery runs "partition recover --accept-loss" in the background, and interrupts it after timeout.
func (c *Cluster) StartRecovery(timeout time.Duration, lostNodeIDs ...uint64) *Future {
	operator, ctx := c.Control.ConnectAdmin(), c.Control.NewTimeoutContext(timeout)
	return c.Control.StartTask(func() error {
		plan, err := unsaferecovery.NewRunner(operator).PlanRecovery(ctx, lostNodeIDs)
		if err == nil {
			err = unsaferecovery.NewRunner(operator).RecoverPartitions(ctx, plan)
		}
		c.writeTrace("a recovery returns %v", err)
		return err
	})
}

// BlockUnsafeRecoveries holds back the requests that resume a selected partition. Unless
// isDelayed, they are lost.
func (s *Script) BlockUnsafeRecoveries(isDelayed bool, isSelected func(*api.Descriptor) bool) *Filter {
	return s.Network.AddFilter(isDelayed, func(p *Packet) bool {
		request, _ := p.Message.(*api.Request)
		return request.GetResumePartition() != nil && isSelected(request.GetResumePartition().Partition)
	})
}

func (s *Script) RecoverFromNode1() *unsaferecovery.Plan {
	s.WipeDisks(2, 3)
	s.GetMachine(1).StartProcess()
	s.RequireLossReported(FirstKey)
	return s.RecoverPartitions()
}

func (s *Script) RequireReportedStates(plan *unsaferecovery.Plan, id client.TransactionID, expected map[uint64]string) {
	actual := GetReportedStates(plan, id)
	s.Require(maps.Equal(actual, expected), "the report has the states %v for %s, expected %v", actual, id, expected)
}

func (s *Script) RequireLossReported(key []byte) {
	s.SleepFor(SettleDuration)
	store := s.Control.ConnectClient(s.GetClientConfig())
	value, _, err := store.Get(s.Control.NewTimeoutContext(3*time.Second), key)
	s.Require(err != nil && strings.Contains(err.Error(), LossReason), "get %q returned %q, %v, expected an error that says %q", key, value, err, LossReason)
}

// RunDisjointScript runs body on a cluster with a partition on nodes 1 to 3, and one on nodes 4 to 6.
func RunDisjointScript(t *testing.T, body func(s *Script)) {
	t.Helper()
	RunConfiguredDisjointScript(t, NewScriptConfig(), body)
}

// RunConfiguredDisjointScript is RunDisjointScript with config, except for its NodeCount.
func RunConfiguredDisjointScript(t *testing.T, config ClusterConfig, body func(s *Script)) {
	t.Helper()
	config.NodeCount = 6
	for seed := *FirstSeed; seed < *FirstSeed+min(*SeedCount, ScriptSeedCount); seed++ {
		actual := RunScenario(seed, GetTraceWriter(), func(c *Cluster) {
			c.StartNodes(config)
			s := &Script{c, c.Control.ConnectClient(c.GetClientConfig()), c.Control.ConnectAdmin()}
			first, second := s.LocatePartition(1).Partition.Voters, s.LocatePartition(2).Partition.Voters
			s.Require(slices.Equal(slices.Concat(first, second), []uint64{1, 2, 3, 4, 5, 6}), "the voters are %v and %v, expected 1 to 3 and 4 to 6", first, second)
			body(s)
			c.WaitUntilConverged()
		})
		if actual.Failure != nil {
			t.Fatalf("seed %d failed %v", seed, actual.Failure)
		}
	}
}

// LossReason is part of every explanation of a partition that has lost too many disks.
const LossReason = "have lost their data"

// SettleDuration outlasts delayed messages, a report of lost voters, and the dead timeout.
const SettleDuration = 7 * time.Second

// RecoverPartitions does what "partition recover --accept-loss" does.
func (c *Cluster) RecoverPartitions(lostNodeIDs ...uint64) *unsaferecovery.Plan {
	operator, ctx := c.Control.ConnectAdmin(), c.Control.NewTimeoutContext(LivenessTimeout)
	plan, err := unsaferecovery.NewRunner(operator).PlanRecovery(ctx, lostNodeIDs)
	c.RequireSuccess("plan the recovery", err)
	c.RequireSuccess("prepare the report", unsaferecovery.NewRunner(operator).PrepareReport(ctx, plan))
	for _, p := range plan.Partitions {
		c.writeTrace("the recovery plan has %s, source %d and lost voters %v", FormatMessage(p.Partition.ProtoReflect()), p.SourceID, p.LostVoters)
		switch {
		case p.IsEmpty:
			c.Counters["partitions_resumed_empty"]++
		case p.HasLoss():
			c.Counters["partitions_resumed_with_loss"]++
		case p.SourceID != 0:
			c.Counters["partitions_resumed_without_loss"]++
		default:
			c.Counters["partitions_with_abandoned_voter"]++
		}
	}
	c.RequireSuccess("recover the partitions", unsaferecovery.NewRunner(operator).RecoverPartitions(ctx, plan))
	return plan
}
