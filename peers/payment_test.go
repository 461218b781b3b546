package main

import (
	"context"
	"errors"
	"io"
	"testing"

	"github.com/handoffdb/handoffdb/internal/harness/workload"
)

func TestRetryPaymentStopsAtExistingLedgerRow(t *testing.T) {
	errs, attemptCount := []error{errConflict, io.ErrUnexpectedEOF, errAlreadyApplied}, 0
	err := retryPayment(t.Context(), func() error {
		attemptCount++
		return errs[attemptCount-1]
	})
	if err != nil || attemptCount != len(errs) {
		t.Errorf("retryPayment = %v after %d attempts, expected nil after %d", err, attemptCount, len(errs))
	}
}

func TestRetryPaymentReportsUnknownOutcome(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	err := retryPayment(ctx, func() error {
		cancel()
		return io.ErrUnexpectedEOF
	})
	if !errors.Is(err, workload.ErrOutcomeUnknown) {
		t.Errorf("retryPayment = %v, expected %v", err, workload.ErrOutcomeUnknown)
	}
}

func TestComputeBalance(t *testing.T) {
	account, err := parseAccount(workload.Row{Key: []byte("payer"), Value: []byte("70 padding")})
	if err != nil {
		t.Fatal(err)
	}
	testCases := []struct {
		name, key       string
		delta, expected int64
		isValid         bool
	}{
		{"whole balance", "payer", -70, 0, true},
		{"credit", "payer", 5, 75, true},
		{"overdraft", "payer", -71, 0, false},
		{"absent account", "payee", 5, 0, false},
	}
	for _, testCase := range testCases {
		t.Run(testCase.name, func(t *testing.T) {
			actual, err := computeBalance([]record{account}, balanceChange{key: []byte(testCase.key), delta: testCase.delta})
			if actual != testCase.expected || (err == nil) != testCase.isValid {
				t.Errorf("computeBalance = %d, %v, expected %d and validity %t", actual, err, testCase.expected, testCase.isValid)
			}
		})
	}
}
