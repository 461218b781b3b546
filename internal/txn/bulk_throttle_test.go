package txn

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/handoffdb/handoffdb/api"
)

var bulkValue = strings.Repeat("v", 4*minThrottledBytes)

// grantAfterWait passes a lock to the first of waiterCount waiters after waitTime.
func (f *fixture) grantAfterWait(waiterCount int, waitTime time.Duration) {
	holder := f.begin()
	holder.putRow("busy", "1")
	for range waiterCount {
		f.requireWaiting(f.begin().putRow("busy", "2"))
	}
	f.advanceTime(waitTime)
	f.requireState(holder.commit(), committed)
}

func TestBulkWorkYieldsOnlyToLongLockQueues(t *testing.T) {
	page := &api.RangeRead{Start: []byte("stored"), End: []byte("t"), Limit: 1}
	requests := map[string]func(*fixture) *testCall{
		"spill":     func(f *fixture) *testCall { return f.begin().putRow(fmt.Sprint(f.GetRandom()), bulkValue) },
		"statement": func(f *fixture) *testCall { return f.begin().execute(&api.Statement{Range: page}) },
		"scan": func(f *fixture) *testCall {
			return f.send(&api.Request{Body: &api.Request_Read{Read: &api.Read{Range: page}}})
		},
		"snapshot": func(f *fixture) *testCall {
			read := &api.Read{Range: page, SnapshotId: 1, Timestamp: f.send(newPin(1)).response.Timestamp}
			return f.send(&api.Request{Body: &api.Request_Read{Read: read}})
		},
	}
	for name, sendRequest := range requests {
		for _, queue := range []struct {
			waiterCount int
			waitTime    time.Duration
			isCongested bool
		}{{2, congestionWait, true}, {1, congestionWait, false}, {2, congestionWait / 2, false}} {
			f := newFixture(t)
			f.requireState(f.begin().commit(newPut("stored", bulkValue)), committed)
			f.grantAfterWait(queue.waiterCount, queue.waitTime)
			call := sendRequest(f)
			if call.isAnswered == queue.isCongested {
				t.Errorf("%s with queue %+v: isAnswered is %t", name, queue, call.isAnswered)
			}
			f.requireState(f.begin().commit(newPut("small", "1")), committed)
			f.advanceTime(maxThrottleDelay)
			if call.response.GetResult() == nil {
				t.Errorf("%s with queue %+v: no result after %v", name, queue, maxThrottleDelay)
			}
			if !sendRequest(f).isAnswered {
				t.Errorf("%s with queue %+v: still throttled after the congestion", name, queue)
			}
		}
	}
}

func TestThrottledSpillContinuesOnSuccessor(t *testing.T) {
	f := newFixture(t)
	large := f.begin()
	large.putRow("first", "1")
	f.grantAfterWait(2, congestionWait)
	call := f.requireWaiting(large.putRow("large", bulkValue))
	f.switchLeader()
	f.advanceTime(maxThrottleDelay)
	f.requireWaiting(call)
	f.send(call.request)
	f.requireState(large.commit(), committed)
	f.requireValue("first", "1")
	f.requireValue("large", bulkValue)
}

func TestThrottleSharesItsRateAndBoundsTheDelay(t *testing.T) {
	const interval = maxThrottleDelay / 4
	byteCount := int(throttledBytesPerSecond * interval / time.Second)
	throttle := &BulkThrottle{}
	throttle.recordCongestion(0)
	for index := range 8 {
		expected := min(time.Duration(index+1)*interval, maxThrottleDelay)
		if actual := throttle.reserveBytes(byteCount, 0); actual != expected {
			t.Errorf("delay %d is %v, expected %v", index, actual, expected)
		}
	}
	if actual := throttle.reserveBytes(minThrottledBytes-1, 0); actual != 0 {
		t.Errorf("the delay of a small batch is %v, expected 0", actual)
	}
}

// Every read visits every owner, and a partition with owners cannot split.
func TestPromotionKeepsUpWithThrottledSpills(t *testing.T) {
	const streamCount, roundCount = 4, 20
	f := newFixture(t)
	f.resources.Settings.BulkBytes = 2 * len(bulkValue)
	f.resources.Throttle.congestionEndTime = time.Hour
	for range roundCount {
		var transactions []*transaction
		for range streamCount {
			txn := f.begin()
			f.requireWaiting(txn.putRow(fmt.Sprint(f.GetRandom()), bulkValue))
			transactions = append(transactions, txn)
		}
		f.advanceTime(maxThrottleDelay)
		for _, txn := range transactions {
			f.requireState(txn.commit(), committed)
		}
		if actual, limit := len(f.partition.State.Owners), maxThrottledOwnerCount+streamCount; actual > limit {
			t.Fatalf("the partition has %d provisional owners at %v, expected at most %d", actual, f.now, limit)
		}
	}
}
