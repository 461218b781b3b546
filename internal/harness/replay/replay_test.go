// Package replay measures one node's storage work for standard payments, without Raft,
// locks, outcomes or a network, so that a change can be screened at full size in a minute:
//
//	go test ./internal/harness/replay -bench . -benchtime 8000000x
//
// It runs one loop per core. The figures include about 5 µs for generating a payment. See journal/storage-cost.md.
package replay

import (
	"flag"
	"fmt"
	"math"
	"runtime"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/disk/engine"
	"github.com/handoffdb/handoffdb/internal/harness/workload"
	"github.com/handoffdb/handoffdb/internal/partition"
	"github.com/handoffdb/handoffdb/internal/protocol/logpb"
	"github.com/handoffdb/handoffdb/internal/protocol/peerpb"
	"github.com/handoffdb/handoffdb/internal/storage"
)

const (
	// The node leads every replicaCount-th partition.
	partitionCount, replicaCount = 150, 3
	// These rates decide which payees are credited with Add.
	paymentsPerSecond, hotPayeeRate = 60_000, 20
	// turnPaymentCount payments reach a loop at once.
	turnPaymentCount = 500
)

var (
	accountCount = flag.Int("replay.accounts", 40_000_000, "account count")
	cacheBytes   = flag.Int64("replay.cache-bytes", engine.GetDefaultCacheBytes(), "cache size")
	isOneShot    = flag.Bool("replay.one-shot", false, "debit and credit with Add")
)

func makeDescriptor(index int) *api.Descriptor {
	return &api.Descriptor{Id: uint64(100 + index), Start: []byte{byte('a' + index)}, End: []byte{byte('b' + index)}, Voters: []uint64{1}}
}

// loadAccounts ingests the accounts, which is 50 times faster than committing them.
func loadAccounts(b *testing.B, target engine.Engine) workload.Layout {
	founding, prefixes := &peerpb.DirectoryUpdate{}, [][]byte{}
	for index := range partitionCount {
		founding.Partitions = append(founding.Partitions, makeDescriptor(index))
		prefixes = append(prefixes, fmt.Appendf(makeDescriptor(index).Start, "/bench-0123456789/"))
	}
	layout := workload.NewLayout(prefixes, *accountCount)
	var group errgroup.Group
	for index, descriptor := range founding.Partitions {
		group.Go(func() error {
			ingestion := target.NewIngestion([]engine.Span{storage.ListRowSpans(descriptor)[0]})
			for account := index; account < layout.GetAccountCount(); account += partitionCount {
				key := storage.ListRowSpans(&api.Descriptor{Id: descriptor.Id, Start: layout.FormatAccountKey(account)})[0].Start
				if err := ingestion.Add(key, workload.FormatAccountValue(account, workload.InitialBalance)); err != nil {
					return err
				}
			}
			ingestion.Commit()
			return nil
		})
	}
	require.NoError(b, group.Wait())
	storage.Initialize(target, 1, founding)
	return layout
}

// accountChange is one side of a payment.
type accountChange struct {
	partitionIndex int
	// writes holds the account's write, and for a payer then the ledger row.
	writes []*api.Mutation
}

func listChanges(layout workload.Layout, request workload.Request) [2]accountChange {
	makeWrite := func(key []byte, delta int64, isAdd bool) *api.Mutation {
		if isAdd {
			return &api.Mutation{Kind: api.MutationKind_MUTATION_KIND_ADD, Key: key, Delta: delta}
		}
		return &api.Mutation{Kind: api.MutationKind_MUTATION_KIND_PUT, Key: key, Value: request.Ledger.Value[:workload.AccountBytes]}
	}
	ledger := &api.Mutation{Kind: api.MutationKind_MUTATION_KIND_PUT, Key: request.Ledger.Key, Value: request.Ledger.Value}
	return [2]accountChange{
		{layout.GetPartition(request.Payer), []*api.Mutation{makeWrite(request.PayerKey, -request.Amount, *isOneShot), ledger}},
		{layout.GetPartition(request.Payee), []*api.Mutation{makeWrite(request.PayeeKey, request.Amount, *isOneShot || request.IsHotPayee)}},
	}
}

// runLoop applies turns like an event loop, and reads first where the node leads.
func runLoop(b *testing.B, target engine.Engine, turns <-chan []accountChange) {
	store := storage.NewStore(target, partition.DefaultSettings().WriteBufferBytes)
	var partitions [partitionCount]*storage.Partition
	for index := range partitions {
		partitions[index] = store.Load(makeDescriptor(index).Id, 0)
	}
	for turn := range turns {
		for target.IsBacklogged() {
			time.Sleep(time.Millisecond)
		}
		for _, change := range turn {
			replica := partitions[change.partitionIndex]
			for index, write := range change.writes {
				if change.partitionIndex%replicaCount == 0 && replica.Rows.Get(storage.View{}, write.Key).Found != (index == 0) {
					b.Errorf("key %q: found = %t, expected %t", write.Key, index != 0, index == 0)
				}
			}
			// Unlike a commit, this command records no outcome.
			command := &logpb.Command{Body: &logpb.Command_RestoreRows{RestoreRows: &logpb.TransactionRecord{Writes: change.writes}}}
			replica.Apply(storage.Entry{Index: replica.State.AppliedIndex + 1, Term: 1, Command: command}, 0)
		}
	}
	store.Flush()
}

func readUsage(b *testing.B) (cpuSeconds, writtenBytes float64) {
	self, err := procfs.Self()
	require.NoError(b, err)
	stat, err := self.Stat()
	require.NoError(b, err)
	counters, err := self.IO()
	require.NoError(b, err)
	return stat.CPUTime(), float64(counters.WriteBytes)
}

func BenchmarkPayments(b *testing.B) {
	target, err := engine.OpenPebble(b.TempDir(), engine.PebbleOptions{CacheBytes: *cacheBytes, MemtableBytes: engine.GetMemtableBytes(*cacheBytes, math.MaxInt64)})
	require.NoError(b, err)
	defer func() { require.NoError(b, target.Close()) }()
	layout := loadAccounts(b, target)
	specification := workload.NewSpecification(workload.PatternZipf, 0.2)
	specification.HotPayeeRate = hotPayeeRate
	stream, loopCount := workload.NewStream(layout, specification), runtime.GOMAXPROCS(0)
	var loops sync.WaitGroup
	queues := make([]chan []accountChange, loopCount)
	for index := range queues {
		queues[index] = make(chan []accountChange, 16)
		loops.Go(func() { runLoop(b, target, queues[index]) })
	}

	startSeconds, startBytes := readUsage(b)
	turns := make([][]accountChange, loopCount)
	for b.Loop() {
		for _, change := range listChanges(layout, stream.IssueRequest(paymentsPerSecond)) {
			index := change.partitionIndex % loopCount
			if turns[index] = append(turns[index], change); len(turns[index]) == 2*turnPaymentCount {
				queues[index] <- turns[index]
				turns[index] = make([]accountChange, 0, 2*turnPaymentCount)
			}
		}
	}
	for index, queue := range queues {
		queue <- turns[index]
		close(queue)
	}
	loops.Wait()
	target.Flush()
	endSeconds, endBytes := readUsage(b)
	b.ReportMetric(1e6*(endSeconds-startSeconds)/float64(b.N), "cpu-µs/op")
	b.ReportMetric((endBytes-startBytes)/float64(b.N), "disk-B/op")
	b.ReportMetric(float64(target.GetStatistics().CompactionDebtBytes>>20), "debt-MiB")
	b.ReportMetric(float64(target.GetStatistics().SublevelCount), "sublevels")
	b.ReportMetric(float64(target.GetCacheBytes()>>20), "cache-MiB")
}
