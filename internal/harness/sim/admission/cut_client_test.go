package admission

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/client"
	"github.com/handoffdb/handoffdb/internal/harness/sim"
)

// separatedNodeID leads only partition 2 after separateLeaders.
const separatedNodeID = 2

func separateLeaders(s *sim.Script) {
	s.TransferLeader(1, 1)
	s.TransferLeader(2, separatedNodeID)
}

// cutClientLink blocks the packets between host and separatedNodeID until the filter is removed, as TCP does.
func cutClientLink(s *sim.Script, host *sim.Host) *sim.Filter {
	return s.Network.AddFilter(true, func(p *sim.Packet) bool { return p.InvolvesEndpoint(host.ID) && p.InvolvesEndpoint(separatedNodeID) })
}

func TestClientCutFromOneLeaderDelaysNoOtherClient(t *testing.T) {
	t.Parallel()
	const keyCount, cutDuration, detectionTime = 3, 7 * time.Second, 3 * time.Second
	for _, style := range []string{"one statement", "two statements", "one commit"} {
		t.Run(style, func(t *testing.T) {
			sim.RunScript(t, sim.NewScriptConfig(), func(s *sim.Script) {
				separateLeaders(s)
				healthy, cutOff := newRemoteStream(s, keyCount), newRemoteStream(s, keyCount)
				healthy.startArrivals(40, cutDuration)
				var cut *sim.Filter
				var payments []*sim.Future
				cutTime := s.Now + time.Second
				for index := 0; s.Now < cutTime+cutDuration; index++ {
					if cut == nil && s.Now >= cutTime {
						cut = cutClientLink(s, cutOff.host)
					}
					ctx, keys := cutOff.host.NewTimeoutContext(time.Minute), [][]byte{fmt.Appendf(nil, "b%d", index%keyCount), fmt.Appendf(nil, "y%d", index)}
					payments = append(payments, cutOff.host.StartTask(func() error {
						return cutOff.store.Run(ctx, func(txn *client.Txn) error {
							switch style {
							case "one commit":
								return txn.Commit(ctx, client.Add(keys[0], 1), client.Add(keys[1], 1))
							case "two statements":
								if _, err := txn.GetManyForUpdate(ctx, keys[0]); err != nil {
									return err
								}
							}
							return cutOff.incrementValues(ctx, txn, keys)
						})
					}))
					s.SleepFor(50 * time.Millisecond)
				}
				s.Network.RemoveFilter(cut)
				s.RequireMaxDuration("the payments of the reconnected client", 2*time.Second, func() { s.WaitForAll("the payments", payments) })
				maxLatency, earlierEndTime := healthy.requireCommits(cutTime + detectionTime)
				s.Require(maxLatency < time.Second && earlierEndTime < cutTime+detectionTime+time.Second,
					"the other client's payments from %v after the cut took up to %v, and the earlier ones ended %v after it, expected less than 1s for each",
					detectionTime, maxLatency, earlierEndTime-cutTime)
			})
		})
	}
}

func TestCutAbortsOnlyExpiringTransactionWithLocksOnOtherNodes(t *testing.T) {
	t.Parallel()
	sim.RunScript(t, sim.NewScriptConfig(), func(s *sim.Script) {
		separateLeaders(s)
		remote := newRemoteStream(s, 1)
		lockKeys := func(firstKey string, options ...client.TxnOption) *sim.Future {
			return remote.host.StartTask(func() error {
				ctx, txn := remote.host.NewTimeoutContext(time.Minute), remote.store.Begin(options...)
				return remote.incrementValues(ctx, txn, [][]byte{[]byte(firstKey), []byte("y" + firstKey)})
			})
		}
		s.RequireSuccess("learn the leaders", s.WaitForTask("the first payment", lockKeys("a")))
		cut := cutClientLink(s, remote.host)
		blocking, survivors := lockKeys("b"), []*sim.Future{lockKeys("c", client.WithoutIdleExpiry()), lockKeys("x")}
		s.SleepFor(2 * time.Second)
		s.Require(blocking.IsDone, "the transaction with a lock on another node is open 2s after the cut")
		err := s.WaitForTask("the blocking transaction", blocking)
		s.Require(client.IsRetryable(err) && errors.Is(err, client.ErrTimeout), "the transaction ended with %v, expected a retryable ErrTimeout", err)
		s.SleepFor(3 * time.Second)
		s.Network.RemoveFilter(cut)
		s.WaitForAll("the other transactions", survivors)
	})
}

func TestShortCutDoesNotDelayDetectionOfNextOne(t *testing.T) {
	t.Parallel()
	sim.RunScript(t, sim.NewScriptConfig(), func(s *sim.Script) {
		separateLeaders(s)
		remote := newRemoteStream(s, 1)
		payDuringCut := func(duration time.Duration) (hasEnded bool) {
			cut := cutClientLink(s, remote.host)
			payment := remote.host.StartTask(func() error {
				return remote.incrementValues(remote.host.NewTimeoutContext(time.Minute), remote.store.Begin(), [][]byte{[]byte("a"), []byte("y")})
			})
			s.SleepFor(duration)
			defer s.Network.RemoveFilter(cut)
			return payment.IsDone
		}
		remote.startRemotePayment()
		remote.requireCommits(0)
		s.Require(!payDuringCut(1500*time.Millisecond), "the transaction has ended during a cut of 1.5s")
		s.SleepFor(time.Second)
		s.Require(payDuringCut(2*time.Second), "the transaction is open 2s after the second cut")
	})
}

func TestOverloadedLeaderIsNotCutOff(t *testing.T) {
	t.Parallel()
	sim.RunScript(t, sim.NewScriptConfig(), func(s *sim.Script) {
		separateLeaders(s)
		remote := newRemoteStream(s, 1)
		remote.startRemotePayment()
		remote.requireCommits(0)
		// The node reads none of this client's requests, but its kernel acknowledges them.
		pause := s.Network.AddFilter(true, func(p *sim.Packet) bool {
			return p.From == remote.host.ID && p.To == separatedNodeID && p.Message != nil
		})
		payment := remote.host.StartTask(func() error {
			return remote.incrementValues(remote.host.NewTimeoutContext(time.Minute), remote.store.Begin(), [][]byte{[]byte("a"), []byte("y")})
		})
		s.SleepFor(5 * time.Second)
		s.Network.RemoveFilter(pause)
		s.RequireSuccess("commit after the overload", s.WaitForTask("the payment", payment))
	})
}

func TestCommitThatYieldsToCutReportsTimeout(t *testing.T) {
	t.Parallel()
	sim.RunScript(t, sim.NewScriptConfig(), func(s *sim.Script) {
		separateLeaders(s)
		remote := newRemoteStream(s, 1)
		remote.startRemotePayment()
		remote.requireCommits(0)
		holder, cut, txn := s.LockKeys([]byte("a")), cutClientLink(s, remote.host), remote.store.Begin()
		err := s.WaitForTask("the commit", remote.host.StartTask(func() error {
			return txn.Commit(remote.host.NewTimeoutContext(time.Minute), client.Add([]byte("a"), 1), client.Add([]byte("y"), 1))
		}))
		s.Require(client.IsRetryable(err) && errors.Is(err, client.ErrTimeout), "the commit returned %v, expected a retryable ErrTimeout", err)
		holder.Rollback()
		s.Network.RemoveFilter(cut)
		s.RequireStatus(txn.ID(), client.StatusAborted)
		s.RequireValue(s.Store, []byte("y"), "")
	})
}

func TestDistantLeaderOfNearbyFollowersServesClient(t *testing.T) {
	t.Parallel()
	const roundTrip = 2500 * time.Millisecond
	sim.RunScript(t, sim.NewScriptConfig(), func(s *sim.Script) {
		separateLeaders(s)
		remote := newRemoteStream(s, 1)
		s.Network.GetDelay = func(link sim.Link) time.Duration {
			if link.InvolvesEndpoint(remote.host.ID) && link.InvolvesEndpoint(separatedNodeID) {
				return roundTrip / 2
			}
			return 0
		}
		for index := range 3 {
			remote.startRemotePayment()
			remote.requireCommits(0)
			attemptCount := remote.payments[index].attemptCount
			s.Require(index == 0 || attemptCount == 1, "payment %d took %d attempts, expected 1 once the round trip is known", index, attemptCount)
		}
	})
}

func TestLeaderThatAnswersCallsButNoPingsIsNotCutOff(t *testing.T) {
	t.Parallel()
	sim.RunScript(t, sim.NewScriptConfig(), func(s *sim.Script) {
		separateLeaders(s)
		remote, holder := newRemoteStream(s, 1), s.LockKeys([]byte("y"))
		// In a client that is short of processor time, any one response can be seconds late.
		s.Network.AddFilter(false, func(p *sim.Packet) bool {
			request, _ := p.Message.(*api.Request)
			return p.From == remote.host.ID && p.To == separatedNodeID && request.GetGetRoutes() != nil
		})
		remote.startArrivals(20, 4*time.Second)
		waiter := remote.host.StartTask(func() error {
			return remote.incrementValues(remote.host.NewTimeoutContext(time.Minute), remote.store.Begin(), [][]byte{[]byte("a"), []byte("y")})
		})
		s.SleepFor(4 * time.Second)
		holder.Rollback()
		s.RequireSuccess("commit after the lock wait", s.WaitForTask("the waiting transaction", waiter))
		remote.requireCommits(0)
	})
}
