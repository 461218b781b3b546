package commit

import (
	"errors"
	"testing"
	"time"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/client"
	"github.com/handoffdb/handoffdb/internal/harness/sim"
)

func TestResentCommitIsInvalidOnlyIfItOmitsUnansweredStatement(t *testing.T) {
	t.Parallel()
	for _, isResent := range []bool{true, false} {
		sim.RunScript(t, sim.NewScriptConfig(), func(s *sim.Script) {
			otherGateway, token := s.Control.ConnectClient(s.GetClientConfig()), s.BeginAtFirstKey()
			statement := sim.NewPutsStatement("value", sim.FirstKey)
			lost := s.Network.AddFilter(false, func(p *sim.Packet) bool {
				request, _ := p.Message.(*api.Request)
				return request.GetPartitionId() == 1
			})
			_, _, err := otherGateway.ExecuteDetached(s.Control.NewTimeoutContext(50*time.Millisecond), token, statement)
			s.Require(err != nil, "the statement succeeded, expected a timeout")
			s.Network.RemoveFilter(lost)
			expectedValue, expectedErr := "", client.ErrCommitted
			if isResent {
				_, token, err = s.Store.ExecuteDetached(s.NewContext(), token, statement)
				s.RequireSuccess("resend the statement", err)
				expectedValue, expectedErr = "value", nil
			}
			operation := client.Put([]byte("b"), []byte("committed"))
			s.RequireSuccess("commit", s.Store.CommitDetached(s.NewContext(), token, operation))
			err = otherGateway.CommitDetached(s.NewContext(), token, operation)
			s.Require(errors.Is(err, expectedErr), "with isResent=%t, the resent commit returned %v, expected %v", isResent, err, expectedErr)
			s.RequireValue(s.Store, sim.FirstKey, expectedValue)
			s.RequireValue(s.Store, []byte("b"), "committed")
		})
	}
}
