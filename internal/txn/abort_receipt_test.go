package txn

import (
	"testing"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/txn/resolver"
)

func TestOnlyReceiptOfAnotherParticipantAbortsPreparedTransaction(t *testing.T) {
	f := newFixture(t)
	payment := f.begin()
	payment.prepare(newPut("a", "1"))
	id, otherID := api.TransactionID(payment.header.Id), api.TransactionID(f.begin().header.Id)
	for _, receipt := range []uint64{0, 1, resolver.ComputeAbortReceipt(id, 1), resolver.ComputeAbortReceipt(id, 3), resolver.ComputeAbortReceipt(otherID, 2)} {
		payment.sendFinish(&api.Outcome{State: aborted, AbortReceipt: receipt})
		f.requireWaiting(f.send(newRead("a", 0, 0)))
	}
	payment.sendFinish(&api.Outcome{State: aborted, AbortReceipt: resolver.ComputeAbortReceipt(id, 2)})
	f.requireValue("a", "")
}
