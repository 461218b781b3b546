package txn

import (
	"testing"

	"github.com/handoffdb/handoffdb/api"
)

func TestSecondStatementFromOneTokenAbortsItsTransaction(t *testing.T) {
	const firstDigest = 100
	for _, secondDigest := range []uint64{firstDigest + 2, firstDigest - 2} {
		f := newFixture(t)
		payment := f.begin()
		// putRow increments the sequence.
		setDigest := func(digest uint64) { payment.header.Sequence = 1<<api.StatementNumberShift | digest - 1 }
		for range 2 {
			setDigest(firstDigest)
			f.requireError(payment.putRow("a", "70"), api.ErrorCode_ERROR_CODE_UNSPECIFIED)
		}
		setDigest(secondDigest)
		f.requireError(payment.putRow("b", "30"), api.ErrorCode_ERROR_CODE_INVALID)
		setDigest(firstDigest + 1)
		f.requireState(payment.commit(), aborted)
		f.requireValue("a", "")
	}
}
