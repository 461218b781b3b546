package txn

import (
	"slices"

	"github.com/handoffdb/handoffdb/api"
)

// Invariant: a prepared participant aborts only on an abort that another partition has logged.
// The home may have counted its vote already, so a sender that is wrong would otherwise abort
// one part of a committed transaction. An aborted Finish or a Release without that partition's
// receipt therefore only starts a settling round, whoever has sent or forwarded it.

// recordAbortReport handles a reported abort of c, whose record is proposed or applied.
func (m *Manager) recordAbortReport(c *transaction, reported *api.Outcome) {
	if m.hasAbortReceipt(c, reported) {
		m.abortOnReceipt(c, reported)
	} else if !c.hasAbortReport {
		c.hasAbortReport = true
		m.verifyAbortReport(c)
	} else if c.state == statePrepared {
		m.resolvePrepared(c, true)
	}
}

// verifyAbortReport starts the first round after a report, once c is prepared. Unlike
// resolvePrepared, it does so during an outage too, since one abort record decides.
func (m *Manager) verifyAbortReport(c *transaction) {
	if c.hasAbortReport && c.state == statePrepared {
		m.startRound(c, true, false)
	}
}

// queryAbortRecord lets a participant other than the home verify a reported abort while the
// home is unavailable. Each round asks the next of the remaining participants, since asking
// all would make the calls quadratic in their number.
func (m *Manager) queryAbortRecord(c *transaction, round *resolution) {
	if !c.hasAbortReport || len(c.participants) <= 2 {
		return
	}
	peerIDs := slices.DeleteFunc(slices.Clone(c.participants), func(partitionID uint64) bool {
		return partitionID == m.id || partitionID == c.ID.HomePartitionID()
	})
	peerID := peerIDs[int(c.recordQueryCount)%len(peerIDs)]
	c.recordQueryCount++
	request := &api.Request{Body: &api.Request_Status{Status: &api.Status{TransactionId: c.ID[:], OwnRecord: true}}}
	m.peers.CallPartition(peerID, request, func(response *api.Response) {
		if !m.leader.IsFrozen() && c.state == statePrepared && response.Outcome.GetState() == api.TransactionState_TRANSACTION_STATE_ABORTED {
			m.logResolvedOutcome(c, round, response.Outcome)
			m.runWoken()
		}
	})
}
