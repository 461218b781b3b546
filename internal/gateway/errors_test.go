package gateway

import (
	"testing"
	"time"

	"google.golang.org/grpc/codes"

	"github.com/stretchr/testify/require"

	"github.com/handoffdb/handoffdb/client"
)

func TestUnknownOutcomeGetsNoDefiniteCode(t *testing.T) {
	testCases := []struct {
		cause    error
		expected codes.Code
	}{
		{&client.BusyKeyError{Key: []byte("a")}, codes.Unavailable},
		{&client.OverloadedError{RetryAfter: time.Second}, codes.ResourceExhausted},
	}
	for _, testCase := range testCases {
		if actual, _ := ClassifyError(&client.OutcomeUnknownError{Cause: testCase.cause}); actual != testCase.expected {
			t.Errorf("an unknown outcome with cause %q has code %v, expected %v", testCase.cause, actual, testCase.expected)
		}
	}
}

func TestCauseIsOmittedForUnknownOutcome(t *testing.T) {
	for expected, err := range map[string]error{
		"failover":  &client.AbortedError{Cause: client.ErrContextLost},
		"disk-full": &client.OverloadedError{Cause: client.ErrDiskFull},
	} {
		_, trailer := ClassifyError(err)
		require.Equal(t, []string{expected}, trailer.Get(causeTrailer))
		_, trailer = ClassifyError(&client.OutcomeUnknownError{Cause: err})
		require.Empty(t, trailer.Get(causeTrailer))
	}
}
