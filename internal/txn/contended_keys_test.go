package txn

import (
	"fmt"
	"testing"
	"time"

	"github.com/handoffdb/handoffdb/api"
)

func TestDiagnosticsStayBoundedAndKeepLongestWait(t *testing.T) {
	const keyCount, limit = 3 * maxContendedKeyCount, 5
	f := newFixture(t)
	contend := func(key string, duration time.Duration) {
		holder, waiter := f.begin(), f.begin()
		holder.putRow(key, "1")
		f.requireWaiting(waiter.putRow(key, "2"))
		f.advanceTime(duration)
		holder.commit()
		waiter.commit()
	}
	contend("longest", slowDuration)
	for index := range keyCount {
		contend(fmt.Sprint("key", index), time.Millisecond)
		f.manager.queues.flushContention()
		if count := len(f.resources.contendedKeys.generations[0]); count >= maxContendedKeyCount {
			t.Fatalf("the loop remembers %d keys, expected fewer than %d", count, maxContendedKeyCount)
		}
	}
	keys := f.resources.CollectDiagnostics([]*Manager{f.manager}, limit).ContendedKeys
	if len(keys) != limit || string(keys[0].Key) != "longest" {
		t.Errorf("contended keys are %v, expected %d, starting with the longest wait", keys, limit)
	}
	for index := range api.MaxDiagnosticsLimit {
		contend(fmt.Sprint("slow", index), slowDuration)
	}
	slow := f.resources.CollectDiagnostics([]*Manager{f.manager}, 2*api.MaxDiagnosticsLimit).SlowTransactions
	if expected := fmt.Sprint("slow", api.MaxDiagnosticsLimit-1); len(slow) != api.MaxDiagnosticsLimit || string(slow[0].LockKey) != expected {
		t.Errorf("the log has %d transactions and starts with %v, expected %d and key %q", len(slow), slow[0], api.MaxDiagnosticsLimit, expected)
	}
}
