package gateway

import (
	"testing"
	"time"

	"google.golang.org/grpc/codes"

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
