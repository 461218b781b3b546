// Package prefetch keeps point reads of the disk off the event loops, where one would delay all
// partitions of its loop.
//
// The loop first probes the rows of a request or an entry, with reads that fail unless the data
// is in memory. If one fails, a background job loads them. Only that request or replica waits,
// and later requests may overtake it, as they do when a client reconnects. Package storage lists
// the limits of the probe. See journal/cold-reads.md.
package prefetch

import (
	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/base/env"
	"github.com/handoffdb/handoffdb/internal/base/eventloop"
	"github.com/handoffdb/handoffdb/internal/partition/raftlog"
	"github.com/handoffdb/handoffdb/internal/protocol/logpb"
	"github.com/handoffdb/handoffdb/internal/storage"
	"github.com/handoffdb/handoffdb/internal/util/jobqueue"
)

// maxPrefetchCount bounds a loop's concurrent prefetches, each of which blocks a thread.
// At 1 ms per disk read, they serve more requests than the loop can.
const maxPrefetchCount = 32

// entryLoadJobCount is how many of them load the rows of large entries of one append.
const entryLoadJobCount = 8

// Prefetcher belongs to one event loop, and is not safe for concurrent use.
type Prefetcher struct {
	prober    storage.Prober
	jobs      *jobqueue.Queue
	stepBytes int
}

// New returns a Prefetcher that probes about stepBytes for each request or append.
func New(loop *eventloop.Loop, runtime env.Runtime, stepBytes int) *Prefetcher {
	return &Prefetcher{jobs: jobqueue.New(runtime.Go, loop.Post, maxPrefetchCount), stepBytes: stepBytes}
}

// ProbeRequest returns nil if request would not wait for the disk, and otherwise a job for AddJob.
func (p *Prefetcher) ProbeRequest(state *storage.Partition, request *api.Request) (job func()) {
	p.prober.Start(state, p.stepBytes)
	p.probeKeys(request)
	return p.prober.Finish()
}

// AddJob runs job in the background, after those of earlier classes, and then done on the loop.
func (p *Prefetcher) AddJob(class eventloop.Class, job, done func()) {
	p.jobs.AddJob(uint64(class), job, done)
}

// probeKeys omits scans and snapshot reads, which run outside the loop anyway.
func (p *Prefetcher) probeKeys(request *api.Request) {
	probeMutations := func(mutations []*api.Mutation) {
		for _, mutation := range mutations {
			p.prober.ProbeKey(mutation.GetKey(), mutation.GetKind() == api.MutationKind_MUTATION_KIND_ADD)
		}
	}
	switch body := request.Body.(type) {
	case *api.Request_Statement:
		for _, read := range body.Statement.GetKeys() {
			p.prober.ProbeKey(read.GetKey(), true)
		}
		probeMutations(body.Statement.GetMutations())
	case *api.Request_Commit:
		for _, condition := range body.Commit.GetConditions() {
			p.prober.ProbeKey(condition.GetKey(), true)
		}
		probeMutations(body.Commit.GetMutations())
	case *api.Request_Read:
		if body.Read.GetSnapshotId() == 0 {
			for _, key := range body.Read.GetKeys() {
				p.prober.ProbeKey(key, true)
			}
		}
	case *api.Request_Status:
		if id := body.Status.GetTransactionId(); len(id) == api.TransactionIDBytes {
			p.prober.ProbeOutcome(api.TransactionID(id))
		}
	}
}

// EntryLoads counts the unfinished loads for the entries of one replica.
type EntryLoads struct {
	// Wake is called after each load.
	Wake  func()
	count int
}

// IsLoading reports whether the replica should wait before it applies entries.
func (l *EntryLoads) IsLoading() bool { return l.count > 0 }

func (l *EntryLoads) finishLoad() {
	l.count--
	l.Wake()
}

// LoadEntries loads what applying entries would wait for: the rows of additions, and under a pin
// those of all writes, for their undo records. A leader has read the rows of its additions already.
// If the entries read more than a step, the rows of the large ones stay in memory until they are applied.
func (p *Prefetcher) LoadEntries(state *storage.Partition, entries []raftlog.Entry, isLeader bool, loads *EntryLoads) {
	hasPin := state.History.KeepsUndoRecords()
	if len(entries) == 0 || isLeader && !hasPin {
		return
	}
	p.prober.Start(state, p.stepBytes)
	for _, entry := range entries {
		visitLoggedWrites(entry, hasPin, p.prober.ProbeWrite)
	}
	if p.prober.IsExhausted() {
		p.loadLargeEntries(state, entries, hasPin, loads)
	}
	if job := p.prober.Finish(); job != nil {
		loads.count++
		p.addEntryPrefetch(job, loads.finishLoad)
	}
}

func visitLoggedWrites(entry raftlog.Entry, hasPin bool, visit func(key []byte, readsRow bool)) {
	if !entry.IsConfiguration {
		for kind, key := range logpb.ListLoggedWrites(entry.Data) {
			visit(key, hasPin || kind == api.MutationKind_MUTATION_KIND_ADD)
		}
	}
}

func (p *Prefetcher) loadLargeEntries(state *storage.Partition, entries []raftlog.Entry, hasPin bool, loads *EntryLoads) {
	var keys [][]byte
	for _, entry := range entries {
		previousCount := len(keys)
		visitLoggedWrites(entry, hasPin, func(key []byte, readsRow bool) {
			if readsRow {
				keys = append(keys, key)
			}
		})
		if storage.FitsInStep(len(keys)-previousCount, p.stepBytes) {
			keys = keys[:previousCount]
		}
	}
	if len(keys) > 0 {
		loads.count++
		loader := state.Rows.NewEntryLoader(keys, entries[0].Index, entries[len(entries)-1].Index)
		loader.LoadInBackground(entryLoadJobCount, p.addEntryPrefetch, loads.finishLoad)
	}
}

func (p *Prefetcher) addEntryPrefetch(run, done func()) {
	p.AddJob(eventloop.ClassUrgent, run, done)
}
