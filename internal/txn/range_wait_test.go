package txn

import (
	"fmt"
	"testing"
	"time"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/txn/service/servicetest"
)

func TestWaitingScansDoNotRevisitAllLocks(t *testing.T) {
	const scanCount, lockCount, maxPassCount = 1000, 4000, 4
	for _, holderCount := range []int{1, 200} {
		t.Run(fmt.Sprint(holderCount, " holders"), func(t *testing.T) {
			f := newLargeRowFixture(t, 0)
			var holders []*testTransaction
			for holderIndex := range holderCount {
				statement := &api.Statement{}
				for index := holderIndex; index < lockCount; index += holderCount {
					statement.Keys = append(statement.Keys, &api.KeyRead{Key: []byte(formatRowKey(index)), ForUpdate: true})
				}
				holders = append(holders, f.begin())
				f.requireResult(holders[holderIndex].execute(statement), "")
			}
			var scans []*servicetest.Call
			for range scanCount {
				scans = append(scans, f.requireWaiting(f.begin().execute(&api.Statement{Range: &api.RangeRead{Start: []byte("row")}})))
			}
			f.advanceTime(1500 * time.Millisecond)
			if passCount := f.manager.locks.GetVisitedKeyCount() / scanCount / lockCount; passCount > maxPassCount {
				t.Errorf("each scan has visited each lock %d times, expected at most %d", passCount, maxPassCount)
			}
			for _, holder := range holders {
				f.requireWaiting(scans[0])
				f.requireState(holder.commit(newPut("a", "1")), committed)
			}
			for index, scan := range scans {
				if scan.Response.GetResult() == nil {
					t.Fatalf("response to scan %d is {%v}, expected a result", index, scan.Response)
				}
			}
		})
	}
}
