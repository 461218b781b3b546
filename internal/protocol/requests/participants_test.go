package requests

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// Each participant checks the list of all, so a quadratic check is cubic for the transaction.
// It takes tens of seconds for this list, and a sort some milliseconds.
func TestDuplicateCheckIsNotQuadratic(t *testing.T) {
	ids := make([]uint64, 400_000)
	for index := range ids {
		ids[index] = uint64(len(ids) - index)
	}
	startTime := time.Now()
	require.False(t, hasDuplicate(ids))
	require.Less(t, time.Since(startTime), 10*time.Second)
	require.True(t, hasDuplicate(append(ids, 7)))
}
