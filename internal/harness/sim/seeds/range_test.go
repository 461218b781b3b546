package seeds

import (
	"fmt"
	"io"
	"testing"
	"time"

	"github.com/handoffdb/handoffdb/client"
	"github.com/handoffdb/handoffdb/internal/harness/sim"
)

func TestRangeSeeds(t *testing.T) {
	t.Parallel()
	runSeeds(t, runRangeSeed, *sim.SeedCount/4, []string{"range_commits", "contexts_rebuilt", "takeovers_planned", "step_split_entry"})
}

var plantedRangeBugs = []plantedBug{
	{"a reverse page that is locked like a forward one", "txn/statement_scan.go", []replacement{{
		"covered := page.GetCoveredPart(resumeKey)", "covered := (&api.RangeRead{Start: page.Start, End: page.End}).GetCoveredPart(resumeKey)",
	}}},
	{"a range delete that is not replayed", "../client/rebuild.go", []replacement{{
		"p.log = append(p.log, logEntry{page: logged})", "if !covered.Delete { p.log = append(p.log, logEntry{page: logged}) }",
	}}},
	{"a range delete that skips a row", "txn/statement_scan.go", []replacement{{"m.bufferWrites(c, deletes)", "m.bufferWrites(c, deletes[min(1, len(deletes)):])"}}},
}

// runRangeSeed changes the leaders and splits the partitions of a transaction that has read one
// reverse page and deleted a range of several pages. Another transaction then writes into one of them.
func runRangeSeed(seed uint64, trace io.Writer) sim.Result {
	return sim.RunScriptSeed(seed, trace, sim.NewScriptConfig(), func(s *sim.Script) {
		const rowCount = 600
		formatKey := func(prefix string, index int) []byte { return fmt.Appendf(nil, "%s%03d", prefix, index) }
		var puts []client.Operation
		for index := range rowCount {
			puts = append(puts, client.Put(formatKey("a", index), nil), client.Put(formatKey("n", index), nil))
		}
		s.RequireSuccess("write the rows", s.Store.Apply(s.NewContext(), puts...))

		txn := s.Store.Begin()
		for _, err := range txn.ScanReverse(s.NewContext(), []byte("a"), []byte("b")) {
			s.RequireSuccess("read the last row", err)
			break
		}
		deletion := s.Control.StartTask(func() error { return txn.DeleteRange(s.NewContext(), []byte("n"), []byte("o")) })
		for index, prefix := range []string{"n", "a"} {
			s.SleepFor(s.DrawDuration(0, 10*time.Millisecond))
			switch partitionID := uint64(2 - index); s.DrawInt(0, 2) {
			case 0:
				s.TransferLeader(partitionID, uint64(s.DrawInt(1, 3)))
			case 1:
				s.SplitAtKey(formatKey(prefix, s.DrawInt(0, rowCount)))
			default:
				leader := s.GetMachine(s.LocatePartition(partitionID).LeaderId)
				leader.RestartFrom(leader.Image)
			}
		}
		deleteErr := s.WaitForTask("the range delete", deletion)

		writtenKey := sim.DrawElement(s.Scheduler, formatKey("a", rowCount-1), formatKey("a", rowCount), formatKey("n", rowCount))
		writeErr := s.Store.Put(s.Control.NewTimeoutContext(time.Second), writtenKey, []byte("written"))
		commitErr := txn.Commit(s.NewContext())
		s.Require(commitErr == nil || client.IsRetryable(commitErr), "the commit failed with %v, and the range delete with %v", commitErr, deleteErr)
		s.Require(commitErr != nil || writeErr != nil || writtenKey[0] == 'n', "key %q was written while a transaction that commits had read it", writtenKey)

		expectedCount, actualCount := rowCount, 0
		if commitErr == nil {
			expectedCount = 0
			s.Counters["range_commits"]++
		}
		for _, err := range s.Store.ScanReverse(s.NewContext(), []byte("n"), formatKey("n", rowCount), 0) {
			s.RequireSuccess("read the deleted range", err)
			actualCount++
		}
		s.Require(actualCount == expectedCount, "the range has %d rows after a commit that returned %v, expected %d", actualCount, commitErr, expectedCount)
		if commitErr == nil && writeErr == nil {
			_, isFound, err := s.Store.Get(s.NewContext(), writtenKey)
			s.Require(err == nil && !isFound, "key %q precedes the range delete, but reads as found = %t, %v", writtenKey, isFound, err)
		}
	})
}
