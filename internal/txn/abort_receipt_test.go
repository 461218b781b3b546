package txn

import (
	"testing"

	"github.com/handoffdb/handoffdb/api"
)

func TestOnlyReceiptOfAnotherParticipantAbortsPreparedTransaction(t *testing.T) {
	f := newFixture(t)
	payment := f.begin()
	payment.prepare(newPut("a", "1"))
	id, otherID := api.TransactionID(payment.header.Id), api.TransactionID(f.begin().header.Id)
	for _, receipt := range []uint64{0, 1, computeAbortReceipt(id, 1), computeAbortReceipt(id, 3), computeAbortReceipt(otherID, 2)} {
		payment.sendFinish(&api.Outcome{State: aborted, AbortReceipt: receipt})
		f.requireWaiting(f.send(newRead("a", 0, 0)))
	}
	payment.sendFinish(&api.Outcome{State: aborted, AbortReceipt: computeAbortReceipt(id, 2)})
	f.requireValue("a", "")
}
