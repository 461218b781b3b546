package client

import (
	"testing"
	"time"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/base/platform/platformtest"
)

func TestRefusedTransactionWithoutIdleExpiryFencesUnansweredStatement(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.expect("p1 statement #1 lock(a)", platformtest.NewErrorResponse(api.ErrorCode_ERROR_CODE_OVERLOADED, nil))
		s.expect("p2 statement #2 lock(z)", nil)
		fencedCount := 0
		s.SetFallback(func(_ string, request *api.Request) *api.Response {
			fencedCount += len(request.GetRelease().GetFencedIds())
			return acknowledged
		})
		_, err := s.client.Begin(WithoutIdleExpiry()).GetManyForUpdate(s.ctx, []byte("a"), []byte("z"))
		checkErrorType[*OverloadedError](s, err)
		if s.requireIdleReleaser(time.Second); fencedCount != 1 {
			s.Errorf("the client sent %d fences, expected 1", fencedCount)
		}
	})
}
