package raftlog

import (
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/handoffdb/handoffdb/internal/protocol/logpb"
)

func newEntries(firstIndex uint64, terms ...uint64) (entries []Entry) {
	for offset, term := range terms {
		entries = append(entries, Entry{Index: firstIndex + uint64(offset), Term: term})
	}
	return entries
}

func listTerms(entries []Entry) (terms []uint64) {
	for _, entry := range entries {
		terms = append(terms, entry.Term)
	}
	return terms
}

// TestReplayRestoresLog appends, overwrites, compacts and checkpoints a log, and
// restarts from any state and any truncation that the checkpoints permit.
func TestReplayRestoresLog(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		log := &Log{Term: 1, Commit: 1, baseIndex: 1, baseTerm: 1}
		// terms[i] is the expected term of entry i.
		terms := []uint64{0, 1}
		var records []*logpb.LogRecord
		truncatableCount, durableIndex := 0, uint64(1)
		drawIndex := func(low, high uint64) uint64 { return rapid.Uint64Range(low, high).Draw(t, "index") }
		t.Repeat(map[string]func(*rapid.T){
			"append": func(t *rapid.T) {
				previous := drawIndex(log.Commit, log.GetLastIndex())
				if previous < log.GetLastIndex() {
					log.Term++
				}
				added := slices.Repeat([]uint64{log.Term}, rapid.IntRange(1, 4).Draw(t, "count"))
				entries := newEntries(previous+1, added...)
				log.AppendEntries(entries)
				terms, log.Commit = append(terms[:previous+1], added...), drawIndex(log.Commit, log.GetLastIndex())
				records = append(records, log.makeRecord(&writer{}, 1, entries))
			},
			"compact": func(*rapid.T) { log.compact(drawIndex(1, durableIndex)) },
			"checkpoint": func(*rapid.T) {
				truncatableCount, durableIndex = len(records), drawIndex(durableIndex, log.Commit)
				records = append(records, log.makeRecord(&writer{}, 1, log.ListAfter(durableIndex)))
			},
			"": func(t *rapid.T) {
				replayed, applied := &Log{}, drawIndex(durableIndex, log.Commit)
				for _, record := range records[rapid.IntRange(0, truncatableCount).Draw(t, "truncation"):] {
					replayed.ReplayRecord(record)
				}
				replayed.AlignWith(&logpb.PartitionState{AppliedIndex: applied, AppliedTerm: terms[applied]})
				for _, actual := range []*Log{log, replayed} {
					actualTerms := append([]uint64{actual.baseTerm}, listTerms(actual.entries)...)
					if actual.baseIndex > applied || !slices.Equal(actualTerms, terms[actual.baseIndex:]) || actual.Commit != log.Commit {
						t.Fatalf("the log has terms %v from index %d and commit %d, expected %v from index 0 and commit %d",
							actualTerms, actual.baseIndex, actual.Commit, terms, log.Commit)
					}
					if expected := len(terms[applied+1:]) * EntryOverheadBytes; actual.GetBytesAfter(applied) != expected {
						t.Fatalf("getBytesAfter(%d) = %d, expected %d", applied, actual.GetBytesAfter(applied), expected)
					}
				}
			},
		})
	})
}

func TestAlignmentDropsEntriesThatPredateSnapshot(t *testing.T) {
	for _, index := range []uint64{3, 9} {
		log := &Log{}
		log.ReplayRecord(&logpb.LogRecord{Term: 2, Vote: 2, Commit: 1, FirstIndex: 2, Entries: EncodeEntries(newEntries(2, 2, 2, 2))})
		isDropped := log.AlignWith(&logpb.PartitionState{AppliedIndex: index, AppliedTerm: 3})
		if last := log.GetLastPosition(); !isDropped || last.Index != index || last.Term != 3 || log.Commit != index || log.Term != 3 || log.Vote != 0 {
			t.Errorf("alignWith = %t and leaves %+v, expected an empty log after index %d of term 3, without a vote", isDropped, log, index)
		}
	}
}
