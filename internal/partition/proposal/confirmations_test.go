package proposal

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestCallbackWaitsForRoundThatStartsAfterIt(t *testing.T) {
	var confirmations Confirmations
	var confirmed []int
	confirmations.AddCallback(func() { confirmed = append(confirmed, 1) })
	first, _ := confirmations.StartRound()
	confirmations.AddCallback(func() { confirmed = append(confirmed, 2) })
	confirmations.CompleteRound(first)
	require.Equal(t, []int{1}, confirmed)

	second, _ := confirmations.StartRound()
	confirmations.CompleteRound(second)
	require.Equal(t, []int{1, 2}, confirmed)
	_, isStarted := confirmations.StartRound()
	require.False(t, isStarted)
}
