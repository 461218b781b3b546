package replication

import (
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/handoffdb/handoffdb/internal/partition/raftlog"
)

const (
	testEntryBytes  = 1000
	testMinLimit    = 4 * testEntryBytes
	testMaxLimit    = 64 * testEntryBytes
	testFollowerID  = 2
	testRoundTrip   = 2 * time.Millisecond
	testBacklogSize = 1000
)

// testSource is a leader with one follower. The follower applies what it acknowledges.
type testSource struct {
	*Follower
	replicator Replicator
	window     *sendWindow
	log        LogBounds
	baseIndex  uint64
	policy     SendPolicy

	isUrgent, isReading bool
	// receivedIndex is the end of the follower's log, and appends are in transit to it.
	receivedIndex                              uint64
	appends                                    []testAppend
	sentEntryCount, heartbeatCount, offerCount int
}

type testAppend struct{ previousIndex, lastIndex uint64 }

// newTestSource returns a leader whose follower has acknowledged the log's only entry.
func newTestSource(window *sendWindow) *testSource {
	s := &testSource{window: window, log: LogBounds{CommitIndex: 1, LastIndex: 1}, receivedIndex: 1}
	s.replicator = NewReplicator(s, s, &Windows{windowsByNodeID: map[uint64]*sendWindow{testFollowerID: window}}, func() {})
	s.Follower = s.replicator.GetFollower(testFollowerID)
	s.runTurn()
	s.deliverAppends()
	return s
}

// newLaggingSource returns a leader that has committed entryCount entries without its follower.
func newLaggingSource(window *sendWindow, entryCount uint64) *testSource {
	s := newTestSource(window)
	s.log.LastIndex += entryCount
	s.log.CommitIndex = s.log.LastIndex
	return s
}

func newTestWindow() *sendWindow { return newSendWindow(testMinLimit, testMaxLimit) }

func (s *testSource) GetLogBounds() LogBounds         { return s.log }
func (s *testSource) GetRetainedBase() uint64         { return s.baseIndex }
func (s *testSource) GetSendPolicy(uint64) SendPolicy { return s.policy }
func (s *testSource) IsAwaited(uint64) bool           { return s.isUrgent }
func (s *testSource) SendHeartbeats()                 { s.heartbeatCount++ }
func (s *testSource) OfferSnapshot(uint64) bool       { s.offerCount++; return true }

// GetRetainedTerm begins a term every ten entries.
func (s *testSource) GetRetainedTerm(index uint64) uint64 {
	if index < s.baseIndex || index > s.log.LastIndex {
		return 0
	}
	return 1 + index/10
}

func (s *testSource) ReadEntries(firstIndex uint64, maxBytes int) []raftlog.Entry {
	if s.isReading {
		return nil
	}
	entry := raftlog.Entry{Data: make([]byte, testEntryBytes-raftlog.EntryOverheadBytes)}
	return raftlog.LimitEntries(slices.Repeat([]raftlog.Entry{entry}, int(s.log.LastIndex+1-firstIndex)), maxBytes)
}

func (s *testSource) SendAppend(_, previousIndex uint64, entries []raftlog.Entry) {
	s.appends = append(s.appends, testAppend{previousIndex, previousIndex + uint64(len(entries))})
	s.sentEntryCount += len(entries)
}

func (s *testSource) runTurn() { s.SendAppends(s.log, false) }

func (s *testSource) respond(response Response, appliedIndex uint64) {
	response.AppliedIndex = appliedIndex
	s.HandleResponse(response, s.log.Now)
	s.runTurn()
}

func (s *testSource) answerHeartbeat() {
	s.respond(Response{IsHeartbeat: true}, s.receivedIndex)
}

func (s *testSource) deliverAppend(sent testAppend) {
	response := Response{Index: sent.lastIndex}
	if sent.previousIndex > s.receivedIndex {
		response = Response{IsRejected: true, Index: sent.previousIndex, HintIndex: s.receivedIndex}
	} else {
		s.receivedIndex = max(s.receivedIndex, sent.lastIndex)
	}
	s.respond(response, s.receivedIndex)
}

// deliverAppends takes one round trip.
func (s *testSource) deliverAppends() {
	appends := s.appends
	s.appends, s.log.Now = nil, s.log.Now+testRoundTrip
	for _, sent := range appends {
		s.deliverAppend(sent)
	}
}

func requireCount(t *testing.T, name string, actual, expected int) {
	t.Helper()
	if actual != expected {
		t.Fatalf("%s is %d, expected %d", name, actual, expected)
	}
}

func TestRepliesQueuedDuringPauseRepeatNoEntry(t *testing.T) {
	s := newTestSource(newTestWindow())
	for range 10 {
		s.log.LastIndex++
		s.runTurn()
	}
	s.policy, s.log.LastIndex, s.log.CommitIndex = PolicyUnreachable, 21, 21
	s.runTurn()
	s.policy = PolicyOpen
	for range 100 {
		s.answerHeartbeat()
	}
	requireCount(t, "the number of appends in transit", len(s.appends), 10+1)
	for len(s.appends) > 0 {
		s.deliverAppends()
	}
	requireCount(t, "matchIndex", int(s.matchIndex), 21)
	requireCount(t, "sentEntryCount", s.sentEntryCount, 20)
}

func TestLostAppendRepeatsItsSuccessorsOnce(t *testing.T) {
	s := newTestSource(newTestWindow())
	for range 10 {
		s.log.LastIndex++
		s.runTurn()
	}
	for s.appends = s.appends[1:]; len(s.appends) > 0; {
		s.deliverAppends()
	}
	requireCount(t, "matchIndex", int(s.matchIndex), 11)
	requireCount(t, "sentEntryCount", s.sentEntryCount, 20)
}

func TestFindCommonIndex(t *testing.T) {
	s := newLaggingSource(newTestWindow(), 99)
	s.baseIndex = 25
	for _, testCase := range []struct{ hintIndex, hintTerm, expected uint64 }{{55, 6, 55}, {55, 9, 55}, {55, 4, 39}, {55, 2, 24}, {10, 1, 10}, {55, 0, 55}} {
		if actual := s.findCommonIndex(testCase.hintIndex, testCase.hintTerm); actual != testCase.expected {
			t.Errorf("findCommonIndex(%d, %d) = %d, expected %d", testCase.hintIndex, testCase.hintTerm, actual, testCase.expected)
		}
	}
}

func TestCatchUpYieldsToLiveAndUrgentAppends(t *testing.T) {
	window := newTestWindow()
	live, first := newTestSource(window), newLaggingSource(window, testBacklogSize)
	background, urgent := newLaggingSource(window, testBacklogSize), newLaggingSource(window, testBacklogSize)
	urgent.isUrgent = true
	live.log.LastIndex += testBacklogSize
	sources := []*testSource{first, background, urgent, live}
	runTurns := func() {
		for _, s := range sources {
			s.runTurn()
		}
	}
	runTurns()
	requireCount(t, "the live sentEntryCount", live.sentEntryCount, testMaxLimit/testEntryBytes)
	first.deliverAppends()
	runTurns()
	requireCount(t, "the catch-up bytes while a live append waits", window.catchUpBytes, 0)
	live.replicator.Close()
	runTurns()
	requireCount(t, "the urgent sentEntryCount", urgent.sentEntryCount, testMinLimit/testEntryBytes)
	urgent.deliverAppends()
	runTurns()
	requireCount(t, "the background sentEntryCount", background.sentEntryCount, 0)
	urgent.replicator.Close()
	background.runTurn()
	requireCount(t, "the background sentEntryCount after the urgent catch-up", min(background.sentEntryCount, 1), 1)
}

func TestCatchUpLimitFollowsReceiverDelay(t *testing.T) {
	s := newLaggingSource(newTestWindow(), 10*testBacklogSize)
	s.runTurn()
	for range 20 {
		s.deliverAppends()
	}
	requireCount(t, "the limit of a fast receiver", s.window.catchUpLimit, testMaxLimit)
	for range 20 {
		s.log.Now += 2 * targetQueueDelay
		s.deliverAppends()
	}
	requireCount(t, "the limit of a slow receiver", s.window.catchUpLimit, testMinLimit)
	s.window.senderDelay = targetQueueDelay
	for range 20 {
		s.log.Now += 2 * targetQueueDelay
		s.deliverAppends()
	}
	requireCount(t, "the limit of a busy sender", s.window.catchUpLimit, testMaxLimit)
}

func TestCatchUpWaitsForReceiverToApply(t *testing.T) {
	s := newLaggingSource(newSendWindow(testMinLimit, testMinLimit), testBacklogSize)
	for s.runTurn(); len(s.appends) > 0; s.appends = s.appends[1:] {
		s.receivedIndex = s.appends[0].lastIndex
		s.respond(Response{Index: s.receivedIndex}, 1)
	}
	requireCount(t, "sentEntryCount without an apply", s.sentEntryCount, testMinLimit/testEntryBytes+1)
	requireCount(t, "heartbeatCount", s.heartbeatCount, 1)
	s.answerHeartbeat()
	requireCount(t, "sentEntryCount after the apply", s.sentEntryCount, 2*testMinLimit/testEntryBytes+1)
}

func TestSilentReplicaReturnsItsCredit(t *testing.T) {
	window := newTestWindow()
	silent, waiting := newLaggingSource(window, testBacklogSize), newLaggingSource(window, testBacklogSize)
	silent.runTurn()
	waiting.runTurn()
	requireCount(t, "sentEntryCount before creditTimeout", waiting.sentEntryCount, 0)
	silent.log.Now += creditTimeout
	silent.Tick(silent.log)
	silent.runTurn()
	waiting.runTurn()
	requireCount(t, "sentEntryCount after creditTimeout", waiting.sentEntryCount, testMinLimit/testEntryBytes)
}

func TestSnapshotIsOfferedOnceAfterAnswer(t *testing.T) {
	s := newLaggingSource(newTestWindow(), testBacklogSize)
	s.baseIndex = 100
	s.runTurn()
	requireCount(t, "offerCount before an answer", s.offerCount, 0)
	s.answerHeartbeat()
	s.answerHeartbeat()
	requireCount(t, "offerCount", s.offerCount, 1)
	s.receivedIndex = s.log.LastIndex - 1
	s.answerHeartbeat()
	s.deliverAppends()
	requireCount(t, "sentEntryCount after the snapshot", s.sentEntryCount, 1)
}

func TestFaultsLeakNoCredit(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		window := newTestWindow()
		sources := []*testSource{newTestSource(window), newTestSource(window), newTestSource(window)}
		runTick := func(s *testSource) {
			s.log.Now += 400 * time.Millisecond
			s.Tick(s.log)
		}
		actions := map[string]func(*rapid.T){}
		for name, action := range map[string]func(t *rapid.T, s *testSource){
			"append": func(t *rapid.T, s *testSource) { s.log.LastIndex += rapid.Uint64Range(1, 100).Draw(t, "entryCount") },
			"commit": func(_ *rapid.T, s *testSource) { s.log.CommitIndex = s.log.LastIndex },
			"tick":   func(_ *rapid.T, s *testSource) { runTick(s) },
			"lose":   func(_ *rapid.T, s *testSource) { s.appends = s.appends[len(s.appends)/2:] },
			"deliver": func(t *rapid.T, s *testSource) {
				if len(s.appends) > 0 {
					s.deliverAppend(rapid.SampledFrom(s.appends).Draw(t, "append"))
				}
			},
			"change": func(t *rapid.T, s *testSource) {
				s.policy = SendPolicy(rapid.IntRange(int(PolicyOpen), int(PolicyUnreachable)).Draw(t, "policy"))
				s.isUrgent, s.isReading = rapid.Bool().Draw(t, "isUrgent"), rapid.Bool().Draw(t, "isReading")
			},
			"replace follower": func(_ *rapid.T, s *testSource) {
				s.replicator.RemoveFollower(testFollowerID)
				s.Follower, s.appends = s.replicator.GetFollower(testFollowerID), nil
			},
		} {
			actions[name] = func(t *rapid.T) {
				s := sources[rapid.IntRange(0, len(sources)-1).Draw(t, "source")]
				action(t, s)
				s.runTurn()
				if window.liveBytes > 2*testMaxLimit || window.catchUpBytes > 2*testMaxLimit {
					t.Fatalf("the window is %+v, expected at most one append above %d bytes", window, testMaxLimit)
				}
			}
		}
		t.Repeat(actions)
		for range 300 {
			for _, s := range sources {
				s.policy, s.isReading, s.log.CommitIndex = PolicyOpen, false, s.log.LastIndex
				s.Tick(s.log)
				s.runTurn()
				s.deliverAppends()
			}
		}
		for _, s := range sources {
			if s.matchIndex != s.log.LastIndex || window.liveBytes != 0 || window.catchUpBytes != 0 || window.catchUpCount != 0 || window.ticketCounts != [appendClassCount]int{} {
				t.Fatalf("matchIndex is %d and the window %+v, expected %d and no credit in use", s.matchIndex, window, s.log.LastIndex)
			}
		}
	})
}
