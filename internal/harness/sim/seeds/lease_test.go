package seeds

import (
	"io"
	"strings"
	"testing"
	"time"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/client"
	"github.com/handoffdb/handoffdb/internal/harness/sim"
)

// maxBlockingDuration is the documented time for which a silent client blocks a waiter.
const maxBlockingDuration = 2 * time.Second

var plantedSilentClientBugs = []plantedBug{
	{"a handoff that renews the lease", "txn/chunk_writer.go", []replacement{{"e.clients.getSilence(c).Milliseconds()", "0"}}},
	{"a seal without the silence of prepared transactions", "txn/handoff.go", []replacement{{"m.preparedSilences[c.ID]", "0"}}},
	{"a renewal that names every transaction", "txn/lease/table.go", []replacement{{"boundCount%2 == 1", "boundCount >= 0"}}},
	{"a silence that forces no outcome", "txn/transaction_view.go", []replacement{{"v.manager.clients.hasLostLease(record.Owner.(*transaction))", "false"}}},
	{"aborting a silent prepared holder", "txn/wound.go", []replacement{{
		"w.resolver.ResolvePrepared(&blocker.record, w.clients.hasLostLease(blocker))",
		"if w.clients.hasLostLease(blocker) { blocker.spilledBytes++; w.abort(blocker, api.AbortCause_ABORT_CAUSE_TIMEOUT) }",
	}}},
}

var plantedSlowClientBugs = []plantedBug{
	{"a handoff without the session", "txn/exporter.go", []replacement{{"SessionId: c.leaseKey.SessionID", "SessionId: 0"}}},
	{"a prepare record without the session", "txn/commit.go", []replacement{{"m.cluster.IsActive(format.SessionLeases)", "!m.cluster.IsActive(format.SessionLeases)"}}},
	{"a renewal without changed routes", "node/lease.go", []replacement{{"len(changed.Routes) == 0", "true"}}},
	{"a silent holder without idle expiry", "txn/client_monitor.go", []replacement{{"c.expiresWhenIdle && m.hasLostLease(c)", "m.getSilence(c) >= api.LeaseTimeout"}}},
	{"polling despite a subscription", "txn/resolver/subscription.go", []replacement{{"response.IsSubscribed = true", ""}}},
	{"a subscription without a notice", "txn/resolver/subscription.go", []replacement{{"r.lastRound.needsSuccessor = true\n\tif _,", "if _,"}}},
}

// leaseRun has a holder on its own host, whose transaction writes sim.FirstKey and sim.SecondKey.
type leaseRun struct {
	*sim.Script
	host   *sim.Host
	holder *client.Client
	// waitEndTime is when the latest waiter got its lock.
	waitEndTime time.Duration
}

func startLeaseRun(c *sim.Cluster) *leaseRun {
	r := &leaseRun{Script: startScript(c, sim.NewScriptConfig()), host: c.AddHost()}
	r.runOnHost("connect", func() error {
		r.holder = r.host.ConnectClient(c.GetClientConfig())
		return nil
	})
	return r
}

func (r *leaseRun) runOnHost(name string, body func() error) {
	r.RequireSuccess(name, r.WaitForTask(name, r.host.StartTask(body)))
}

// requireWaitersEnd requires that all of waiters end within maxDuration of startTime.
func (r *leaseRun) requireWaitersEnd(waiters []*sim.Future, startTime, maxDuration time.Duration) {
	r.WaitForAll("a waiter", waiters)
	r.Require(r.waitEndTime-startTime <= maxDuration, "a waiter was blocked for %v, expected at most %v", r.waitEndTime-startTime, maxDuration)
}

// startSwitches moves the leaders of both partitions among the nodes 1 to 3 until stop is called.
func (r *leaseRun) startSwitches() (stop func()) {
	isStopped := false
	switches := r.Control.StartTask(func() error {
		for ; !isStopped; r.SleepFor(r.DrawDuration(100*time.Millisecond, 600*time.Millisecond)) {
			r.StartTransfer(uint64(r.DrawInt(1, 2)), uint64(r.DrawInt(1, 3)))
		}
		return nil
	})
	return func() {
		isStopped = true
		r.RequireSuccess("switch leaders", r.WaitForTask("the switches", switches))
	}
}

// filterRequests blocks the selected requests of the holder.
func (r *leaseRun) filterRequests(retransmits bool, isSelected func(*api.Request) bool) *sim.Filter {
	return r.Network.AddFilter(retransmits, func(p *sim.Packet) bool {
		request, isRequest := p.Message.(*api.Request)
		return isRequest && p.From == r.host.ID && isSelected(request)
	})
}

func (r *leaseRun) lockKeys(txn *client.Txn, keys ...[]byte) {
	r.runOnHost("lock the keys", func() error {
		_, err := txn.GetManyForUpdate(r.host.NewTimeoutContext(time.Minute), keys...)
		return err
	})
}

func (r *leaseRun) startCommit(txn *client.Txn) *sim.Future {
	return r.host.StartTask(func() error {
		return txn.Commit(r.host.NewTimeoutContext(time.Minute), client.Put(sim.FirstKey, []byte("paid")), client.Put(sim.SecondKey, []byte("paid")))
	})
}

// startWaiter locks key in a younger transaction, which therefore wounds no holder.
func (r *leaseRun) startWaiter(key []byte) *sim.Future {
	r.SleepFor(time.Millisecond)
	return r.Control.StartTask(func() error {
		ctx := r.NewContext()
		return r.Store.Run(ctx, func(txn *client.Txn) error {
			_, _, err := txn.GetForUpdate(ctx, key)
			r.waitEndTime = r.Now
			return err
		}, client.WithTimeout(time.Minute))
	})
}

// runSilentClientSeed cuts a client off, or lets it forget a transaction, before or during its commit.
func runSilentClientSeed(seed uint64, trace io.Writer) sim.Result {
	return sim.RunScenario(seed, trace, func(c *sim.Cluster) {
		r := startLeaseRun(c)
		txn, isCommitting := r.holder.Begin(client.WithTimeout(time.Minute)), c.DrawBool(0.7)
		if !isCommitting || c.DrawBool(0.5) {
			r.lockKeys(txn, sim.FirstKey, sim.SecondKey)
		}
		stopSwitches := func() {}
		if c.DrawBool(0.6) {
			stopSwitches = r.startSwitches()
		}
		// With 0, both participants prepare.
		unreachedID := uint64(c.DrawInt(0, 2))
		r.filterRequests(false, func(request *api.Request) bool {
			return request.GetFinish() != nil || request.GetRelease() != nil || request.GetCommit() != nil && request.PartitionId == unreachedID
		})
		commit := &sim.Future{}
		if isCommitting {
			commit = r.startCommit(txn)
		}
		// No participant may end a prepared transaction by itself meanwhile.
		hasOutage := c.DrawBool(0.2)
		if hasOutage {
			outage := c.WithholdOutcomes(2)
			c.Schedule(3*time.Second, func() { c.Network.RemoveFilter(outage) })
		}
		c.SleepFor(c.DrawDuration(0, sim.DrawElement(c.Scheduler, 10*time.Millisecond, 4*time.Second)))
		if !isCommitting && c.DrawBool(0.5) {
			r.lockKeys(r.holder.Begin(client.WithTimeout(time.Minute)), []byte("b"), []byte("y"))
			txn.Rollback()
			c.Counters["forgotten_transactions"]++
		} else {
			c.Network.AddFilter(false, func(p *sim.Packet) bool { return p.InvolvesEndpoint(r.host.ID) })
		}
		startTime := c.Now
		if hasOutage {
			startTime += 3 * time.Second
		}
		r.requireWaitersEnd([]*sim.Future{r.startWaiter(sim.FirstKey), r.startWaiter(sim.SecondKey)}, startTime, maxBlockingDuration)
		stopSwitches()
		first, _, err := r.Store.Get(r.NewContext(), sim.FirstKey)
		c.RequireSuccess("read the first key", err)
		r.RequireValue(r.Store, sim.SecondKey, string(first))
		c.Require(!commit.IsDone || commit.Err != nil || first != nil, "the acknowledged commit has no effect")
	})
}

func TestSilentClientSeeds(t *testing.T) {
	t.Parallel()
	runSeeds(t, runSilentClientSeed, *sim.SeedCount, strings.Fields("forgotten_transactions aborts_timeout resolved_aborts resolved_commits contexts_handed_off"))
}

// runSlowClientSeed delays a client's commit, or one half of it, while its renewals arrive and others wait.
func runSlowClientSeed(seed uint64, trace io.Writer) sim.Result {
	return sim.RunScenario(seed, trace, func(c *sim.Cluster) {
		r := startLeaseRun(c)
		options := []client.TxnOption{client.WithTimeout(time.Minute), client.WithoutRebuild()}
		if c.DrawBool(0.3) {
			options = append(options, client.WithoutIdleExpiry())
		}
		txn, hasLocks := r.holder.Begin(options...), c.DrawBool(0.6)
		var waiters []*sim.Future
		if hasLocks {
			r.lockKeys(txn, sim.FirstKey, sim.SecondKey)
			waiters = append(waiters, r.startWaiter(sim.FirstKey), r.startWaiter(sim.SecondKey))
			if c.DrawBool(0.3) {
				joinedID := r.JoinNode().ID
				r.CompleteMove(2, r.LocatePartition(2).LeaderId%3+1, joinedID)
				r.TransferLeader(2, joinedID)
				c.Counters["moves_under_lease"]++
			}
			c.SleepFor(c.DrawDuration(0, 3*time.Second))
		}
		stopSwitches, hasSwitches := func() {}, c.DrawBool(0.5)
		if hasSwitches {
			stopSwitches = r.startSwitches()
		}
		delayedID, delay := uint64(c.DrawInt(1, 2)), c.DrawDuration(time.Second, api.IdleTimeout+2*time.Second)
		queue := r.filterRequests(true, func(request *api.Request) bool { return request.GetCommit() != nil && request.PartitionId == delayedID })
		r.filterRequests(false, func(request *api.Request) bool { return request.GetFinish() != nil })
		commit := r.startCommit(txn)
		c.SleepFor(200 * time.Millisecond)
		waiters = append(waiters, r.startWaiter([][]byte{sim.SecondKey, sim.FirstKey}[delayedID-1]))
		c.SleepFor(delay)
		roundCount, maxRoundCount := r.SumNodeMetric("resolutions"), uint64(3+delay/(2*time.Second))
		c.Require(hasSwitches || roundCount <= maxRoundCount, "the nodes started %d rounds in %v, expected at most %d", roundCount, delay, maxRoundCount)
		stopSwitches()
		c.Network.RemoveFilter(queue)
		// A switch ends the subscriptions.
		maxDuration := map[bool]time.Duration{false: 300 * time.Millisecond, true: maxBlockingDuration}[hasSwitches]
		r.requireWaitersEnd(waiters, c.Now, maxDuration)
		c.RequireSuccess("commit", c.WaitForTask("the commit", commit))
		r.RequireValue(r.Store, sim.FirstKey, "paid")
		r.RequireValue(r.Store, sim.SecondKey, "paid")
	})
}

func TestSlowClientSeeds(t *testing.T) {
	t.Parallel()
	runSeeds(t, runSlowClientSeed, *sim.SeedCount, strings.Fields("moves_under_lease contexts_handed_off resolved_commits"))
}
