package e2e

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/handoffdb/handoffdb/client"
	"github.com/handoffdb/handoffdb/internal/harness/feedcheck"
	"github.com/handoffdb/handoffdb/internal/harness/localcluster"
)

var (
	ledgerDuration       = flag.Duration("ledger-duration", 8*time.Second, "duration of the faults in TestSnapshotsAndFeedAgreeWithReturnedTimestamps")
	ledgerPartitionCount = flag.Int("ledger-partitions", 8, "its initial partition count")
	ledgerBulkMiB        = flag.Int("ledger-bulk-mib", 4, "size of its large transaction")
)

const ledgerAccountCount = 4000

func getLedgerKey(index int) string { return fmt.Sprintf("account/%05d", index) }

type ledgerPayment struct {
	payer, payee string
	amount       int64
	// timestamp is 0 after an unknown outcome.
	timestamp int64
}

// ledgerRun records what the clients of a cluster under faults were told.
type ledgerRun struct {
	*testCluster
	isStopped atomic.Bool

	mutex               sync.Mutex
	paymentsByID        map[client.TransactionID]ledgerPayment
	deliveredTimestamps map[client.TransactionID]int64
	rowsByTimestamp     map[int64]map[string]string
	keptNames           []string
}

// runPayments uses few accounts, so that Adds overtake each other and reach their floors.
func (r *ledgerRun) runPayments() error {
	const activeCount = 100
	for ; !r.isStopped.Load(); time.Sleep(5 * time.Millisecond) {
		indexes := rand.Perm(activeCount)
		payment := ledgerPayment{payer: getLedgerKey(indexes[0] * ledgerAccountCount / activeCount), payee: getLedgerKey(indexes[1] * ledgerAccountCount / activeCount), amount: 1 + rand.Int64N(100)}
		txn := r.store.Begin()
		var err error
		if rand.IntN(4) == 0 {
			_, _, err = txn.GetForUpdate(r.ctx, []byte(payment.payer))
		}
		if err != nil || rand.IntN(20) == 0 {
			txn.Rollback()
			continue
		}
		err = txn.Commit(r.ctx, client.AddWithFloor([]byte(payment.payer), -payment.amount, -300), client.Add([]byte(payment.payee), payment.amount))
		if payment.timestamp = txn.GetCommitTimestamp(); err == nil || errors.As(err, new(*client.OutcomeUnknownError)) {
			r.mutex.Lock()
			r.paymentsByID[txn.ID()] = payment
			r.mutex.Unlock()
		}
	}
	return nil
}

func (r *ledgerRun) commitLargeTransaction() error {
	const valueBytes = 64 << 10
	return r.store.Run(r.ctx, func(txn *client.Txn) error {
		for index := range *ledgerBulkMiB << 20 / valueBytes {
			if err := txn.Put(r.ctx, fmt.Appendf(nil, "bulk/%06d", index), slices.Repeat([]byte{byte(index)}, valueBytes)); err != nil {
				return err
			}
		}
		return nil
	})
}

func (r *ledgerRun) runSnapshots(workerIndex int) error {
	for index := 0; !r.isStopped.Load(); index++ {
		config := client.NamedSnapshotConfig{Name: fmt.Sprintf("day-%d-%d", workerIndex, index), At: time.Now().Add(time.Second + rand.N(time.Second))}
		interruptedContext, cancel := context.WithTimeout(r.ctx, rand.N(20*time.Millisecond))
		_, err := r.store.CreateNamedSnapshot(interruptedContext, config)
		if cancel(); err != nil {
			_, err = r.store.CreateNamedSnapshot(r.ctx, config)
		}
		if errors.Is(err, client.ErrSnapshotTimePassed) {
			continue
		}
		if err == nil {
			err = r.scanSnapshot(config.Name)
		}
		if err == nil && index%4 == 1 && index < 60 {
			r.mutex.Lock()
			r.keptNames = append(r.keptNames, config.Name)
			r.mutex.Unlock()
		} else if err == nil {
			err = r.store.DeleteNamedSnapshot(r.ctx, config.Name)
		}
		if err != nil {
			return fmt.Errorf("snapshot %s: %w", config.Name, err)
		}
	}
	return nil
}

// scanSnapshot records the accounts of a snapshot, or compares them with the recorded ones.
func (r *ledgerRun) scanSnapshot(name string) error {
	start, end := []byte("account/"), []byte("account0")
	var options []client.TxnOption
	if rand.IntN(2) == 0 {
		options = append(options, client.WithFollowerReads())
	}
	snapshot, err := r.store.OpenNamedSnapshot(r.ctx, name, start, end, options...)
	if err != nil {
		return err
	}
	scanned, scan := map[string]string{}, snapshot.Scan
	if rand.IntN(2) == 0 {
		scan = snapshot.ScanReverse
	}
	for row, err := range scan(r.ctx, start, end) {
		if err != nil {
			return err
		}
		scanned[string(row.Key)] = string(row.Value)
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if expected, isRecorded := r.rowsByTimestamp[snapshot.GetTimestamp()]; isRecorded && !maps.Equal(scanned, expected) {
		return fmt.Errorf("%s has the rows %v, expected %v", name, scanned, expected)
	}
	r.rowsByTimestamp[snapshot.GetTimestamp()] = scanned
	return nil
}

// changePartitions ignores the errors of the changes, which the faults may refuse.
func (r *ledgerRun) changePartitions() error {
	for ; !r.isStopped.Load(); time.Sleep(150 * time.Millisecond) {
		ctx, cancel := context.WithTimeout(r.ctx, time.Second)
		key := []byte(getLedgerKey(rand.IntN(ledgerAccountCount)))
		if route, err := r.admin.LocateKey(ctx, key); err == nil {
			voterID := route.Partition.Voters[rand.IntN(len(route.Partition.Voters))]
			switch rand.IntN(10) {
			case 0:
				_, _ = r.admin.SplitPartition(ctx, key)
			case 1:
				index := slices.IndexFunc([]uint64{1, 2, 3, 4}, func(nodeID uint64) bool { return !route.Partition.HasReplica(nodeID) })
				_, _ = r.admin.RequestMove(ctx, route.Partition.Id, voterID, uint64(max(index, 0)+1))
			default:
				_, _ = r.admin.TransferLeader(ctx, route.Partition.Id, voterID)
			}
		}
		cancel()
	}
	return nil
}

func (r *ledgerRun) injectNodeFault(faultIndex int) {
	nodeID := 1 + rand.Uint64N(uint64(len(r.Nodes)))
	if faultIndex%3 == 1 {
		r.pauseNodes(nodeID)
		time.Sleep(1500 * time.Millisecond)
		r.requireSuccess(r.Resume(nodeID))
		return
	}
	r.requireSuccess([]func(uint64) error{r.Kill, r.Terminate}[faultIndex%2](nodeID))
	time.Sleep(time.Second)
	r.requireSuccess(r.Restart(nodeID))
}

// computeAccounts takes the timestamp of a payment from the feed only if its outcome was unknown.
func (r *ledgerRun) computeAccounts(timestamp int64) map[string]string {
	balances, accounts := map[string]int64{}, map[string]string{}
	for id, payment := range r.paymentsByID {
		if payment.timestamp == 0 {
			payment.timestamp = r.deliveredTimestamps[id]
		}
		if payment.timestamp != 0 && payment.timestamp <= timestamp {
			balances[payment.payer] -= payment.amount
			balances[payment.payee] += payment.amount
		}
	}
	for key, balance := range balances {
		accounts[key] = strconv.FormatInt(balance, 10)
	}
	return accounts
}

func TestSnapshotsAndFeedAgreeWithReturnedTimestamps(t *testing.T) {
	t.Parallel()
	options := localcluster.Options{NodeCount: 4}
	for index := 1; index < *ledgerPartitionCount; index++ {
		options.SplitKeys = append(options.SplitKeys, getLedgerKey(index*ledgerAccountCount / *ledgerPartitionCount))
	}
	r := &ledgerRun{
		testCluster:  startLocalCluster(t.Context(), t, *ledgerDuration+2*testTimeout, options),
		paymentsByID: map[client.TransactionID]ledgerPayment{}, deliveredTimestamps: map[client.TransactionID]int64{}, rowsByTimestamp: map[int64]map[string]string{},
	}
	r.attachToCluster()
	follower, err := feedcheck.StartFollower(r.ctx, r.connect(true), feedcheck.Source{}, func(event client.FeedEvent) {
		if event.Kind == client.FeedTransaction {
			r.deliveredTimestamps[event.TransactionID] = event.Timestamp
		}
	})
	r.requireSuccess(err)

	var tasks errgroup.Group
	defer r.isStopped.Store(true)
	for index := range 3 {
		tasks.Go(func() error { return r.runSnapshots(index) })
	}
	for range 16 {
		tasks.Go(r.runPayments)
	}
	tasks.Go(r.changePartitions)
	tasks.Go(r.commitLargeTransaction)
	for faultIndex, startTime := 0, time.Now(); time.Since(startTime) < *ledgerDuration; faultIndex++ {
		time.Sleep(3 * time.Second)
		r.injectNodeFault(faultIndex)
	}
	r.isStopped.Store(true)
	r.requireSuccess(tasks.Wait())
	r.requireSuccess(follower.FinishCheck(r.ctx))
	r.restartAllNodes()
	for _, name := range r.keptNames {
		r.requireSuccess(r.scanSnapshot(name))
	}

	t.Logf("%d payments and %d snapshots, of which %d were read again", len(r.paymentsByID), len(r.rowsByTimestamp), len(r.keptNames))
	require.NotEmpty(t, r.rowsByTimestamp)
	for id, payment := range r.paymentsByID {
		if payment.timestamp != 0 {
			require.Equal(t, payment.timestamp, r.deliveredTimestamps[id], "timestamp of %s in the feed", id)
		}
	}
	for timestamp, scanned := range r.rowsByTimestamp {
		require.Equal(t, r.computeAccounts(timestamp), scanned, "accounts at %d", timestamp)
	}
}
