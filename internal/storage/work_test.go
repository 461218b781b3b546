package storage

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"testing"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/disk/engine"
	"github.com/handoffdb/handoffdb/internal/protocol/logpb"
)

// recordingEngine measures its batches and reads, and keeps what a crash after each
// flush would leave.
type recordingEngine struct {
	*engine.Memory
	maxBatchBytes, readBytes int
	crashes                  []*engine.Memory
}

type recordingBatch struct {
	engine.Batch
	engine    *recordingEngine
	byteCount int
}

type recordingIterator struct {
	engine.Iterator
	engine *recordingEngine
}

func (e *recordingEngine) NewBatch() engine.Batch {
	return &recordingBatch{Batch: e.Memory.NewBatch(), engine: e}
}

func (e *recordingEngine) NewIterator(span engine.Span) engine.Iterator {
	return recordingIterator{e.Memory.NewIterator(span), e}
}

func (e *recordingEngine) Flush() {
	e.Memory.Flush()
	e.crashes = append(e.crashes, e.Crash(0))
}

func (b *recordingBatch) Set(key, value []byte) {
	b.byteCount += len(value)
	b.engine.maxBatchBytes = max(b.engine.maxBatchBytes, b.byteCount)
	b.Batch.Set(key, value)
}

func (i recordingIterator) Value() []byte {
	i.engine.readBytes += len(i.Iterator.Value())
	return i.Iterator.Value()
}

// newLargeRows returns a pinned partition with rowCount integers of 1 MiB, and a record
// with a write of kind for each.
func newLargeRows(rowCount int, kind api.MutationKind) (*recordingEngine, *Partition, *logpb.TransactionRecord) {
	memory, store, p := newTestPartition(1 << 20)
	recorder := &recordingEngine{Memory: memory}
	store.engine = recorder
	id := api.NewTransactionID(2, 0, 1)
	record, value := &logpb.TransactionRecord{Id: id[:]}, append([]byte("1"), bytes.Repeat([]byte(" "), api.MaxValueBytes-32)...)
	for index := range rowCount {
		key := fmt.Appendf(nil, "%04d", index)
		commitWrite(p, &api.Mutation{Key: key, Value: value})
		record.Writes = append(record.Writes, &api.Mutation{Kind: kind, Key: key, Delta: 1})
	}
	applyCommand(p, &logpb.Command{Body: &logpb.Command_Pin{Pin: &api.Pin{SnapshotId: 1}}})
	return recorder, p, record
}

// commitSpilled leaves the writes of record committed and unpromoted.
func commitSpilled(p *Partition, record *logpb.TransactionRecord) {
	applyCommand(p, &logpb.Command{Body: &logpb.Command_Spill{Spill: record}})
	applyCommand(p, &logpb.Command{Body: &logpb.Command_Commit{Commit: &logpb.TransactionRecord{Id: record.Id}}})
}

func hashContent(p *Partition) [sha256.Size]byte {
	hash := sha256.New()
	for _, span := range ListSpans(p.State.Partition) {
		iterator := p.store.newIterator(span)
		for iterator.Next() {
			hash.Write(iterator.Key())
			hash.Write(iterator.Value())
		}
		iterator.Close()
	}
	return [sha256.Size]byte(hash.Sum(nil))
}

func TestUnmeasuredEntryIsAppliedInBoundedBatchesAndSurvivesCrashes(t *testing.T) {
	const rowCount, maxBatchBytes = 72, 68 << 20
	const deletion, increment = api.MutationKind_MUTATION_KIND_DELETE, api.MutationKind_MUTATION_KIND_ADD
	newCommit := func(_ *Partition, record *logpb.TransactionRecord) *logpb.Command {
		return &logpb.Command{Body: &logpb.Command_Commit{Commit: record}}
	}
	testCases := []struct {
		name       string
		kind       api.MutationKind
		newCommand func(*Partition, *logpb.TransactionRecord) *logpb.Command
	}{
		{"deletes", deletion, newCommit},
		{"credits", increment, newCommit},
		{"promotion", deletion, func(p *Partition, record *logpb.TransactionRecord) *logpb.Command {
			commitSpilled(p, record)
			return &logpb.Command{Body: &logpb.Command_ResolveIntentBytes{ResolveIntentBytes: (rowCount - 2) * (4 + resolvedRowOverhead)}}
		}},
	}
	for _, testCase := range testCases {
		t.Run(testCase.name, func(t *testing.T) {
			recorder, p, record := newLargeRows(rowCount, testCase.kind)
			encoded := api.MustMarshal(testCase.newCommand(p, record))
			applyCommand(p, api.MustUnmarshal(encoded, &logpb.Command{}))
			expected := hashContent(p)
			if recorder.maxBatchBytes > maxBatchBytes || len(recorder.crashes) == 0 {
				t.Fatalf("a batch has %d bytes after %d flushes, expected at most %d", recorder.maxBatchBytes, len(recorder.crashes), maxBatchBytes)
			}
			for index, memory := range recorder.crashes {
				if stored, _ := memory.Get(makeIDKey(prefixState, 1)); api.Unmarshal(stored, &logpb.PartitionState{}) == nil {
					t.Errorf("the state after crash %d decodes as that of a whole entry", index)
				}
				restarted := NewStore(memory, 1<<20).Load(ListPartitionIDs(memory)[0], 0)
				if applyCommand(restarted, api.MustUnmarshal(encoded, &logpb.Command{})); hashContent(restarted) != expected {
					t.Errorf("the replica differs after crash %d", index)
				}
			}
		})
	}
}

func TestScanPageOverDeletedLargeRowsReadsFewBytes(t *testing.T) {
	const maxReadBytes = 8 << 20
	recorder, p, record := newLargeRows(24, api.MutationKind_MUTATION_KIND_DELETE)
	commitSpilled(p, record)
	requireEmpty := func(view View) {
		for page := (&api.RangeRead{}); ; {
			recorder.readBytes = 0
			rows, resumeKey := p.Rows.Scan(view, page, nil)
			if len(rows) > 0 || recorder.readBytes > maxReadBytes {
				t.Fatalf("view %+v: a page has %d rows and read %d bytes, expected 0 and at most %d", view, len(rows), recorder.readBytes, maxReadBytes)
			}
			if page.Start = resumeKey; resumeKey == nil {
				return
			}
		}
	}
	requireEmpty(View{})
	applyCommand(p, &logpb.Command{Body: &logpb.Command_ResolveIntentBytes{ResolveIntentBytes: 1 << 20}})
	requireEmpty(View{Timestamp: p.State.Clock})
}
