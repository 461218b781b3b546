package txn

import (
	"google.golang.org/protobuf/proto"

	"github.com/handoffdb/handoffdb/api"
)

// Invariant: a transaction commits only if no two of its prepare records have conflicting
// digests. Otherwise it would apply parts of two different commits. Three parties can find it
// committed, and each checks that: the home's resolution, a peer vote and the client.

// getLoggedDigest returns the digest for the record of commit.
func (m *Manager) getLoggedDigest(commit *api.Commit) uint64 {
	if commit.Digest == 0 {
		return 0
	}
	return commit.Digest
}

// getVote returns the answer of prepared transaction c to call. A detached client decides only
// on votes that list its participants, so omitting them also stops one that knows no digests.
func (m *Manager) getVote(c *transaction, call Call) *api.Outcome {
	vote := m.getPreparedOutcome(c)
	if commit := call.GetRequest().GetCommit(); commit == nil {
		vote.LossCounts = m.partition.Prepared.Get(c.ID).Record.LossCounts
	} else if vote.CommitDigest != 0 && vote.CommitDigest != commit.Digest || m.hasOtherLossCounts(c, commit) {
		vote.Participants = nil
	}
	return vote
}

// addCommitDigest returns the committed outcome of c with the digest of its prepare record.
func (m *Manager) addCommitDigest(c *transaction, outcome *api.Outcome) *api.Outcome {
	if digest := m.partition.Prepared.Get(c.ID).Record.CommitDigest; digest != 0 {
		outcome = proto.CloneOf(outcome)
		outcome.CommitDigest = digest
	}
	return outcome
}
