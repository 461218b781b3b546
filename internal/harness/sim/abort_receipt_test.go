package sim

import (
	"errors"
	"testing"
	"time"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/client"
	"github.com/handoffdb/handoffdb/internal/protocol/peerpb"
)

func TestDeclinedPaymentReleasesLocksWithoutCallsBetweenPartitions(t *testing.T) {
	runScriptSeeds(t, newScriptConfig(), 2, func(s *script) {
		s.waitForFormatVersion(api.LatestFormatVersion)
		defer s.network.removeFilter(s.dropPeerMessages(func(_ *packet, message *peerpb.PeerMessage) bool { return message.GetCall() != nil }))
		debit, credit := client.AddWithFloor(firstKey, -1, 0), client.Add(secondKey, 1)
		declinePayments := func() {
			for _, operations := range [][]client.Operation{{debit, credit}, {credit, debit}} {
				err := s.store.Begin().Commit(s.newContext(), operations...)
				s.require(errors.As(err, new(*client.ConditionError)), "the payment returned %v, expected a failed floor", err)
				s.sleepFor(20 * time.Millisecond)
				s.requireMaxDuration("the read of the payee", time.Second, func() { s.requireValue(s.store, secondKey, "") })
			}
		}
		declinePayments()
		defer s.network.removeFilter(s.dropFinishes())
		declinePayments()
	})
}
