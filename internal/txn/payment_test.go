package txn

import "testing"

// BenchmarkPayment is one participant's part of a payment: a statement, the prepare record and the outcome.
func BenchmarkPayment(b *testing.B) {
	f := newFixture(b)
	b.ReportAllocs()
	for b.Loop() {
		f.Now++
		payment := f.begin()
		payment.readKey("a")
		payment.finishCommitted(payment.prepare(newPut("a", "1"), newAdd("b", 1)))
	}
}
