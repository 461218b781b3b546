package storage

import (
	"bytes"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/disk/engine"
)

// A value of minEvictableBytes or more may be cached only with its block, which can take a
// megabyte. A job loads such values for evictableLoadFactor steps, so that it does not evict its own.
const minEvictableBytes, evictableLoadFactor = 2 << 10, 8

// Prober finds out which of the reads of a request or entry would wait for the disk, so that
// a job can make them first. It allocates only for those. The zero value is ready for Start.
type Prober struct {
	partition *Partition
	// remainingBytes bounds the probes, as a Meter counts them.
	maxBytes, remainingBytes int
	coldKeys                 [][]byte
	coldSpans                []engine.Span
}

// Start begins a series of probes, which covers up to about maxBytes of reads.
func (p *Prober) Start(partition *Partition, maxBytes int) {
	*p = Prober{partition: partition, maxBytes: maxBytes, remainingBytes: maxBytes}
}

// ProbeKey covers a request's key: all its intents, which the lock test reads, and
// its row if readsRow.
func (p *Prober) ProbeKey(key []byte, readsRow bool) { p.probeLayers(key, readsRow, true) }

// ProbeWrite covers an entry's key, whose apply tests no locks.
func (p *Prober) ProbeWrite(key []byte, readsRow bool) { p.probeLayers(key, readsRow, false) }

func (p *Prober) probeLayers(key []byte, readsRow, readsUncommitted bool) {
	for _, owner := range p.partition.State.Owners {
		if p.remainingBytes > 0 && (readsUncommitted || owner.CommitTimestamp != 0) && mayHaveIntentAtKey(owner, key) {
			p.probeEngineKey(p.partition.Intents.makeIntentKey(owner.Id, key))
		}
	}
	if readsRow && p.remainingBytes > 0 {
		p.probeEngineKey(p.partition.store.formatRowKey(p.partition.table, key))
	}
}

func (p *Prober) probeEngineKey(key []byte) {
	store := p.partition.store
	if store.writes.findWrite(key) != nil {
		p.remainingBytes -= pointReadBytes
		return
	}
	var isCached bool
	p.remainingBytes -= store.clock.measureRead(func() (valueBytes int) {
		valueBytes, isCached = store.engine.Probe(key)
		return valueBytes
	})
	if !isCached {
		p.coldKeys = append(p.coldKeys, bytes.Clone(key))
	}
}

// IsExhausted reports whether the series has reached its limit, and so ignores further keys.
func (p *Prober) IsExhausted() bool { return p.remainingBytes <= 0 }

// ProbeOutcome covers Get. An iterator cannot be probed, so its span counts as cold.
func (p *Prober) ProbeOutcome(id api.TransactionID) {
	store := p.partition.store
	recorder := &readRecorder{Engine: store.engine}
	store.engine = recorder
	p.partition.Outcomes.Get(id)
	store.engine = recorder.Engine
	p.coldSpans = append(p.coldSpans, recorder.spans...)
	for _, key := range recorder.keys {
		p.probeEngineKey(key)
	}
}

// Finish returns a job that loads what was cold into the caches, or nil if nothing was.
// Unlike the rest of this package, the job may run on any goroutine.
func (p *Prober) Finish() (job func()) {
	reader, clock, keys, spans, maxBytes := p.partition.store.engine, p.partition.store.clock, p.coldKeys, p.coldSpans, p.maxBytes
	if p.Start(nil, 0); len(keys) == 0 && len(spans) == 0 {
		return nil
	}
	return func() { loadIntoCaches(reader, clock, keys, spans, maxBytes) }
}

// loadIntoCaches loads what the loop can then read within maxBytes. A second read of a slow key
// tells what the loop will be charged. Otherwise each page of a batch of keys that stay slow
// would load all later pages too.
func loadIntoCaches(reader engine.Reader, clock readClock, keys [][]byte, spans []engine.Span, maxBytes int) {
	growStack(0)
	for ; len(keys) > 0 && maxBytes > 0; keys = keys[1:] {
		var value []byte
		read := func() int {
			value, _ = reader.Get(keys[0])
			return len(value)
		}
		chargedBytes := clock.measureRead(read)
		if chargedBytes > len(value)+pointReadBytes {
			loadBytes := chargedBytes
			if chargedBytes = clock.measureRead(read); len(value) >= minEvictableBytes {
				chargedBytes = max(chargedBytes, loadBytes/evictableLoadFactor)
			}
		}
		maxBytes -= chargedBytes
	}
	for _, span := range spans {
		iterator := reader.NewIterator(span)
		for maxBytes > 0 && iterator.Next() {
			maxBytes -= len(iterator.Value())
		}
		iterator.Close()
	}
}

// growStack gives a new goroutine the stack that a read takes. The runtime would otherwise copy it
// twice in the middle of the read, which costs a third as much as the read.
//
//go:noinline
func growStack(index int) byte {
	var frame [6 << 10]byte
	return frame[index]
}

// readRecorder answers reads as an empty engine would, and records them.
type readRecorder struct {
	engine.Engine
	keys  [][]byte
	spans []engine.Span
}

func (r *readRecorder) Get(key []byte) ([]byte, bool) {
	r.keys = append(r.keys, key)
	return nil, false
}

func (r *readRecorder) NewIterator(span engine.Span) engine.Iterator {
	r.spans = append(r.spans, span)
	return emptyIterator{}
}

type emptyIterator struct{ engine.Iterator }

func (emptyIterator) Next() bool { return false }
func (emptyIterator) Close()     {}
