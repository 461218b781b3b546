package membership

import (
	"errors"
	"testing"
	"time"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/client"
	"github.com/handoffdb/handoffdb/internal/harness/sim"
)

// runAfterManyRefusals repeats body on exhausted disks that have refused thousands of detached
// commits, and requires that each repetition ends within maxDuration.
func runAfterManyRefusals(t *testing.T, maxDuration time.Duration, body func(s *sim.Script)) {
	const refusalCount, repetitionCount = 4200, 10
	sim.RunScriptSeeds(t, sim.NewScriptConfig(), 1, func(s *sim.Script) {
		s.PutValue(sim.SecondKey, "2")
		s.SetDisksFull(true, false, 1, 2, 3)
		waitUntilWritesAreRefused(s)
		for index := range refusalCount {
			err := s.Store.CommitDetached(s.NewContext(), s.BeginAtFirstKey(), client.Add(sim.FirstKey, 1))
			s.Require(errors.Is(err, client.ErrDiskFull), "commit %d returned %v, expected ErrDiskFull", index, err)
		}
		for range repetitionCount {
			s.RequireMaxDuration("the calls after the refusals", maxDuration, func() { body(s) })
		}
	})
}

func TestRollbackOnExhaustedHomeReleasesOtherPartitions(t *testing.T) {
	t.Parallel()
	runAfterManyRefusals(t, 200*time.Millisecond, func(s *sim.Script) {
		firstToken := s.BeginAtFirstKey()
		reads := []*api.KeyRead{{Key: sim.FirstKey, ForUpdate: true}, {Key: sim.SecondKey, ForUpdate: true}}
		_, token, err := s.Store.ExecuteDetached(s.NewContext(), firstToken, &api.Statement{Keys: reads})
		s.RequireSuccess("read for update", err)
		status, err := s.Store.RollbackDetached(s.NewContext(), token)
		s.Require(status == client.StatusAborted, "the rollback returned %q and %v, expected %q", status, err, client.StatusAborted)
		s.RequireSuccess("delete on the other partition", s.Store.Delete(s.NewContext(), sim.SecondKey))
	})
}

func TestCommitRefusedByExhaustedHomeLeavesNothingPrepared(t *testing.T) {
	t.Parallel()
	runAfterManyRefusals(t, 200*time.Millisecond, func(s *sim.Script) {
		// The other partition prepares, since it admits deletes.
		err := s.Store.CommitDetached(s.NewContext(), s.BeginAtFirstKey(), client.Add(sim.FirstKey, 1), client.Delete(sim.SecondKey))
		requireDiskFull(s, "a commit without statements", err)
		s.RequireValue(s.Store, sim.SecondKey, "2")
	})
}

func TestResentCommitsOnExhaustedDisksReturnDiskFull(t *testing.T) {
	t.Parallel()
	const commitCount = 8
	// The client resends a lost commit after 1 s.
	runAfterManyRefusals(t, 2*time.Second, func(s *sim.Script) {
		// A client resends 8 requests per node at once, and one node may lead both partitions.
		stores := []*client.Client{s.Store, s.Control.ConnectClient(s.GetClientConfig())}
		loss := s.Network.AddFilter(false, func(p *sim.Packet) bool {
			request, _ := p.Message.(*api.Request)
			return request.GetCommit() != nil
		})
		var payments []*sim.Future
		for index := range commitCount {
			payments = append(payments, s.StartPayment(stores[index%len(stores)], index, sim.LivenessTimeout))
		}
		s.SleepFor(100 * time.Millisecond)
		s.Network.RemoveFilter(loss)
		for _, payment := range payments {
			requireDiskFull(s, "a resent commit", s.WaitForTask("a resent commit", payment))
		}
	})
}

func TestDetachedDeleteCommitsOnExhaustedDisks(t *testing.T) {
	t.Parallel()
	runAfterManyRefusals(t, 200*time.Millisecond, func(s *sim.Script) {
		deletion := &api.Statement{
			Keys:      []*api.KeyRead{{Key: sim.FirstKey}},
			Mutations: []*api.Mutation{{Kind: api.MutationKind_MUTATION_KIND_DELETE, Key: sim.SecondKey}},
		}
		_, token, err := s.Store.ExecuteDetached(s.NewContext(), s.BeginAtFirstKey(), deletion)
		s.RequireSuccess("delete in a first statement", err)
		s.RequireSuccess("commit the delete", s.Store.CommitDetached(s.NewContext(), token))
		s.RequireValue(s.Store, sim.SecondKey, "")
	})
}
