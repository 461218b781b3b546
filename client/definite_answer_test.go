package client

import (
	"context"
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/base/platform/platformtest"
	"github.com/handoffdb/handoffdb/internal/txnclient"
)

// runScenarioWithIdentity is runScenario in a cluster that has an identity, and so takes
// the ID and the token of newChildToken for those of format version 1.
func runScenarioWithIdentity(t *testing.T, body func(*scenario)) {
	runScenario(t, func(s *scenario) {
		var err error
		s.client, err = Connect(s.GetContext(), Config{Endpoints: platformtest.Endpoints, ClusterIdentity: "0123456789abcdef0123456789abcdef"})
		s.requireSuccess(err)
		defer s.client.Close()
		body(s)
	})
}

// newChildToken returns a transaction whose home is the child of splitFirstPartition.
func newChildToken() (TransactionID, Token) {
	id := api.NewTransactionID(1, 0, 3)
	return id, txnclient.EncodeToken(&api.TransactionToken{Id: id[:], TimeoutMs: 60_000, Participants: []*api.TokenParticipant{
		{PartitionId: 3, RangeGeneration: 2, Start: []byte("f"), End: []byte("m")},
	}})
}

func TestSilenceDoesNotProveThatPartitionIsAbsent(t *testing.T) {
	id, token := newChildToken()
	for name, getStatus := range map[string]func(*scenario) (Status, error){
		"status":   func(s *scenario) (Status, error) { return s.client.GetStatus(s.ctx, id) },
		"rollback": func(s *scenario) (Status, error) { return s.client.RollbackDetached(s.ctx, token) },
		"commit":   func(s *scenario) (Status, error) { return StatusCommitted, s.client.CommitDetached(s.ctx, token) },
	} {
		t.Run(name, func(t *testing.T) {
			runScenarioWithIdentity(t, func(s *scenario) {
				s.SetFallback(func(string, *api.Request) *api.Response { return nil })
				defer time.AfterFunc(20*time.Second, func() {
					s.splitFirstPartition()
					s.SetFallback(func(text string, _ *api.Request) *api.Response {
						if strings.Contains(text, " p3") {
							return newCommitted(9)
						}
						return nil
					})
				}).Stop()
				if status, err := getStatus(s); status != StatusCommitted || err != nil {
					s.Errorf("result is %q, %v, expected %q", status, err, StatusCommitted)
				}
			})
		})
	}
}

func TestStatusExpiresOnceAllLeadersConfirmThatHomeIsAbsent(t *testing.T) {
	runScenarioWithIdentity(t, func(s *scenario) {
		isRead := map[uint64]bool{}
		s.SetFallback(func(_ string, request *api.Request) *api.Response {
			isRead[request.PartitionId] = request.GetRead() != nil
			return newValues(0, "")
		})
		id, _ := newChildToken()
		if status, err := s.client.GetStatus(s.ctx, id); status != StatusExpired || !isRead[1] || !isRead[2] {
			s.Errorf("result is %q, %v after reads of %v, expected %q after reads of both partitions", status, err, isRead, StatusExpired)
		}
	})
}

func TestDetachedCallThatCannotResumeHasUnknownOutcome(t *testing.T) {
	_, token := newChildToken()
	for name, call := range map[string]func(context.Context, *Client) error{
		"commit": func(ctx context.Context, c *Client) error { return c.CommitDetached(ctx, token) },
		"execute": func(ctx context.Context, c *Client) error {
			_, _, err := c.ExecuteDetached(ctx, token, &api.Statement{})
			return err
		},
		"invalid commit": func(ctx context.Context, c *Client) error {
			return c.CommitDetached(ctx, txnclient.EncodeToken(newTokenState()), Delete(nil))
		},
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, func(s *scenario) {
				s.client.Close()
				checkErrorType[*OutcomeUnknownError](s, call(s.ctx, s.client))
			})
		})
	}
}

func TestTokenWithUnconfirmedRangeIsAnsweredByItsHome(t *testing.T) {
	state := newTokenState()
	state.Participants[0].RangeGeneration = 2
	atLimit := &api.Response{Error: &api.Error{Code: api.ErrorCode_ERROR_CODE_OVERLOADED, LimitReached: true}}
	for name, testCase := range map[string]struct {
		read, status *api.Response
		isExpected   func(error) bool
	}{
		"overloaded": {atLimit, nil, func(err error) bool { return errors.As(err, new(*OutcomeUnknownError)) && !IsRetryable(err) }},
		"committed":  {newValues(0, "-"), newCommitted(9), func(err error) bool { return errors.Is(err, ErrCommitted) }},
		"aborted": {newValues(0, "-"), refused, func(err error) bool {
			return errors.Is(err, errSpanMismatch) && !errors.As(err, new(*OutcomeUnknownError))
		}},
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, func(s *scenario) {
				s.SetFallback(func(_ string, request *api.Request) *api.Response {
					switch {
					case request.GetRead() != nil:
						return testCase.read
					case request.GetStatus().GetSettle():
						return testCase.status
					}
					return &api.Response{}
				})
				if err := s.client.CommitDetached(s.ctx, txnclient.EncodeToken(state)); !testCase.isExpected(err) {
					s.Errorf("CommitDetached returned the unexpected error %T: %v", err, err)
				}
			})
		})
	}
}

func TestInvalidCallOfExpiredTransactionHasUnknownOutcome(t *testing.T) {
	runScenarioWithIdentity(t, func(s *scenario) {
		foreign := newTokenState()
		foreign.ClusterIdentity = strings.Repeat("f", 32)
		s.SetFallback(func(string, *api.Request) *api.Response { return expired })
		for _, token := range []Token{txnclient.EncodeToken(newTokenState()), txnclient.EncodeToken(foreign)} {
			_, _, executeErr := s.client.ExecuteDetached(s.ctx, token, &api.Statement{Keys: []*api.KeyRead{{}}})
			for _, err := range []error{executeErr, s.client.CommitDetached(s.ctx, token, Delete(nil))} {
				if cause := requireErrorType[*OutcomeUnknownError](s, err).Cause; !errors.Is(cause, ErrOutcomeExpired) {
					s.Errorf("cause is %v, expected %v", cause, ErrOutcomeExpired)
				}
			}
		}
	})
}
