package membership

import (
	"strings"
	"testing"
	"time"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/admin/unsaferecovery"
	"github.com/handoffdb/handoffdb/internal/harness/sim"
)

// demotionWaitDuration exceeds the absence after which a voter becomes a learner.
const demotionWaitDuration = 15 * time.Second

// Expected to fail: nodes 1 and 2 run, so the partition must serve.
func TestKnownIssueVoterFailureBeforePromotionStopsPartition(t *testing.T) {
	t.Parallel()
	sim.RunScriptSeeds(t, sim.NewScriptConfig(), 1, func(s *sim.Script) {
		s.GetMachine(2).CrashProcess(sim.CrashKill)
		s.SleepFor(demotionWaitDuration)
		s.GetMachine(2).StartProcess()
		s.GetMachine(3).CrashProcess(sim.CrashKill)
		err := s.Store.Put(s.NewContext(), sim.FirstKey, nil)
		s.ExpectKnownIssue(err != nil && strings.Contains(err.Error(), "no majority without nodes [3]"), err)
		s.GetMachine(3).StartProcess()
	})
}

// Nodes 1 and 6 share no user partition.
func TestSuggestedRecoveryIsAcceptedDuringSecondOutage(t *testing.T) {
	t.Parallel()
	sim.RunDisjointScript(t, func(s *sim.Script) {
		for _, m := range s.Machines {
			m.CrashProcess(sim.CrashKill)
		}
		for _, nodeID := range []uint64{2, 3, 4, 5} {
			s.GetMachine(nodeID).StartProcess()
		}
		s.SleepFor(demotionWaitDuration)
		overview, err := s.Admin.GetOverview(s.NewContext(), &api.GetNodeStatus{})
		s.RequireSuccess("get the overview", err)
		for _, detail := range []string{overview.Nodes[1].Detail, overview.Partitions[0].Detail, overview.Partitions[1].Detail} {
			s.Require(strings.Contains(detail, `--lost-nodes 1,6"`) && !strings.Contains(detail, `--lost-nodes 1"`), "the detail is %q, expected it to name nodes 1 and 6", detail)
		}
		_, err = unsaferecovery.NewRunner(s.Admin).PlanRecovery(s.NewContext(), []uint64{1, 6})
		s.RequireSuccess("plan the suggested recovery", err)
		s.GetMachine(1).StartProcess()
		s.GetMachine(6).StartProcess()
	})
}
