package engine

// Span is the key range [Start, End). Both bounds are set.
type Span struct {
	Start, End []byte
}

// Getter reads single keys.
type Getter interface {
	// Get returns a copy of the value of key.
	Get(key []byte) (value []byte, found bool)
}

// Reader reads keys.
type Reader interface {
	Getter
	// NewIterator iterates over span as of the call.
	NewIterator(span Span) Iterator
}

// Iterator moves through a span in one direction, with either Next or Previous. It starts outside the span.
type Iterator interface {
	// Next advances to the next key and reports whether there is one.
	Next() bool
	// Previous is Next in descending order.
	Previous() bool
	// StopAtDeletedKeys bounds the work of each move, and must precede the first. Once the iterator has visited
	// recordCount records, a move may end at a key for which IsDeleted is true. The span must end before "\xff".
	StopAtDeletedKeys(recordCount int)
	// IsDeleted reports whether the current key is absent, and has no Value.
	IsDeleted() bool
	// Key and Value are valid until the iterator moves or is closed.
	Key() []byte
	Value() []byte
	Close()
}

// Batch collects writes, which apply in order. It copies its arguments. Keys
// must not be empty.
type Batch interface {
	Set(key, value []byte)
	Delete(key []byte)
	DeleteRange(span Span)
	// Commit applies the writes atomically and releases the batch. Until it returns,
	// Engine.Get may return the previous value of any of its keys, and no other
	// batch may write one that Engine.Get reads.
	Commit()
}

// Snapshot is a fixed view of the engine.
type Snapshot interface {
	Reader
	// VisitSpan calls visit for the keys of span in order. Unlike all other reads, it returns damage
	// and I/O errors instead of ending the process. The arguments of visit are valid during that call.
	VisitSpan(span Span, visit func(key, value []byte) (continues bool)) error
	// Narrow declares that later reads lie inside spans, which are ascending and disjoint. A long-lived snapshot
	// calls it between its reads, to release the memory of the other keys. It must not run concurrently with them.
	Narrow(spans []Span)
	Close()
}

// Ingestion stages the new content of some spans outside the engine.
type Ingestion interface {
	// Add stages a key. Keys must ascend and lie inside the spans. It returns ENOSPC instead
	// of using the reserve of the disk.
	Add(key, value []byte) error
	// Commit replaces the content of the spans, atomically and durably. Batches
	// committed earlier are durable first. It blocks on the disk.
	Commit()
	// Discard deletes the staged data.
	Discard()
}

// Engine is the store of one node.
type Engine interface {
	Reader
	NewBatch() Batch
	NewSnapshot() Snapshot
	// NewIngestion prepares to replace spans, which are ascending and disjoint.
	NewIngestion(spans []Span) Ingestion
	// Flush blocks until all committed batches are durable.
	Flush()
	// IsBacklogged reports whether flushes or compactions are behind, so that
	// bulk writes should wait. It is cheap and does not block.
	IsBacklogged() bool
	// SampleReadStall returns for how many consecutive calls one read of a file has been in progress.
	// It does not block, and one goroutine at a time may call it.
	SampleReadStall() (sampleCount int)
	// Probe reports whether Get would return without waiting for the disk, and if so the
	// length of the value. It never waits itself, and reports false if it cannot tell.
	Probe(key []byte) (valueBytes int, isCached bool)
	// EstimateSize returns the approximate bytes of the keys and values in span, before
	// compression. It may read the disk.
	EstimateSize(span Span) uint64
}
