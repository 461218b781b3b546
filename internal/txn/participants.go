package txn

import (
	"time"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/txn/service"
)

const (
	// participantTimeout is how long a commit waits for the route of a participant.
	// After service.AbandonedDelay, the other participants force its outcome anyway.
	participantTimeout = service.AbandonedDelay
	// participantPollInterval is short against the 100 ms of one hop of gossip.
	participantPollInterval = 10 * time.Millisecond
)

// checkParticipants reports whether all participants of c are known to exist, and
// none to be unavailable. Otherwise it repeats the call of c until they are, or aborts c.
//
// A prepared transaction ends only with an answer from each participant, and a
// missing route does not prove that a participant is unprepared. The check therefore
// precedes the prepare record, while this partition can still abort by itself.
func (m *Manager) checkParticipants(c *transaction, participants []uint64) bool {
	unknownIDs, pollInterval := m.resolver.ListUnknownPartitions(participants), participantPollInterval
	if len(unknownIDs) == 0 {
		unknownIDs, pollInterval = m.resolver.ListUnavailablePartitions(participants), service.RetryInterval
	}
	if len(unknownIDs) == 0 {
		return true
	}
	m.locks.CancelWait(&c.Owner)
	if c.commit.participantDeadline == 0 {
		c.commit.participantDeadline = m.Loop.Now() + participantTimeout
	}
	if m.Loop.Now() >= c.commit.participantDeadline {
		outcome := api.NewAbortedOutcome(api.AbortCause_ABORT_CAUSE_UNKNOWN_PARTICIPANT)
		outcome.Participants = unknownIDs
		m.logOutcome(c, outcome)
		return false
	}
	m.repeatCall(c, pollInterval)
	return false
}
