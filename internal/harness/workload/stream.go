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
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if errors.Is(err, ErrOutcomeUnknown) {
		s.unknown = append(s.unknown, payment.Sequence)
	} else {
		s.rejected = append(s.rejected, payment.Sequence)
	}
}

// GetReceipt returns the stream's record. No payment may be in flight.
func (s *Stream) GetReceipt() Receipt {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return Receipt{
		Specification: s.generator.Specification,
		IssuedCount:   s.issuedCount.Load(),
		Rejected:      slices.Clone(s.rejected),
		Unknown:       slices.Clone(s.unknown),
	}
}
