package admission

import (
	"errors"
	"testing"
	"time"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/client"
	"github.com/handoffdb/handoffdb/internal/harness/sim"
)

// Expected to fail: a payment must not wait for the round trip of a slow client, as it does not in
// TestSlowClientWithOneTransactionOnNodeYields.
func TestKnownIssueUndetectedSlowClientHoldsKey(t *testing.T) {
	t.Parallel()
	const roundTrip = 1200 * time.Millisecond
	startSlowPayments := map[string]func(*sim.Script, *remoteStream){
		"a Go client with one call": func(s *sim.Script, slow *remoteStream) {
			setRoundTrip(s, slow.host.ID, roundTrip)
			slow.startRemotePayment()
		},
		"delayed responses": func(s *sim.Script, slow *remoteStream) {
			s.Network.GetDelay = func(link sim.Link) time.Duration {
				if link.To == slow.host.ID {
					return roundTrip
				}
				return 0
			}
			// These payments would reveal a slow link in both directions.
			for range 8 {
				slow.startRemotePayment()
				slow.requireCommits(0)
			}
			s.SleepFor(100 * time.Millisecond)
			slow.startRemotePayment()
		},
		// The gateway is near the leader, and only its caller is distant.
		"a gateway's caller": func(s *sim.Script, slow *remoteStream) {
			slow.tasks = append(slow.tasks, s.Control.StartTask(func() error {
				_, token, err := s.Store.ExecuteDetached(s.NewContext(), s.BeginAtFirstKey(), sim.NewPutStatement([]byte("b0"), "0"))
				s.RequireSuccess("lock the payee", err)
				s.SleepFor(roundTrip)
				return s.Store.CommitDetached(s.NewContext(), token)
			}))
		},
	}
	for name, startSlowPayment := range startSlowPayments {
		t.Run(name, func(t *testing.T) {
			sim.RunScriptSeeds(t, sim.NewScriptConfig(), 1, func(s *sim.Script) {
				healthy, slow := newRemoteStream(s, 1), newRemoteStream(s, 1)
				slow.startRemotePayment()
				slow.requireCommits(0)
				s.SleepFor(time.Second)
				startSlowPayment(s, slow)
				for s.CountContexts() == 0 {
					s.SleepFor(10 * time.Millisecond)
				}
				// A detached statement takes its locks after a replication round.
				s.SleepFor(50 * time.Millisecond)
				healthy.startRemotePayment()
				latency, _ := healthy.requireCommits(0)
				s.ExpectKnownIssue(latency > roundTrip*3/4, latency)
				slow.requireCommits(0)
			})
		})
	}
}

// Expected to fail: a later payment must not wound the holder. A client corrects its clock only after its first
// transaction, as in TestConflictsAreFairBetweenClientsWithWrongClocks, and one of format version 4 never does.
func TestKnownIssueUncorrectedClockDecidesConflict(t *testing.T) {
	t.Parallel()
	for _, offset := range []time.Duration{0, -time.Minute} {
		sim.RunScriptSeeds(t, sim.NewScriptConfig(), 1, func(s *sim.Script) {
			later := newRemoteStream(s, 1)
			later.host.ClockOffset = offset
			holder := s.BeginWithLocks([]byte("b0"))
			s.SleepFor(50 * time.Millisecond)
			later.startRemotePayment()
			s.SleepFor(100 * time.Millisecond)
			if err := holder.Commit(s.NewContext()); offset == 0 {
				s.RequireSuccess("commit the holder", err)
			} else {
				s.ExpectKnownIssue(errors.Is(err, client.ErrConflict), err)
			}
			later.requireCommits(0)
		})
	}
}

// Expected to fail: a client that cannot reach one leader must give up its other locks after about 2 s, as in
// TestClientCutFromOneLeaderDelaysNoOtherClient. Here its pings arrive, as on the second connection through a proxy.
func TestKnownIssueClientWithHalfOpenConnectionKeepsOtherLocks(t *testing.T) {
	t.Parallel()
	const cutDuration = 7 * time.Second
	sim.RunScriptSeeds(t, sim.NewScriptConfig(), 1, func(s *sim.Script) {
		healthy, cutOff := newRemoteStream(s, 1), newRemoteStream(s, 1)
		cutOff.startRemotePayment()
		cutOff.requireCommits(0)
		cut := s.Network.AddFilter(true, func(p *sim.Packet) bool {
			request, _ := p.Message.(*api.Request)
			return p.From == cutOff.host.ID && p.To == separatedNodeID && request.GetPartitionId() != 0
		})
		s.Schedule(cutDuration, func() { s.Network.RemoveFilter(cut) })
		cutOff.startRemotePayment()
		s.SleepFor(100 * time.Millisecond)
		healthy.startRemotePayment()
		latency, _ := healthy.requireCommits(0)
		s.ExpectKnownIssue(latency > cutDuration-time.Second, latency)
		cutOff.requireCommits(0)
	})
}
