package commit

import (
	"errors"
	"testing"
	"time"

	"github.com/handoffdb/handoffdb/client"
	"github.com/handoffdb/handoffdb/internal/harness/sim"
	"github.com/handoffdb/handoffdb/internal/protocol/format"
	"github.com/handoffdb/handoffdb/internal/protocol/peerpb"
)

func TestDeclinedPaymentReleasesLocksWithoutCallsBetweenPartitions(t *testing.T) {
	t.Parallel()
	sim.RunScriptSeeds(t, sim.NewScriptConfig(), 2, func(s *sim.Script) {
		s.WaitForFormatVersion(format.LatestVersion)
		defer s.Network.RemoveFilter(s.DropPeerMessages(func(_ *sim.Packet, message *peerpb.PeerMessage) bool { return message.GetCall() != nil }))
		debit, credit := client.AddWithFloor(sim.FirstKey, -1, 0), client.Add(sim.SecondKey, 1)
		declinePayments := func() {
			for _, operations := range [][]client.Operation{{debit, credit}, {credit, debit}} {
				err := s.Store.Begin().Commit(s.NewContext(), operations...)
				s.Require(errors.As(err, new(*client.ConditionError)), "the payment returned %v, expected a failed floor", err)
				s.SleepFor(20 * time.Millisecond)
				s.RequireMaxDuration("the read of the payee", time.Second, func() { s.RequireValue(s.Store, sim.SecondKey, "") })
			}
		}
		declinePayments()
		defer s.Network.RemoveFilter(s.DropFinishes())
		declinePayments()
	})
}
