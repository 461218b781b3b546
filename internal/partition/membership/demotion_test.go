package membership

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/handoffdb/handoffdb/api"
)

func TestDemotionWaitsOnlyForLaggingVoterThatQuorumNeeds(t *testing.T) {
	partition := &api.Descriptor{Id: 1, Voters: ids{1, 2, 3, 4, 5}}
	planChange := func(options ...option) Change {
		input := newPlanInput(partition, append(options, withDeadNode(5), withResponse(2, 5), withLaggingVoter(3))...)
		return PlanChange(partition, input.policy, input.progress, input.health).Change
	}
	require.Equal(t, Change{Kind: DemoteVoter, NodeID: 5}, planChange())
	require.Equal(t, Change{}, planChange(withDeadNode(4)))
}
