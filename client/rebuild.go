package client

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"slices"

	"github.com/handoffdb/handoffdb/api"
)

const (
	// maxLogBytes bounds what a transaction retains for rebuilds. A larger one
	// aborts in a failover. Any part of a log fits in one statement.
	maxLogBytes = 1 << 20
	// maxConsecutiveLosses bounds the rebuilds for one request, so that a partition
	// whose leaders keep failing cannot occupy a transaction until its timeout.
	maxConsecutiveLosses = 8
)

// digest stands for a value that was read. It is zero for an absent key.
type digest [sha256.Size]byte

func digestValue(value *api.Value) digest {
	if !value.Found {
		return digest{}
	}
	return sha256.Sum256(value.Value)
}

// logEntry is one acknowledged write, key read or page read. It is immutable.
type logEntry struct {
	mutation *api.Mutation
	read     *api.KeyRead
	digest   digest
	page     *loggedPage
}

// loggedPage holds all rows of [start, end). Each has its own digest, so that the
// page can be divided after a split.
type loggedPage struct {
	start, end []byte
	// rows ascends by key.
	rows []loggedRow
	// isDeleted is set for a range delete, which has returned no rows. Its replay deletes those that exist then.
	isDeleted bool
}

type loggedRow struct {
	key    []byte
	digest digest
}

// logStatement retains what is needed to repeat an acknowledged statement.
func (t *Txn) logStatement(p *participant, statement *api.Statement, result *api.ReadResult) {
	if !t.canRebuild {
		return
	}
	p.log = slices.Grow(p.log, len(statement.Mutations)+len(result.GetValues()))
	for _, mutation := range statement.Mutations {
		p.log = append(p.log, logEntry{mutation: mutation})
		t.logBytes += getRowSize(mutation.Key, mutation.Value)
	}
	for index, value := range result.GetValues() {
		p.log = append(p.log, logEntry{read: statement.Keys[index], digest: digestValue(value)})
		t.logBytes += getRowSize(statement.Keys[index].Key, nil) + sha256.Size
	}
	if statement.Range != nil {
		covered := statement.Range.GetCoveredPart(result.GetResumeKey())
		logged := &loggedPage{start: covered.Start, end: covered.End, isDeleted: covered.Delete}
		t.logBytes += len(logged.start) + len(logged.end) + sha256.Size
		for _, row := range result.GetRows() {
			logged.rows = append(logged.rows, loggedRow{bytes.Clone(row.Key), sha256.Sum256(row.Value)})
			t.logBytes += getRowSize(row.Key, nil) + sha256.Size
		}
		if covered.Reverse {
			slices.Reverse(logged.rows)
		}
		p.log = append(p.log, logEntry{page: logged})
	}
	if t.logBytes > maxLogBytes {
		t.canRebuild = false
		for _, p := range t.participants {
			p.log = nil
		}
	}
}

// filterLog returns the part of log inside span.
func filterLog(log []logEntry, span *api.Descriptor) (kept []logEntry) {
	for _, entry := range log {
		switch {
		case entry.mutation != nil && span.ContainsKey(entry.mutation.Key), entry.read != nil && span.ContainsKey(entry.read.Key):
			kept = append(kept, entry)
		case entry.page != nil && span.Overlaps(entry.page.start, entry.page.end):
			part := &loggedPage{isDeleted: entry.page.isDeleted, rows: filterByKey(entry.page.rows, span, func(row loggedRow) []byte { return row.key })}
			part.start, part.end = span.ClampRange(entry.page.start, entry.page.end)
			kept = append(kept, logEntry{page: part})
		}
	}
	return kept
}

// startRebuild makes p replay its whole log into a new context.
func (t *Txn) startRebuild(p *participant) error {
	if !t.canRebuild || p.rebuildCount == maxConsecutiveLosses {
		return &AbortedError{t.id, ErrContextLost}
	}
	t.client.counters.rebuilds.Add(1)
	p.rebuildCount++
	p.epoch, p.replay = 0, slices.Clone(p.log)
	return nil
}

// newReplayStatement returns a statement that repeats a prefix of replay: writes,
// followed by either key reads or one page.
func newReplayStatement(replay []logEntry) *api.Statement {
	statement := &api.Statement{}
	for ; len(replay) > 0 && replay[0].mutation != nil; replay = replay[1:] {
		statement.Mutations = append(statement.Mutations, replay[0].mutation)
	}
	if len(replay) > 0 && replay[0].page != nil {
		statement.Range = &api.RangeRead{Start: replay[0].page.start, End: replay[0].page.end, Delete: replay[0].page.isDeleted}
	}
	for ; len(replay) > 0 && replay[0].read != nil && len(statement.Keys) < api.MaxPageRows; replay = replay[1:] {
		statement.Keys = append(statement.Keys, replay[0].read)
	}
	return statement
}

// advanceReplay compares the result of a replay statement with the log, and
// removes what it has covered from p.replay.
func (t *Txn) advanceReplay(p *participant, statement *api.Statement, result *api.ReadResult) error {
	p.replay = p.replay[len(statement.Mutations):]
	for _, value := range result.GetValues() {
		if entry := p.replay[0]; digestValue(value) != entry.digest {
			return &AbortedError{t.id, fmt.Errorf("%w: key %q has changed", ErrContextLost, entry.read.Key)}
		}
		p.replay = p.replay[1:]
	}
	if statement.Range == nil {
		return nil
	}
	logged, actual := p.replay[0].page, newPage(statement.Range, result)
	coveredCount := slices.IndexFunc(logged.rows, func(row loggedRow) bool { return !api.IsBeforeEnd(row.key, actual.boundary) })
	if coveredCount < 0 {
		coveredCount = len(logged.rows)
	}
	isEqual := slices.EqualFunc(logged.rows[:coveredCount], actual.rows, func(expected loggedRow, row *api.Row) bool {
		return bytes.Equal(expected.key, row.Key) && expected.digest == sha256.Sum256(row.Value)
	})
	switch {
	case !isEqual:
		return &AbortedError{t.id, fmt.Errorf("%w: range [%q, %q) has changed", ErrContextLost, logged.start, logged.end)}
	case statement.Range.EndsAt(actual.boundary):
		p.replay = p.replay[1:]
	default:
		p.replay[0].page = &loggedPage{actual.boundary, logged.end, logged.rows[coveredCount:], logged.isDeleted}
	}
	return nil
}
