package txn

import (
	"testing"

	"github.com/handoffdb/handoffdb/api"
)

// A leader without a quorum confirms nothing. If its reads held the memory for results,
// they would block the client's requests to the node's other partitions.
func TestLargeReadReservesMemoryOnlyAfterItsConfirmation(t *testing.T) {
	f := newLargeRowFixture(t, 1)
	call := f.submit(&api.Request{Body: &api.Request_Read{Read: &api.Read{Keys: [][]byte{[]byte(formatRowKey(0))}}}})
	if call.IsAnswered || call.ReservedBytes != 0 {
		t.Fatalf("before its confirmation, the read has isAnswered = %t and %d reserved bytes, expected neither", call.IsAnswered, call.ReservedBytes)
	}
	f.RunPending()
	if values := call.Response.GetResult().GetValues(); len(values) != 1 || string(values[0].Value) != largeInteger || call.ReservedBytes < len(largeInteger) {
		t.Errorf("the read has %d values and %d reserved bytes, expected the row and its size", len(values), call.ReservedBytes)
	}
}
