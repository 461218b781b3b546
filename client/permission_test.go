package client

import (
	"errors"
	"testing"

	"github.com/handoffdb/handoffdb/api"
)

var denied = api.NewErrorResponse(api.ErrorCode_ERROR_CODE_PERMISSION_DENIED, `certificate has role "reader"`)

func (s *scenario) denyFurtherRequests() {
	s.SetFallback(func(string, *api.Request) *api.Response { return denied })
}

func TestDenialOfOnlyCopyOfCommitIsDefinite(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.denyFurtherRequests()
		err := s.client.Apply(s.ctx, Delete([]byte("a")), Delete([]byte("x")))
		if _, isUnknown := errors.AsType[*OutcomeUnknownError](err); isUnknown || !errors.Is(err, ErrPermissionDenied) {
			s.Errorf("error is %v, expected a definite ErrPermissionDenied", err)
		}
	})
}

// A client that reloads its certificate can have another role on its next connection.
func TestDenialOfResentCommitLeavesOutcomeUnknown(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.Expect(step{Request: "n1 p1 commit #1 [1] add(a+1)", IsDisconnected: true})
		s.denyFurtherRequests()
		err := s.client.Apply(s.ctx, Add([]byte("a"), 1))
		if checkErrorType[*OutcomeUnknownError](s, err); !errors.Is(err, ErrPermissionDenied) {
			s.Errorf("error is %v, expected the cause ErrPermissionDenied", err)
		}
	})
}
