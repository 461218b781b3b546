package bench

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/handoffdb/handoffdb/client"
	"github.com/handoffdb/handoffdb/internal/harness/workload"
)

func TestStatementRowsMustMatchEachOutcome(t *testing.T) {
	for _, test := range []struct {
		commitErr      error
		expectedCounts []int
	}{
		{nil, []int{2}},
		{&client.AbortedError{Cause: client.ErrTimeout}, []int{0}},
		{workload.ErrOutcomeUnknown, []int{0, 2}},
	} {
		payment := openPayment{statementCount: 2, commitErr: test.commitErr}
		var acceptedCounts []int
		for rowCount := range 4 {
			if payment.checkRowCount(rowCount) == nil {
				acceptedCounts = append(acceptedCounts, rowCount)
			}
		}
		require.Equal(t, test.expectedCounts, acceptedCounts, "commit error: %v", test.commitErr)
	}
}
