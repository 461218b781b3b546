package storage

import (
	"encoding/binary"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"testing"

	"pgregory.net/rapid"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/disk/engine"
	"github.com/handoffdb/handoffdb/internal/protocol/logpb"
	"github.com/handoffdb/handoffdb/internal/protocol/peerpb"
)

// modelKeys exercise the escaping of undo keys.
var modelKeys = []string{"\x00", "a", "a\x00", "a\x00\x01", "a\x01", "\xff"}

// modelWrite is a committed write.
type modelWrite struct {
	*api.Mutation
	timestamp int64
}

// modelTransaction holds its keys exclusively, unless it only increments them.
type modelTransaction struct {
	id     []byte
	writes map[string]*api.Mutation
	// prepareTimestamp is 0 until the transaction is prepared.
	prepareTimestamp int64
}

// model drives one partition as a leader would, and keeps all committed writes.
type model struct {
	*rapid.T
	memory    *engine.Memory
	store     *Store
	partition *Partition
	// log holds the encoded commands of the partition, from index 2.
	log [][]byte

	history []modelWrite
	open    []*modelTransaction
	lastID  uint64
}

func newTestPartition(bufferLimit int) (*engine.Memory, *Store, *Partition) {
	memory := engine.NewMemory()
	Initialize(memory, 1, &peerpb.DirectoryUpdate{Partitions: []*api.Descriptor{{Id: 1, Voters: []uint64{1}}}})
	store := NewStore(memory, bufferLimit)
	return memory, store, store.Load(1, 0)
}

func applyCommand(p *Partition, command *logpb.Command) Effects {
	return p.Apply(Entry{Index: p.State.AppliedIndex + 1, Term: 1, Command: command}, 0)
}

func (m *model) apply(command *logpb.Command) Effects {
	m.log = append(m.log, api.MustMarshal(command))
	return applyCommand(m.partition, command)
}

func (m *model) drawInt(low, high int) int { return rapid.IntRange(low, high).Draw(m.T, "number") }

func (m *model) drawID() []byte {
	m.lastID++
	id := api.NewTransactionID(1, m.lastID, 1)
	return id[:]
}

// drawWrites returns writes that the locks of other transactions permit, and adds
// them to txn.
func (m *model) drawWrites(txn *modelTransaction, lastKind int) (writes []*api.Mutation) {
	for _, key := range modelKeys {
		write := &api.Mutation{Key: []byte(key), Kind: api.MutationKind(min(m.drawInt(0, 3), lastKind))}
		isIncrement := write.Kind == api.MutationKind_MUTATION_KIND_ADD
		if isIncrement {
			write.Delta = int64(m.drawInt(1, 9))
		} else {
			write.Value = strconv.AppendInt(nil, 100*int64(len(m.log)), 10)
		}
		isLocked := slices.ContainsFunc(m.open, func(other *modelTransaction) bool {
			held := other.writes[key]
			if held == nil || other == txn {
				return held != nil && isIncrement
			}
			return !isIncrement || held.Kind != write.Kind
		})
		if !isLocked && m.partition.State.Partition.ContainsKey(write.Key) && m.drawInt(0, 1) == 0 {
			writes, txn.writes[key] = append(writes, write), write
		}
	}
	return writes
}

func (m *model) endTransaction(txn *modelTransaction, commitTimestamp int64) {
	m.open = slices.DeleteFunc(m.open, func(other *modelTransaction) bool { return other == txn })
	if commitTimestamp != 0 {
		for _, write := range txn.writes {
			m.history = append(m.history, modelWrite{write, commitTimestamp})
		}
		slices.SortStableFunc(m.history, func(a, b modelWrite) int { return int(a.timestamp - b.timestamp) })
	}
}

// advanceTransaction spills, prepares, commits or aborts a new or open transaction.
func (m *model) advanceTransaction() {
	index := m.drawInt(0, len(m.open))
	if index == len(m.open) {
		m.open = append(m.open, &modelTransaction{id: m.drawID(), writes: make(map[string]*api.Mutation)})
	}
	txn := m.open[index]
	record := &logpb.TransactionRecord{Id: txn.id}
	switch action := m.drawInt(0, 5); {
	case action == 5 || txn.prepareTimestamp != 0:
		outcome := api.NewAbortedOutcome(api.AbortCause_ABORT_CAUSE_ROLLBACK)
		if action != 5 {
			outcome = &api.Outcome{State: api.TransactionState_TRANSACTION_STATE_COMMITTED, Timestamp: txn.prepareTimestamp + int64(m.drawInt(0, 5))}
		}
		m.apply(&logpb.Command{Body: &logpb.Command_Finish{Finish: &api.Finish{TransactionId: txn.id, Outcome: outcome}}})
		m.endTransaction(txn, outcome.Timestamp)
	case action < 2:
		record.Writes = m.drawWrites(txn, int(api.MutationKind_MUTATION_KIND_ADD))
		txn.prepareTimestamp = m.apply(&logpb.Command{Body: &logpb.Command_Prepare{Prepare: record}}).Timestamp
	case action == 2:
		record.Writes = m.drawWrites(txn, int(api.MutationKind_MUTATION_KIND_ADD))
		m.endTransaction(txn, m.apply(&logpb.Command{Body: &logpb.Command_Commit{Commit: record}}).Timestamp)
	default:
		if record.Writes = m.drawWrites(txn, int(api.MutationKind_MUTATION_KIND_DELETE)); len(record.Writes) > 0 {
			m.apply(&logpb.Command{Body: &logpb.Command_Spill{Spill: record}})
		}
	}
}

func (m *model) crashAndReplay() {
	m.memory = m.memory.Crash(rapid.Uint64().Draw(m.T, "crash"))
	crashed := m.store
	m.store = NewStore(m.memory, crashed.bufferLimit)
	m.store.maxBatchBytes = crashed.maxBatchBytes
	m.partition = m.store.Load(m.partition.id, 0)
	for _, encoded := range m.log[m.partition.State.AppliedIndex-1:] {
		applyCommand(m.partition, api.MustUnmarshal(encoded, &logpb.Command{}))
	}
}

// split continues with one of the halves.
func (m *model) split() {
	descriptor, key := m.partition.State.Partition, rapid.SampledFrom(modelKeys).Draw(m.T, "splitKey")
	if len(m.open)+len(m.partition.State.Owners) > 0 || !descriptor.ContainsKey([]byte(key)) || key == string(descriptor.Start) {
		return
	}
	m.lastID++
	child := m.apply(&logpb.Command{Body: &logpb.Command_Split{Split: &api.Split{Key: []byte(key), ChildId: 1 + m.lastID}}}).Child
	if m.drawInt(0, 1) == 0 {
		m.memory.Flush()
		m.partition, m.log = m.store.Load(child.Id, 0), nil
	}
}

func (m *model) getExpectedRows(timestamp int64, ownWrites map[string]*api.Mutation) map[string]string {
	rows := make(map[string]string)
	applyWrite := func(write *api.Mutation) {
		switch key := string(write.Key); {
		case write.Kind == api.MutationKind_MUTATION_KIND_DELETE || !m.partition.State.Partition.ContainsKey(write.Key):
			delete(rows, key)
		case write.Kind == api.MutationKind_MUTATION_KIND_ADD:
			balance, _ := strconv.ParseInt(rows[key], 10, 64)
			rows[key] = fmt.Sprint(balance + write.Delta)
		default:
			rows[key] = string(write.Value)
		}
	}
	for _, write := range m.history {
		if timestamp == 0 || write.timestamp <= timestamp {
			applyWrite(write.Mutation)
		}
	}
	for _, write := range ownWrites {
		applyWrite(write)
	}
	return rows
}

func (m *model) checkView(view View, ownWrites map[string]*api.Mutation) {
	expected, descriptor := m.getExpectedRows(view.Timestamp, ownWrites), m.partition.State.Partition
	read, scanned := make(map[string]string), make(map[string]string)
	for _, key := range modelKeys {
		if value := m.partition.Rows.Get(view, []byte(key)); value.Found && descriptor.ContainsKey([]byte(key)) {
			read[key] = string(value.Value)
		}
	}
	for page := (&api.RangeRead{Start: descriptor.Start, End: descriptor.End, Limit: uint32(m.drawInt(0, 2))}); ; {
		rows, resumeKey := m.partition.Rows.Scan(view, page, nil)
		for _, row := range rows {
			scanned[string(row.Key)] += string(row.Value)
		}
		if page.Start = resumeKey; resumeKey == nil {
			break
		}
	}
	if !maps.Equal(read, expected) || !maps.Equal(scanned, expected) {
		m.Fatalf("view %+v: Get returns %q and Scan returns %q, expected %q", view, read, scanned, expected)
	}
}

// checkViews reads the committed rows, each open transaction's and each snapshot's.
func (m *model) checkViews() {
	m.checkView(View{}, nil)
	lastTimestamp := m.partition.State.Clock
	for _, txn := range m.open {
		if txn.prepareTimestamp == 0 {
			m.checkView(View{TransactionID: txn.id}, txn.writes)
		} else {
			lastTimestamp = min(lastTimestamp, txn.prepareTimestamp-1)
		}
	}
	for _, pin := range m.partition.State.Pins {
		if first := max(pin.Timestamp, 1); first <= lastTimestamp {
			m.checkView(View{Timestamp: int64(m.drawInt(int(first), int(lastTimestamp)))}, nil)
		}
	}
}

func (m *model) unpin(snapshotID uint64) {
	m.apply(&logpb.Command{Body: &logpb.Command_Unpin{Unpin: &api.Unpin{SnapshotId: snapshotID}}})
}

func (m *model) runCleanup() {
	m.apply(&logpb.Command{Body: &logpb.Command_ResolveIntentBytes{ResolveIntentBytes: uint32(m.drawInt(1, 400))}})
	m.apply(&logpb.Command{Body: &logpb.Command_TrimUndoCount{TrimUndoCount: uint32(m.drawInt(1, 5))}})
}

// checkReclamation requires that cleanup leaves no undo record or intent.
func (m *model) checkReclamation() {
	for len(m.open) > 0 {
		m.advanceTransaction()
	}
	m.unpin(1)
	m.unpin(2)
	for m.partition.Intents.HasUnresolved() || len(m.partition.State.UndoCursor) > 0 {
		m.runCleanup()
	}
	m.checkViews()
	descriptor := m.partition.State.Partition
	for _, span := range []engine.Span{
		m.partition.History.makeUndoSpan(descriptor.Start, descriptor.End),
		makePrefixSpan(m.partition.makeKey(kindIntent, nil)), makePrefixSpan(m.partition.makeKey(kindPrepared, nil)),
	} {
		iterator := m.store.newIterator(span)
		if iterator.Next() {
			m.Fatalf("engine key %q remains after cleanup", iterator.Key())
		}
		iterator.Close()
	}
}

func TestPartitionMatchesModel(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		m := &model{T: t}
		m.memory, m.store, m.partition = newTestPartition(rapid.SampledFrom([]int{1, 300, 1 << 20}).Draw(t, "bufferLimit"))
		m.store.maxBatchBytes = rapid.SampledFrom([]int{1, 100, defaultMaxBatchBytes}).Draw(t, "maxBatchBytes")
		for range 150 {
			switch rapid.SampledFrom([]string{"write", "write", "write", "write", "write", "pin", "check", "cleanup", "crash", "unpin", "split"}).Draw(t, "action") {
			case "write":
				m.advanceTransaction()
			case "pin":
				m.apply(&logpb.Command{Body: &logpb.Command_Pin{Pin: &api.Pin{SnapshotId: uint64(m.drawInt(1, 2))}}})
			case "check":
				m.checkViews()
			case "cleanup":
				m.runCleanup()
			case "crash":
				m.crashAndReplay()
			case "unpin":
				m.unpin(uint64(m.drawInt(1, 4)))
			case "split":
				m.split()
			}
		}
		m.checkReclamation()
	})
}

// commitWrite commits one write, and returns its timestamp.
func commitWrite(p *Partition, write *api.Mutation) int64 {
	id := api.NewTransactionID(1, p.State.AppliedIndex, 1)
	return applyCommand(p, &logpb.Command{Body: &logpb.Command_Commit{Commit: &logpb.TransactionRecord{Id: id[:], Writes: []*api.Mutation{write}}}}).Timestamp
}

// countingEngine counts the steps of all iterators.
type countingEngine struct {
	engine.Engine
	stepCount int
}

type countingIterator struct {
	engine.Iterator
	stepCount *int
}

func (e *countingEngine) NewIterator(span engine.Span) engine.Iterator {
	return countingIterator{e.Engine.NewIterator(span), &e.stepCount}
}

func (i countingIterator) Next() bool {
	*i.stepCount++
	return i.Iterator.Next()
}

func newPinnedPartition() (*countingEngine, *Partition) {
	memory, store, p := newTestPartition(1 << 20)
	counter := &countingEngine{Engine: memory}
	store.engine = counter
	applyCommand(p, &logpb.Command{Body: &logpb.Command_Pin{Pin: &api.Pin{SnapshotId: 1}}})
	return counter, p
}

func TestSnapshotReadOfHotKeySkipsUnrelatedVersions(t *testing.T) {
	const incrementCount, maxStepCount = 2000, 50
	counter, p := newPinnedPartition()
	for range incrementCount {
		commitWrite(p, &api.Mutation{Kind: api.MutationKind_MUTATION_KIND_ADD, Key: []byte("hot"), Delta: 1})
	}
	for _, timestamp := range []int64{1, incrementCount / 2, incrementCount} {
		counter.stepCount = 0
		if actual := p.Rows.Get(View{Timestamp: timestamp}, []byte("hot")).Value; string(actual) != fmt.Sprint(timestamp) || counter.stepCount > maxStepCount {
			t.Errorf("Get returns %q after %d steps, expected %d after at most %d", actual, counter.stepCount, timestamp, maxStepCount)
		}
	}
}

func TestSnapshotPageSkipsUndoRecordsOfLaterPages(t *testing.T) {
	const rowCount, maxStepCount = 2000, 50
	counter, p := newPinnedPartition()
	for index := range uint32(rowCount) {
		commitWrite(p, &api.Mutation{Key: binary.BigEndian.AppendUint32(nil, index)})
	}
	if rows, _ := p.Rows.Scan(View{Timestamp: rowCount}, &api.RangeRead{Limit: 5}, nil); len(rows) != 5 || counter.stepCount > maxStepCount {
		t.Errorf("Scan returns %d rows after %d steps, expected 5 after at most %d", len(rows), counter.stepCount, maxStepCount)
	}
}
