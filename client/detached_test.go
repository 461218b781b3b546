package client

import (
	"bytes"
	"context"
	"errors"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/base/platform/platformtest"
	"github.com/handoffdb/handoffdb/internal/txnclient"
)

var undecided = &api.Response{Outcome: &api.Outcome{}}

// newTokenState returns a transaction with epochs 11 and 21 on both partitions, whose
// commit has sequence number 3.
func newTokenState() *api.TransactionToken {
	id := api.NewTransactionID(1, 0, 1)
	return &api.TransactionToken{Id: id[:], TimeoutMs: 10_000, Sequence: 2, Participants: []*api.TokenParticipant{
		{PartitionId: 1, RangeGeneration: 1, End: []byte("m"), Epoch: 11},
		{PartitionId: 2, RangeGeneration: 1, Start: []byte("m"), Epoch: 21},
	}}
}

func newPreparedWith(timestamp int64, participants ...uint64) *api.Response {
	response := newPrepared(timestamp)
	response.Outcome.Participants = participants
	return response
}

func TestDetachedCommitTakesOneRoundTrip(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.expect("p1 commit #3 epoch=11 [1 2] put(a=4)", newPreparedWith(10, 1, 2))
		s.expect("p2 commit #3 epoch=21 [1 2]", newPreparedWith(20, 2, 1))
		s.expect("p1 finish committed @20 [1 2]", nil)
		s.expect("p2 finish committed @20 [1 2]", nil)
		s.requireSuccess(s.client.CommitDetached(s.ctx, txnclient.EncodeToken(newTokenState()), Put([]byte("a"), []byte("4"))))
	})
}

func TestDetachedCommitDistrustsVotesForAnotherParticipantList(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.expect("p1 commit #3 epoch=11 [1 2]", newPreparedWith(10, 1, 2, 3))
		s.expect("p2 commit #3 epoch=21 [1 2]", newPreparedWith(20, 1, 2))
		s.expect("p1 status settle", refused)
		s.expect("p1 finish aborted", nil)
		s.expect("p2 finish aborted", nil)
		s.requireAborted(s.client.CommitDetached(s.ctx, txnclient.EncodeToken(newTokenState())), ErrSettled)
	})
}

func TestDetachedCommitAsksHomeBeforeItAddsParticipant(t *testing.T) {
	state := newTokenState()
	state.Participants = state.Participants[:1]
	t.Run("first copy", func(t *testing.T) {
		runScenario(t, func(s *scenario) {
			s.expect("p1 status", undecided)
			s.expect("p1 commit #3 epoch=11 [1 2]", newPreparedWith(10, 1, 2))
			s.expect("p2 commit #3 [1 2] add(x+1)", newPreparedWith(20, 1, 2))
			s.expect("p1 finish committed @20 [1 2]", nil)
			s.expect("p2 finish committed @20 [1 2]", nil)
			s.requireSuccess(s.client.CommitDetached(s.ctx, txnclient.EncodeToken(state), Add([]byte("x"), 1)))
		})
	})
	t.Run("resent copy", func(t *testing.T) {
		runScenario(t, func(s *scenario) {
			s.expect("p1 status", newCommitted(20))
			s.expect("p1 status settle", newCommitted(20))
			s.requireSuccess(s.client.CommitDetached(s.ctx, txnclient.EncodeToken(state), Add([]byte("x"), 1)))
		})
	})
}

func TestDetachedCallNeverAbortsWithoutTheHome(t *testing.T) {
	statement := &api.Statement{Keys: []*api.KeyRead{{Key: []byte("x")}}}
	// record answers statements with response, and returns the other requests.
	record := func(s *scenario, response *api.Response) *[]string {
		var others []string
		s.SetFallback(func(text string, request *api.Request) *api.Response {
			if request.GetStatement() != nil {
				return response
			}
			others = append(others, text)
			return newCommitted(9)
		})
		return &others
	}
	t.Run("timeout", func(t *testing.T) {
		runScenario(t, func(s *scenario) {
			others := record(s, nil)
			ctx, cancel := context.WithTimeout(s.ctx, 50*time.Millisecond)
			defer cancel()
			_, _, err := s.client.ExecuteDetached(ctx, txnclient.EncodeToken(newTokenState()), statement)
			checkErrorType[*OutcomeUnknownError](s, err)
			if synctest.Wait(); len(*others) > 0 {
				s.Errorf("requests after the timeout are %q, expected none", *others)
			}
		})
	})
	t.Run("statement that arrives after the commit", func(t *testing.T) {
		runScenario(t, func(s *scenario) {
			others := record(s, newPrepared(9))
			_, _, err := s.client.ExecuteDetached(s.ctx, txnclient.EncodeToken(newTokenState()), statement)
			if actual := strings.Join(*others, ","); !errors.Is(err, ErrCommitted) || actual != "n1 p1 status settle" {
				s.Errorf("error is %v after requests %q, expected %v after one status query", err, actual, ErrCommitted)
			}
		})
	})
}

func TestTokenFromNewerCacheRefreshesRoutes(t *testing.T) {
	runScenario(t, func(s *scenario) {
		state := newTokenState()
		state.Participants = []*api.TokenParticipant{{PartitionId: 1, RangeGeneration: 2, End: []byte("f"), Epoch: 11}}
		s.splitFirstPartition()
		s.expect("p1 locate", &api.Response{Route: platformtest.NewRoute(1, 2, "", "f")})
		s.expect("p1 status", undecided)
		s.expect("p1/2 commit #3 epoch=11 [1 3]", newPreparedWith(10, 1, 3))
		s.expect("p3/2 commit #3 [1 3] add(g+1)", newPreparedWith(20, 1, 3))
		s.expect("p1 finish committed @20 [1 3]", nil)
		s.expect("p3 finish committed @20 [1 3]", nil)
		s.requireSuccess(s.client.CommitDetached(s.ctx, txnclient.EncodeToken(state), Add([]byte("g"), 1)))
	})
}

func TestMalformedTokenIsRefused(t *testing.T) {
	modify := func(change func(*api.TransactionToken)) Token {
		state := newTokenState()
		change(state)
		return txnclient.EncodeToken(state)
	}
	valid := txnclient.EncodeToken(newTokenState())
	testCases := map[string]Token{
		"empty":        nil,
		"truncated":    valid[:len(valid)-1],
		"changed byte": bytes.Replace(valid, []byte("m"), []byte("n"), 1),
		"oversized": modify(func(state *api.TransactionToken) {
			state.Participants[1].End = bytes.Repeat([]byte("z"), MaxTokenBytes)
		}),
		"short ID":           modify(func(state *api.TransactionToken) { state.Id = state.Id[1:] }),
		"no participants":    modify(func(state *api.TransactionToken) { state.Participants = nil }),
		"no home":            modify(func(state *api.TransactionToken) { state.Participants = state.Participants[1:] }),
		"no timeout":         modify(func(state *api.TransactionToken) { state.TimeoutMs = 0 }),
		"overlapping ranges": modify(func(state *api.TransactionToken) { state.Participants[0].End = nil }),
		"metadata partition": modify(func(state *api.TransactionToken) { state.Participants[1].PartitionId = api.MetadataPartitionID }),
	}
	for name, token := range testCases {
		t.Run(name, func(t *testing.T) {
			runScenario(t, func(s *scenario) { checkErrorType[*InvalidError](s, s.client.CommitDetached(s.ctx, token)) })
		})
	}
}
