package workload

import (
	"cmp"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
)

// Receipt is a client's record of a stream. Every payment below IssuedCount
// that it does not list was acknowledged.
type Receipt struct {
	Specification
	IssuedCount uint64 `json:"issued_count"`
	// Rejected lists the sequence numbers of payments that failed without effects.
	Rejected []uint64 `json:"rejected,omitempty"`
	// Unknown lists those of payments that may or may not have taken effect.
	Unknown []uint64 `json:"unknown,omitempty"`
}

// Stream issues payments and records their outcomes.
type Stream struct {
	generator   *generator
	issuedCount atomic.Uint64
	// failures is divided by sequence number, since an overload would queue for one mutex.
	failures [64]failureList
}

type failureList struct {
	mutex             sync.Mutex
	rejected, unknown []uint64
}

// NewStream returns a stream that has issued no payment.
func NewStream(layout Layout, specification Specification) *Stream {
	return &Stream{generator: newGenerator(layout, specification)}
}

// IssueRequest returns the next payment. totalRate, the payments per second of
// all processes on the layout, determines which payees are hot. The caller
// must report a failure with RecordFailure.
func (s *Stream) IssueRequest(totalRate float64) Request {
	payment := s.generator.generatePayment(s.issuedCount.Add(1) - 1)
	return Request{
		Payment:    payment,
		PayerKey:   s.generator.layout.FormatAccountKey(payment.Payer),
		PayeeKey:   s.generator.layout.FormatAccountKey(payment.Payee),
		Ledger:     s.generator.formatLedgerRow(payment),
		IsHotPayee: totalRate*s.generator.getPayeeShare(payment.Payee) > cmp.Or(s.generator.HotPayeeRate, StandardHotPayeeRate),
	}
}

// RecordFailure records that the payment ended with err, which is classified
// as in Store.ExecutePayment.
func (s *Stream) RecordFailure(payment Payment, err error) {
	list := &s.failures[payment.Sequence%uint64(len(s.failures))]
	list.mutex.Lock()
	defer list.mutex.Unlock()
	if errors.Is(err, ErrOutcomeUnknown) {
		list.unknown = append(list.unknown, payment.Sequence)
	} else {
		list.rejected = append(list.rejected, payment.Sequence)
	}
}

// GetReceipt returns the stream's record. No payment may be in flight.
func (s *Stream) GetReceipt() Receipt {
	receipt := Receipt{Specification: s.generator.Specification, IssuedCount: s.issuedCount.Load()}
	for index := range s.failures {
		list := &s.failures[index]
		list.mutex.Lock()
		receipt.Rejected, receipt.Unknown = append(receipt.Rejected, list.rejected...), append(receipt.Unknown, list.unknown...)
		list.mutex.Unlock()
	}
	slices.Sort(receipt.Rejected)
	slices.Sort(receipt.Unknown)
	return receipt
}
