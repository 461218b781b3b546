package txn

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/handoffdb/handoffdb/api"
)

func TestInvalidTransitionPanicsBeforeItsProposal(t *testing.T) {
	f := newFixture(t)
	payment := f.begin()
	payment.prepare(newPut("a", "1"))
	c, outcome := payment.getTransaction(), api.NewAbortedOutcome(api.AbortCause_ABORT_CAUSE_ROLLBACK)
	require.Panics(t, func() { c.setState(stateAborted) }, "a local abort of a prepared transaction")
	f.manager.logOutcome(c, outcome)
	require.Panics(t, func() { f.manager.logOutcome(c, outcome) }, "a second outcome")
	require.Len(t, f.Pending, 1)
}
