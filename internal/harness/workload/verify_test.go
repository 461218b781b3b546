package workload

import (
	"errors"
	"testing"
)

// verifyFixture holds a store after 200 correct payments, and one more payment
// that is issued but not executed.
type verifyFixture struct {
	*memoryStore
	layout  Layout
	stream  *Stream
	request Request
}

func newVerifyFixture(t *testing.T) *verifyFixture {
	f := &verifyFixture{layout: newTestLayout(3, 1800)}
	f.memoryStore = loadMemoryStore(t, f.layout)
	f.stream = NewStream(f.layout, newTestSpecification(PatternZipf, 0.5))
	for range 200 {
		if err := f.ExecutePayment(t.Context(), f.stream.IssueRequest(0)); err != nil {
			t.Fatal(err)
		}
	}
	f.request = f.stream.IssueRequest(0)
	return f
}

func TestVerifyDetectsDiscrepancies(t *testing.T) {
	errRejected := errors.New("rejected")
	testCases := []struct {
		name           string
		executionCount int
		reportedErr    error
		corruptData    func(*verifyFixture) error
		isCorrect      bool
	}{
		{name: "acknowledged and applied", executionCount: 1, isCorrect: true},
		{name: "rejected and not applied", reportedErr: errRejected, isCorrect: true},
		{name: "unknown and applied", executionCount: 1, reportedErr: ErrOutcomeUnknown, isCorrect: true},
		{name: "unknown and not applied", reportedErr: ErrOutcomeUnknown, isCorrect: true},
		{name: "acknowledged and lost"},
		{name: "applied twice", executionCount: 2},
		{name: "rejected and applied", executionCount: 1, reportedErr: errRejected},
		{name: "unknown and half applied", reportedErr: ErrOutcomeUnknown, corruptData: func(f *verifyFixture) error {
			return f.addToBalance(f.request.PayeeKey, f.request.Amount)
		}},
		{name: "ledger row missing", executionCount: 1, corruptData: func(f *verifyFixture) error {
			delete(f.rows, string(f.request.Ledger.Key))
			return nil
		}},
		{name: "ledger row altered", executionCount: 1, corruptData: func(f *verifyFixture) error {
			f.request.Ledger.Value[LedgerBytes-1]++
			return nil
		}},
		{name: "ledger row under the payee", executionCount: 1, corruptData: func(f *verifyFixture) error {
			f.rows[string(ledgerID{7, f.request.Sequence}.appendTo(f.request.PayeeKey))] = f.request.Ledger.Value
			return nil
		}},
		{name: "ledger row of an unknown stream", executionCount: 1, corruptData: func(f *verifyFixture) error {
			f.rows[string(ledgerID{8, 0}.appendTo(f.request.PayerKey))] = f.request.Ledger.Value
			return nil
		}},
		{name: "transfer without ledger row", executionCount: 1, corruptData: func(f *verifyFixture) error {
			return errors.Join(f.addToBalance(f.request.PayerKey, -1), f.addToBalance(f.request.PayeeKey, 1))
		}},
		{name: "last account missing", executionCount: 1, corruptData: func(f *verifyFixture) error {
			delete(f.rows, string(f.layout.FormatAccountKey(f.layout.GetAccountCount()-1)))
			return nil
		}},
	}
	for _, testCase := range testCases {
		t.Run(testCase.name, func(t *testing.T) {
			f := newVerifyFixture(t)
			for range testCase.executionCount {
				if err := f.ExecutePayment(t.Context(), f.request); err != nil {
					t.Fatal(err)
				}
			}
			if testCase.reportedErr != nil {
				f.stream.RecordFailure(f.request.Payment, testCase.reportedErr)
			}
			if testCase.corruptData != nil {
				if err := testCase.corruptData(f); err != nil {
					t.Fatal(err)
				}
			}
			receipts := []Receipt{f.stream.GetReceipt()}
			first, firstErr := Verify(t.Context(), f, f.layout, Shard{Index: 0, Count: 2}, receipts)
			second, secondErr := Verify(t.Context(), f, f.layout, Shard{Index: 1, Count: 2}, receipts)
			err := errors.Join(firstErr, secondErr)
			if !testCase.isCorrect {
				if !errors.Is(err, ErrDiscrepancy) {
					t.Errorf("Verify returned %v, expected ErrDiscrepancy", err)
				}
				return
			}
			actual := Audit{first.AccountCount + second.AccountCount, first.LedgerRowCount + second.LedgerRowCount}
			if expected := (Audit{1800, 200 + testCase.executionCount}); err != nil || actual != expected {
				t.Errorf("Verify = %+v, %v, expected %+v", actual, err, expected)
			}
		})
	}
}

func TestVerifyChecksOldLedgerRows(t *testing.T) {
	layout := newTestLayout(3, 600)
	layout.OldRowsPerAccount = 6
	lastAccount := layout.GetAccountCount() - 1
	for name, corruptRows := range map[string]func(rows map[string][]byte){
		"intact":        nil,
		"first missing": func(rows map[string][]byte) { delete(rows, string(layout.formatOldLedgerRow(0, 0).Key)) },
		"last missing":  func(rows map[string][]byte) { delete(rows, string(layout.formatOldLedgerRow(lastAccount, 5).Key)) },
		"altered":       func(rows map[string][]byte) { rows[string(layout.formatOldLedgerRow(7, 3).Key)][0]++ },
	} {
		t.Run(name, func(t *testing.T) {
			store := loadMemoryStore(t, layout)
			if expected := 600 * 7; len(store.rows) != expected {
				t.Fatalf("Load stored %d rows, expected %d", len(store.rows), expected)
			}
			stream := NewStream(layout, newTestSpecification(PatternZipf, 0.5))
			for range 200 {
				if err := store.ExecutePayment(t.Context(), stream.IssueRequest(0)); err != nil {
					t.Fatal(err)
				}
			}
			var expected error
			if corruptRows != nil {
				corruptRows(store.rows)
				expected = ErrDiscrepancy
			}
			if _, err := Verify(t.Context(), store, layout, AllPartitions, []Receipt{stream.GetReceipt()}); !errors.Is(err, expected) {
				t.Errorf("Verify returned %v, expected %v", err, expected)
			}
		})
	}
}
