package txn

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestEachNodeInterruptsOneUnreleasedAttempt(t *testing.T) {
	resources := newFixture(t).resources
	group := resources.getOrAddCutGroup(1)
	for index, step := range []struct {
		nodeID          uint64
		phase, expected attemptPhase
	}{
		{2, attemptReleased, attemptReleased},
		{2, attemptBlocking, attemptFailed},
		{2, attemptBlocking, attemptBlocking},
		{3, attemptProbed, attemptFailed},
	} {
		group.attempt = &cutAttempt{Resources: group.Resources, phase: step.phase}
		resources.InterruptCuts(step.nodeID)
		require.Equal(t, step.expected, group.attempt.phase, "step %d", index)
	}
}
