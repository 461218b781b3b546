package client

import (
	"context"
	"errors"
	"fmt"
	"testing"
)

func TestIsRetryable(t *testing.T) {
	aborted, unknown := &AbortedError{Cause: ErrConflict}, &OutcomeUnknownError{Cause: context.DeadlineExceeded}
	testCases := []struct {
		name     string
		err      error
		expected bool
	}{
		{"wrapped abort", fmt.Errorf("debit account 12: %w", aborted), true},
		{"overload", &OverloadedError{}, true},
		{"unknown outcome", unknown, false},
		{"unknown outcome joined with an abort", errors.Join(aborted, unknown), false},
		{"failed condition", &ConditionError{}, false},
		{"success", nil, false},
	}
	for _, testCase := range testCases {
		if actual := IsRetryable(testCase.err); actual != testCase.expected {
			t.Errorf("%s: IsRetryable(%v) = %t, expected %t", testCase.name, testCase.err, actual, testCase.expected)
		}
	}
}
