package cut

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/handoffdb/handoffdb/internal/txn/service/servicetest"
)

func TestEachNodeInterruptsOneUnreleasedAttempt(t *testing.T) {
	var groups Groups
	group := groups.getOrAddCutGroup(servicetest.NewReplica(t).Environment, 1)
	for index, step := range []struct {
		nodeID          uint64
		phase, expected attemptPhase
	}{
		{2, attemptReleased, attemptReleased},
		{2, attemptBlocking, attemptFailed},
		{2, attemptBlocking, attemptBlocking},
		{3, attemptProbed, attemptFailed},
	} {
		group.attempt = &cutAttempt{Environment: group.Environment, phase: step.phase}
		groups.InterruptCuts(step.nodeID)
		require.Equal(t, step.expected, group.attempt.phase, "step %d", index)
	}
}
