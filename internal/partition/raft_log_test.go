package partition

import (
	"slices"
	"testing"

	pb "go.etcd.io/raft/v3/raftpb"
	"pgregory.net/rapid"

	"github.com/handoffdb/handoffdb/internal/protocol/logpb"
)

func newEntries(firstIndex uint64, terms ...uint64) (entries []*pb.Entry) {
	for offset, term := range terms {
		entries = append(entries, &pb.Entry{Index: new(firstIndex + uint64(offset)), Term: new(term)})
	}
	return entries
}

func listTerms(entries []*pb.Entry) (terms []uint64) {
	for _, entry := range entries {
		terms = append(terms, entry.GetTerm())
	}
	return terms
}

// TestReplayRestoresLog appends, overwrites, compacts and checkpoints a log, and
// restarts from any state and any truncation that the checkpoints permit.
func TestReplayRestoresLog(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		log := &raftLog{term: 1, commit: 1, baseIndex: 1, baseTerm: 1}
		// terms[i] is the expected term of entry i.
		terms := []uint64{0, 1}
		var records []*logpb.LogRecord
		truncatableCount, durableIndex := 0, uint64(1)
		drawIndex := func(low, high uint64) uint64 { return rapid.Uint64Range(low, high).Draw(t, "index") }
		t.Repeat(map[string]func(*rapid.T){
			"append": func(t *rapid.T) {
				previous := drawIndex(log.commit, log.getLastIndex())
				if previous < log.getLastIndex() {
					log.term++
				}
				added := slices.Repeat([]uint64{log.term}, rapid.IntRange(1, 4).Draw(t, "count"))
				entries := newEntries(previous+1, added...)
				log.append(entries)
				terms, log.commit = append(terms[:previous+1], added...), drawIndex(log.commit, log.getLastIndex())
				records = append(records, log.makeRecord(1, entries))
			},
			"compact": func(*rapid.T) { log.compact(drawIndex(1, durableIndex)) },
			"checkpoint": func(*rapid.T) {
				truncatableCount, durableIndex = len(records), drawIndex(durableIndex, log.commit)
				records = append(records, log.makeRecord(1, log.listAfter(durableIndex)))
			},
			"": func(t *rapid.T) {
				replayed, applied := &raftLog{}, drawIndex(durableIndex, log.commit)
				for _, record := range records[rapid.IntRange(0, truncatableCount).Draw(t, "truncation"):] {
					replayed.replay(record)
				}
				replayed.alignWith(&logpb.PartitionState{AppliedIndex: applied, AppliedTerm: terms[applied]})
				for _, actual := range []*raftLog{log, replayed} {
					actualTerms := append([]uint64{actual.baseTerm}, listTerms(actual.entries)...)
					if actual.baseIndex > applied || !slices.Equal(actualTerms, terms[actual.baseIndex:]) || actual.commit != log.commit {
						t.Fatalf("the log has terms %v from index %d and commit %d, expected %v from index 0 and commit %d",
							actualTerms, actual.baseIndex, actual.commit, terms, log.commit)
					}
					if expected := len(terms[applied+1:]) * entryOverheadBytes; actual.getBytesAfter(applied) != expected {
						t.Fatalf("getBytesAfter(%d) = %d, expected %d", applied, actual.getBytesAfter(applied), expected)
					}
				}
			},
		})
	})
}

func TestAlignmentDropsEntriesThatPredateSnapshot(t *testing.T) {
	for _, index := range []uint64{3, 9} {
		log := &raftLog{}
		log.replay(&logpb.LogRecord{Term: 2, Vote: 2, Commit: 1, FirstIndex: 2, Entries: encodeEntries(newEntries(2, 2, 2, 2))})
		isDropped := log.alignWith(&logpb.PartitionState{AppliedIndex: index, AppliedTerm: 3})
		if last := log.getLastPosition(); !isDropped || last.Index != index || last.Term != 3 || log.commit != index || log.term != 3 || log.vote != 0 {
			t.Errorf("alignWith = %t and leaves %+v, expected an empty log after index %d of term 3, without a vote", isDropped, log, index)
		}
	}
}
