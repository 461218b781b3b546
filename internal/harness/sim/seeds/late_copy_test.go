package seeds

import (
	"fmt"
	"io"
	"maps"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/client"
	"github.com/handoffdb/handoffdb/internal/admin/replicacheck"
	"github.com/handoffdb/handoffdb/internal/harness/sim"
)

func TestLateCopySeeds(t *testing.T) {
	t.Parallel()
	rarePaths := []string{"copied_go_commits", "copied_detached_commits", "contexts_handed_off", "step_split_entry"}
	fields := (&api.Request{}).ProtoReflect().Descriptor().Oneofs().ByName("body").Fields()
	for index := range fields.Len() {
		// A simulated node runs no backup tasks.
		if name := string(fields.Get(index).Name()); name != "backup_task" {
			rarePaths = append(rarePaths, "late_"+name)
		}
	}
	runSeeds(t, runLateCopySeed, *sim.SeedCount/4, rarePaths)
}

var plantedLateCopyBugs = []plantedBug{
	{"a copy that deletes the next page", "txn/statement_scan.go", []replacement{{"c.effects.deletedPage = proto", "_ = proto"}}},
	{"a handoff without the deleted page", "txn/exporter.go", []replacement{{"DeletedPage: c.effects.deletedPage", "DeletedPage: nil"}}},
	{"a handoff without the buffered mutations' mark", "txn/exporter.go", []replacement{{"Progress: c.effects.progress", "Progress: logpb.RequestProgress_REQUEST_PROGRESS_RECEIVED"}}},
	{"answering a copy from a divided page", "txn/statement.go", []replacement{{"case m.mayMisreportDelete", "case false && m.mayMisreportDelete"}}},
	{"a catalog that forgets its creations", "txn/service/requested_ids.go", []replacement{{"return false", "return true"}}},
	{"an unfenced drain", "node/drain_fence.go", []replacement{{"request.Version == 0 ||", "true ||"}}},
}

// lateCopyRun makes one call after another, so it knows the exact state that the copies must not change.
type lateCopyRun struct {
	*sim.Script
	copies *sim.LateCopies
	// gateways have separate route caches.
	gateways          []*client.Client
	rows              map[string]string
	feeds, snapshots  map[string]bool
	restoreGeneration uint64
}

const lateCopyKeyCount = 20

// drawKey returns a key of one of the two original partitions.
func (r *lateCopyRun) drawKey(prefix string) string {
	return fmt.Sprintf("%s%02d", prefix, r.DrawInt(0, lateCopyKeyCount-1))
}

// disturb may switch or split the partition of key, and then delivers copies of the latest requests.
func (r *lateCopyRun) disturb(key string) {
	switch r.DrawInt(0, 3) {
	case 0, 1:
		route, err := r.Admin.LocateKey(r.NewContext(), []byte(key))
		r.RequireSuccess("locate a key", err)
		r.TransferLeader(route.Partition.Id, sim.DrawElement(r.Scheduler, route.Partition.Voters...))
	case 2:
		// A prepared transaction can make the leader refuse.
		_, _ = r.Admin.SplitPartition(r.NewContext(), []byte(r.drawKey(key[:1])))
	}
	r.copies.SendLatest(40, sim.DrawElement(r.Scheduler, 0, 5*time.Millisecond, 3*time.Second))
	r.SleepFor(sim.DrawElement(r.Scheduler, 0, 20*time.Millisecond))
}

// endTransaction adopts the rows of a transaction, and its credits, if err is nil.
func (r *lateCopyRun) endTransaction(err error, rows map[string]string, counterName string) {
	r.Require(err == nil || client.IsRetryable(err), "the transaction returned %v, expected a commit or a retryable abort", err)
	if err == nil {
		for _, key := range []string{"credit", "ycredit"} {
			count, _ := strconv.Atoi(rows[key]) // An absent key counts as 0.
			rows[key] = strconv.Itoa(count + 1)
		}
		r.rows = rows
		r.Counters[counterName]++
	}
}

var lateCopyCredits = []client.Operation{client.Add([]byte("credit"), 1), client.Add([]byte("ycredit"), 1)}

func (r *lateCopyRun) fillRange(prefix string) {
	var puts []client.Operation
	for index := range lateCopyKeyCount {
		key := fmt.Sprintf("%s%02d", prefix, index)
		puts, r.rows[key] = append(puts, client.Put([]byte(key), []byte("filled"))), "filled"
	}
	r.RequireSuccess("fill a range", r.Store.Apply(r.NewContext(), puts...))
}

func (r *lateCopyRun) runGoTransaction() {
	prefix := sim.DrawElement(r.Scheduler, "a", "x")
	start, key, end, rows := prefix, r.drawKey(prefix), prefix+"~", maps.Clone(r.rows)
	maps.DeleteFunc(rows, func(key, _ string) bool { return start <= key && key < end })
	txn := r.Store.Begin()
	defer txn.Rollback()
	// After an error, each further call returns it.
	_, _, _ = txn.Get(r.NewContext(), []byte(key))
	_ = txn.Put(r.NewContext(), []byte(key), []byte("deleted"))
	_ = txn.DeleteRange(r.NewContext(), []byte(start), []byte(end))
	if r.disturb(key); r.DrawBool(0.8) {
		r.endTransaction(txn.Commit(r.NewContext(), lateCopyCredits...), rows, "copied_go_commits")
	}
}

func (r *lateCopyRun) runDetachedTransaction() {
	prefix := sim.DrawElement(r.Scheduler, "a", "x")
	r.fillRange(prefix)
	drawGateway := func() *client.Client { return sim.DrawElement(r.Scheduler, r.gateways...) }
	key, rows := r.drawKey(prefix), maps.Clone(r.rows)
	bounds := &api.RangeRead{Start: []byte(prefix), End: []byte(prefix + "~"), Limit: uint32(r.DrawInt(1, lateCopyKeyCount)), Reverse: r.DrawBool(0.3), Delete: true}
	statement := &api.Statement{Mutations: []*api.Mutation{{Key: []byte(key), Value: []byte("written")}}, Range: bounds}
	_, firstToken, err := drawGateway().BeginDetached(r.NewContext(), []byte(r.drawKey(sim.DrawElement(r.Scheduler, "a", "x"))), nil, client.WithTimeout(30*time.Second))
	r.RequireSuccess("begin", err)
	result, token, err := drawGateway().ExecuteDetached(r.NewContext(), firstToken, statement)
	if r.disturb(key); err == nil && r.DrawBool(0.5) {
		// The caller continues with the answer to either of two copies.
		if copyResult, copyToken, copyErr := drawGateway().ExecuteDetached(r.NewContext(), firstToken, statement); copyErr == nil && r.DrawBool(0.5) {
			result, token = copyResult, copyToken
		}
	}
	if err == nil {
		rows[key] = "written"
		page, rowCount := bounds.GetCoveredPart(result.ResumeKey), len(rows)
		maps.DeleteFunc(rows, func(key, _ string) bool { return page.ContainsKey([]byte(key)) })
		r.Require(rowCount-len(rows) <= int(bounds.Limit), "the page has %d rows, expected at most %d", rowCount-len(rows), bounds.Limit)
		err = drawGateway().CommitDetached(r.NewContext(), token, lateCopyCredits...)
	}
	r.endTransaction(err, rows, "copied_detached_commits")
}

func (r *lateCopyRun) toggleSnapshot() {
	name := sim.DrawElement(r.Scheduler, "daily", "weekly")
	if r.snapshots[name] {
		r.RequireSuccess("delete a snapshot", r.Store.DeleteNamedSnapshot(r.NewContext(), name))
		delete(r.snapshots, name)
		return
	}
	_, err := r.Store.CreateNamedSnapshot(r.NewContext(), client.NamedSnapshotConfig{Name: name})
	r.RequireSuccess("create a snapshot", err)
	r.snapshots[name] = true
}

func (r *lateCopyRun) toggleFeed() {
	name := sim.DrawElement(r.Scheduler, "ledger", "audit")
	if r.feeds[name] {
		r.RequireSuccess("delete a feed", r.Store.DeleteFeed(r.NewContext(), name))
		delete(r.feeds, name)
		return
	}
	_, err := r.Store.CreateFeed(r.NewContext(), client.FeedConfig{Name: name})
	r.RequireSuccess("create a feed", err)
	r.feeds[name] = true
	for _, err := range r.Store.ReadFeed(r.NewContext(), name, client.FeedOptions{Until: r.Control.GetWallTime()}) {
		r.RequireSuccess("read a feed", err)
	}
}

func (r *lateCopyRun) drainAndUndrain() {
	nodeID := uint64(r.DrawInt(1, 3))
	// The node refuses while another replica lags.
	_ = r.Admin.Drain(r.NewContext(), nodeID)
	r.RequireSuccess("undrain", r.Admin.Undrain(r.NewContext(), nodeID))
}

func (r *lateCopyRun) restoreRow() {
	r.restoreGeneration++
	key := r.drawKey("a")
	r.rows[key] = fmt.Sprint("restored", r.restoreGeneration)
	r.RequireSuccess("fence", r.Admin.BroadcastRestore(r.NewContext(), &api.Restore{Generation: r.restoreGeneration, Step: &api.Restore_Fence{Fence: &api.RestoreFence{}}}))
	r.RequireSuccess("restore", r.Admin.WriteUnderFence(r.NewContext(), r.restoreGeneration, []*api.RestoreWrite{{Key: []byte(key), Value: []byte(r.rows[key])}}))
	r.RequireSuccess("lift", r.Admin.BroadcastRestore(r.NewContext(), &api.Restore{Generation: r.restoreGeneration, Step: &api.Restore_Lift{Lift: &api.RestoreFence{}}}))
}

// sendOtherRequests sends the types that change no row or catalog. Only their late copies matter, so they may fail.
func (r *lateCopyRun) sendOtherRequests() {
	_, _ = r.Admin.ListTransactions(r.NewContext(), 10)
	_, _ = r.Admin.FindSplitKey(r.NewContext(), 1, 1)
	_ = (&replicacheck.Checker{Cluster: r.Admin}).CheckAll(r.Control.NewTimeoutContext(5*time.Second), func(result replicacheck.Result) {
		r.Require(!result.HasFault(), "the replicas differ: %+v", result)
	})
	for _, request := range []*api.Request{
		{PartitionId: 1, Body: &api.Request_AcquirePermits{AcquirePermits: &api.AcquirePermits{Count: 1}}},
		{PartitionId: 1, Body: &api.Request_KeepAlive{KeepAlive: &api.KeepAlive{}}},
		{PartitionId: 1, Body: &api.Request_ResolveAbsent{ResolveAbsent: &api.ResolveAbsent{}}},
		{PartitionId: 1, Body: &api.Request_CheckForks{CheckForks: &api.CheckForks{FeedId: 1, CheckedIds: []uint64{1}}}},
		{Body: &api.Request_AbandonVoters{AbandonVoters: &api.AbandonVoters{}}},
		{Body: &api.Request_AcceptLoss{AcceptLoss: &api.AcceptLoss{}}},
		{Body: &api.Request_Announce{Announce: &api.Announce{}}},
		{Body: &api.Request_Bootstrap{Bootstrap: &api.Bootstrap{}}},
		{Body: &api.Request_Leave{Leave: &api.Leave{NodeId: 1}}},
	} {
		r.ControlNetwork.SendOneWay(sim.FormatAddress(1), request)
	}
}

func (r *lateCopyRun) requireState() {
	rows := map[string]string{}
	for row, err := range r.Store.Scan(r.NewContext(), nil, nil) {
		r.RequireSuccess("scan", err)
		rows[string(row.Key)] = string(row.Value)
	}
	r.Require(maps.Equal(rows, r.rows), "the rows are %v, expected %v", rows, r.rows)

	feeds, err := r.Store.ListFeeds(r.NewContext())
	r.RequireSuccess("list the feeds", err)
	isUnexpectedFeed := func(feed client.Feed) bool { return !r.feeds[feed.Name] }
	r.Require(len(feeds) == len(r.feeds) && !slices.ContainsFunc(feeds, isUnexpectedFeed), "the feeds are %v, expected %v", feeds, r.feeds)
	snapshots, err := r.Store.ListNamedSnapshots(r.NewContext())
	r.RequireSuccess("list the snapshots", err)
	isUnexpectedSnapshot := func(snapshot client.NamedSnapshot) bool { return !r.snapshots[snapshot.Name] || !snapshot.IsComplete }
	r.Require(len(snapshots) == len(r.snapshots) && !slices.ContainsFunc(snapshots, isUnexpectedSnapshot), "the snapshots are %v, expected %v", snapshots, r.snapshots)

	for _, m := range r.Machines {
		status, err := r.Admin.GetNodeStatus(r.NewContext(), m.ID)
		r.Require(err == nil && !status.Draining, "node %d has draining = %t and the error %v, expected neither", m.ID, status.GetDraining(), err)
	}
}

// runLateCopySeed delivers copies of all requests after switches, splits, and a move or an unsafe recovery.
func runLateCopySeed(seed uint64, trace io.Writer) sim.Result {
	return sim.RunScriptSeed(seed, trace, sim.NewScriptConfig(), func(s *sim.Script) {
		r := &lateCopyRun{Script: s, rows: map[string]string{}, feeds: map[string]bool{}, snapshots: map[string]bool{}}
		r.gateways = []*client.Client{s.Store, s.Control.ConnectClient(s.GetClientConfig())}
		r.copies = s.RecordLateCopies()
		r.copies.LossProbability = sim.DrawElement(s.Scheduler, 0.02, 0.15)
		for range 12 {
			sim.DrawElement(s.Scheduler,
				r.runGoTransaction, r.runGoTransaction, r.runDetachedTransaction, r.runDetachedTransaction, r.runDetachedTransaction,
				r.toggleSnapshot, r.toggleFeed, r.drainAndUndrain, r.restoreRow, r.sendOtherRequests)()
			r.disturb(r.drawKey(sim.DrawElement(s.Scheduler, "a", "x")))
			r.requireState()
		}
		// The simulator's own checks resend nothing.
		r.copies.LossProbability = 0
		s.SleepFor(sim.SettleDuration)
		switch s.DrawInt(0, 3) {
		case 0:
			s.CompleteMove(2, uint64(s.DrawInt(1, 3)), s.JoinNode().ID)
		case 1:
			// Node 1 has every commit, so the rows survive.
			s.GetMachine(1).CrashProcess(sim.CrashKill)
			s.RecoverFromNode1()
			s.WaitUntilHealthy()
			// A resent commit of a client that has not heard of the loss has an unknown outcome.
			s.Store = s.Control.ConnectClient(s.GetClientConfig())
		}
		r.fillRange("a")
		r.copies.SendAll(time.Second)
		s.SleepFor(sim.SettleDuration)
		r.requireState()
		// No copy may leave a lock.
		r.fillRange("a")
		r.fillRange("x")
	})
}
