package client

import (
	"context"
	"testing"
	"time"

	"github.com/handoffdb/handoffdb/api"
)

func TestUnansweredCommitOfListedReaderHasUnknownOutcome(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.expect("p1 statement #1 lock(a)", newValues(11, "5"))
		// The answer to every commit that the leader would log is lost.
		s.SetFallback(func(_ string, request *api.Request) *api.Response {
			if commit := request.GetCommit(); commit.GetReadOnly() && commit.AcceptsRecordRequest {
				return &api.Response{RecordRequired: true}
			}
			return nil
		})
		txn := s.client.Begin()
		s.lockKeys(txn, "a", "5")
		ctx, cancel := context.WithTimeout(s.ctx, time.Second)
		defer cancel()
		checkErrorType[*OutcomeUnknownError](s, txn.Commit(ctx))
	})
}
