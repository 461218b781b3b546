package seeds

import (
	"encoding/json"
	"flag"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"testing"

	"github.com/handoffdb/handoffdb/internal/harness/sim"
)

// plantedBugSeedCount bounds the search for one planted bug. It is many times the
// number of seeds that the rarest one needs on average.
const plantedBugSeedCount = 10_000

var plantsBugs = flag.Bool("sim.planted-bugs", false, "run TestSimulatorFindsPlantedBugs, which builds the simulator once for each bug")

// replacement changes text that occurs exactly once in a file.
type replacement struct{ original, mutated string }

// plantedBug is a change of one production file, relative to internal.
type plantedBug struct {
	name         string
	path         string
	replacements []replacement
}

// plantedScenarios lists each seeded test with the bugs that it must find.
var plantedScenarios = []struct {
	testName string
	run      func(uint64, io.Writer) sim.Result
	bugs     []plantedBug
}{
	{"TestSeeds", sim.RunSeed, plantedBugs},
	{"TestReplicaCheckSeeds", runReplicaCheckSeed, plantedDigestBugs},
	{"TestLateCopySeeds", runLateCopySeed, plantedLateCopyBugs},
	{"TestFencedCopySeeds", runFencedCopySeed, plantedFencedCopyBugs},
	{"TestRangeSeeds", runRangeSeed, plantedRangeBugs},
	{"TestWrongClockSeeds", runWrongClockSeed, plantedWallClockBugs},
	{"TestFeedSeeds", runFeedSeed, plantedFeedBugs},
	{"TestForkSeeds", runForkSeed, plantedForkBugs},
	{"TestNamedSnapshotSeeds", runNamedSnapshotSeed, plantedNamedSnapshotBugs},
	{"TestReelectionSeeds", runReelectionSeed, plantedReelectionBugs},
	{"TestResentCommitSeeds", runResentCommitSeed, plantedResentCommitBugs},
	{"TestLossCountSeeds", runLossCountSeed, plantedLossCountBugs},
	{"TestAddedParticipantSeeds", runAddedParticipantSeed, plantedAddedParticipantBugs},
	{"TestListedReaderSeeds", runListedReaderSeed, plantedListingBugs},
	{"TestChangedStatementSeeds", runChangedStatementSeed, plantedStatementBugs},
	{"TestLateFirstStatementSeeds", runLateFirstStatementSeed, plantedLateStatementBugs},
	{"TestReceiptSeeds", runReceiptSeed, plantedReceiptBugs},
	{"TestRegionOutageSeeds", runRegionOutageSeed, plantedRegionBugs},
	{"TestDelayedSealSeeds", runDelayedSealSeed, plantedSealBugs},
	{"TestUnservedTermSeeds", runUnservedTermSeed, plantedUnservedTermBugs},
	{"TestVolatileHandoffSeeds", runVolatileHandoffSeed, plantedVolatileHandoffBugs},
	{"TestMistakeSeeds", runMistakeSeed, plantedMarkBugs},
	{"TestCopiedDiskSeeds", runCopiedDiskSeed, plantedCopyBugs},
	{"TestLateEvidenceSeeds", runLateEvidenceSeed, plantedDiskCheckBugs},
	{"TestUnsharedEvidenceSeeds", runUnsharedEvidenceSeed, plantedVoterCheckBugs},
	{"TestConnectingPeerSeeds", runConnectingPeerSeed, plantedConnectingPeerBugs},
	{"TestDroppedTailSeeds", runDroppedTailSeed, plantedTailBugs},
	{"TestDroppedSplitSeeds", runDroppedSplitSeed, plantedDroppedSplitBugs},
	{"TestSplitOffRowsSeeds", runSplitOffRowsSeed, plantedSplitOffRowsBugs},
	{"TestSupersededLearnerSeeds", runSupersededLearnerSeed, plantedPromotionBugs},
	{"TestForgottenAcknowledgementSeeds", runForgottenAcknowledgementSeed, plantedRecoveryCountBugs},
	{"TestDemotedVotersSeeds", runDemotedVotersSeed, plantedCopyCountBugs},
	{"TestJointResizeSeeds", runJointResizeSeed, plantedResizeBugs},
	{"TestSilentClientSeeds", runSilentClientSeed, plantedSilentClientBugs},
	{"TestSlowClientSeeds", runSlowClientSeed, plantedSlowClientBugs},
	{"TestAbortFenceSeeds", runAbortFenceSeed, plantedAbortFenceBugs},
	{"TestPurgeSeeds", runPurgeSeed, plantedPurgeBugs},
	{"TestSnapshotOrderSeeds", runSnapshotOrderSeed, plantedCutBugs},
}

var plantedBugs = []plantedBug{
	{"a frame whose entries share a buffer", "partition/consensus/frame.go", []replacement{{
		"raftlog.CloneData(d.entries)",
		"for index := range d.entries { d.entries[index].Data = d.entries[0].Data }",
	}}},
	{"a reverse snapshot read without undo records", "storage/history.go", []replacement{{"if !iterator.Previous() {", "if true {"}}},
	{"a failed condition that is reported as passed", "../api/condition_report.go", []replacement{{"r.addKey(&r.outcome.OtherFailedKeys, key)", "r.addKey(&r.outcome.PassedKeys, key)"}}},
	{"an append behind an entry of another term", "partition/consensus/follower.go", []replacement{{
		"if !g.hasEntry(message.index, message.logTerm) {",
		"if message.index > g.getLastIndex() {",
	}}},
	{"a delayed append that truncates the log", "partition/consensus/follower.go", []replacement{{
		"for len(entries) > 0 && g.hasEntry(entries[0].Index, entries[0].Term) {",
		"for false {",
	}}},
	{"a follower that commits beyond the append", "partition/consensus/follower.go", []replacement{{
		"g.commitThrough(min(message.commitIndex, matchIndex))",
		"g.commitThrough(min(message.commitIndex, g.getLastIndex()))",
	}}},
	{"a commit without a quorum", "partition/consensus/leader.go", []replacement{{
		"index := g.findQuorumValue(g.current.commitIndex, getMatchIndex)",
		"index := max(g.findQuorumValue(g.current.commitIndex, getMatchIndex), g.GetMatchIndex(g.nodeID))",
	}}},
	{"a confirmation without a quorum", "partition/consensus/leader.go", []replacement{{
		"if len(g.getMembers().Voters) == 1 {",
		"if g.getOutput().ConfirmedRound = round; false {",
	}}},
	{"acknowledging before sync", "partition/ready.go", []replacement{{
		"r.log.CallAfterSync(func() { r.deliverResponses(output) })",
		"r.deliverResponses(output)",
	}}},
	{"dropping read locks from a handoff", "txn/exporter.go", []replacement{{
		"Locks: exportLocks(c),",
		`Locks: func() (kept []*logpb.Lock) {
			const sharedMode = 1
			for _, held := range exportLocks(c) {
				if held.Mode != sharedMode {
					kept = append(kept, held)
				}
			}
			return kept
		}(),`,
	}}},
	// The handoff stays in the state until the next one replaces it.
	{"reusing a consumed handoff", "storage/apply.go", []replacement{{
		"if entry.Term > p.State.AppliedTerm {",
		"if false {",
	}}},
	{"a status answer without an abort record", "txn/status.go", []replacement{{
		"case c == nil && m.refuseIfForeign(call, id):",
		`case c == nil:
			aborted := api.NewAbortedOutcome(api.AbortCause_ABORT_CAUSE_SETTLED)
			m.leader.ConfirmLeadership(func() { call.Respond(&api.Response{Outcome: aborted}) })
		case false:`,
	}}},
	// A participant ignores its record of a committed transaction.
	{"a duplicate prepare", "txn/statement.go", []replacement{{
		"if m.reportRecord(call, id, c) {",
		`isDuplicate := len(call.GetRequest().GetCommit().GetParticipants()) > 1 && c == nil && m.partition.Outcomes.Get(id).IsCommitted()
		if !isDuplicate && m.reportRecord(call, id, c) {`,
	}}},
	{"flushing rows without their applied index", "storage/store.go", []replacement{{
		"case slices.ContainsFunc(deferredSpans,",
		"case false && slices.ContainsFunc(deferredSpans,",
	}}},
	{"a new leader without reservations", "txn/escrow.go", []replacement{{
		"if isAdd(write) {",
		"if false {",
	}}},
	{"refusing an undecided Add", "txn/commit.go", []replacement{{
		"if !areDecided {",
		"if !areDecided { c.commit.report.AddFailure(c.GetAwaitedLock().Key); m.logOutcome(c, c.commit.report.Finish(nil))",
	}}},
	{"voting from an old disk", "partition/election.go", []replacement{{
		"if r.rejoin.IsBelowFloor(request.GetCandidatePosition()) {",
		"if false {",
	}}},
}

// plantedMarkBugs need more lost disks than TestSeeds draws.
var plantedMarkBugs = []plantedBug{
	{"an empty replica without a mark", "partition/rejoin/intact_ranges.go", []replacement{{
		"	if partition == nil || partition.Id == api.MetadataPartitionID {\n		return true, false",
		"	if true {\n		return false, false",
	}}},
	{"an abort for a lost record", "storage/unsafe_recovery.go", []replacement{{
		"survivor.State.LostBefore, max(state.ExpiryTimestamp, lostBefore),",
		"0, state.ExpiryTimestamp,",
	}}},
}

// plantedPurgeBugs need a transaction that stays prepared for longer than the retention.
var plantedPurgeBugs = []plantedBug{
	{"purging the outcomes that name a silent partition", "txn/purge/summary.go", []replacement{{
		"timestamp >= s.ResolvedBefore || s.IsSilent(partitionID)",
		"timestamp >= s.ResolvedBefore",
	}}},
	{"resolved before a prepared transaction", "partition/purge.go", []replacement{{
		"r.state.Clock.GetClosedTimestamp() + 1",
		"r.state.State.Clock + 1",
	}}},
}

// mutateSource returns the absolute path of the bug's file, and its mutated text.
func (b plantedBug) mutateSource(t *testing.T) (path, text string) {
	t.Helper()
	path, err := filepath.Abs(filepath.Join("..", "..", "..", b.path))
	if err != nil {
		t.Fatal(err)
	}
	source, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	text = string(source)
	for _, change := range b.replacements {
		if count := strings.Count(text, change.original); count != 1 {
			t.Fatalf("%s contains %q %d times, expected once; update the planted bug %q", b.path, change.original, count, b.name)
		}
		text = strings.Replace(text, change.original, change.mutated, 1)
	}
	return path, text
}

// buildMutant returns the path of a test binary that contains the bug.
func (b plantedBug) buildMutant(t *testing.T) string {
	t.Helper()
	directory := t.TempDir()
	writeFile := func(name string, content []byte) string {
		path := filepath.Join(directory, name)
		if err := os.WriteFile(path, content, 0o600); err != nil {
			t.Fatal(err)
		}
		return path
	}
	path, text := b.mutateSource(t)
	overlay, err := json.Marshal(map[string]any{"Replace": map[string]string{path: writeFile("mutant.go", []byte(text))}})
	if err != nil {
		t.Fatal(err)
	}
	binary := filepath.Join(directory, "mutant.test")
	build := exec.CommandContext(t.Context(), "go", "test", "-c", "-overlay", writeFile("overlay.json", overlay), "-o", binary, ".")
	if output, err := build.CombinedOutput(); err != nil {
		t.Fatalf("the mutant does not compile: %v\n%s", err, output)
	}
	return binary
}

func TestPlantedBugsMatchSource(t *testing.T) {
	t.Parallel()
	for _, scenario := range plantedScenarios {
		for _, bug := range scenario.bugs {
			t.Run(bug.name, func(t *testing.T) { bug.mutateSource(t) })
		}
	}
}

func TestSimulatorFindsPlantedBugs(t *testing.T) {
	t.Parallel()
	if !*plantsBugs {
		t.Skip("needs -sim.planted-bugs")
	}
	for _, scenario := range plantedScenarios {
		findPlantedBugs(t, scenario.bugs, scenario.testName, scenario.run)
	}
}

// findPlantedBugs requires the test testName, whose scenario is run, to fail with each of bugs.
func findPlantedBugs(t *testing.T, bugs []plantedBug, testName string, run func(uint64, io.Writer) sim.Result) {
	failurePattern := regexp.MustCompile(`seed (\d+) failed .*`)
	for _, bug := range bugs {
		t.Run(bug.name, func(t *testing.T) {
			t.Parallel()
			output, err := exec.CommandContext(t.Context(), bug.buildMutant(t), "-test.run=^"+testName+"$", "-sim.max-failures=1",
				fmt.Sprint("-sim.first-seed=", *sim.FirstSeed), fmt.Sprint("-sim.seed-count=", plantedBugSeedCount)).CombinedOutput()
			match := failurePattern.FindSubmatch(output)
			if match == nil {
				t.Fatalf("none of %d seeds failed; the mutant returned %v:\n%s", plantedBugSeedCount, err, output)
			}
			t.Logf("%.300s", match[0])
			seed, err := strconv.ParseUint(string(match[1]), 10, 64)
			if err != nil {
				t.Fatal(err)
			}
			if failure := run(seed, nil).Failure; failure != nil {
				t.Errorf("seed %d also fails without the bug: %v", seed, failure)
			}
		})
	}
}
