package txn

import (
	"testing"
	"time"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/txn/service"
)

func TestOnlyRenewalsExtendPinAcrossRestarts(t *testing.T) {
	f := newFixture(t)
	// The pin's timeout is 5 s, and each term loads the partition from the engine.
	f.send(newPin(1))
	f.advanceTime(4 * time.Second)
	f.send(newPin(1))
	for range 2 {
		f.startTerm()
		f.advanceTime(2 * time.Second)
		f.requireResult(f.send(newRead("a", 1, 1)), "")
	}
	f.startTerm()
	f.advanceTime(2 * time.Second)
	f.requireError(f.send(newRead("a", 1, 1)), api.ErrorCode_ERROR_CODE_SNAPSHOT_EXPIRED)
}

func TestPinExpiresWithoutTicks(t *testing.T) {
	f := newFixture(t)
	f.send(newPin(1))
	if f.manager.Tick() {
		t.Fatal("Tick is true with only a pin, expected false")
	}
	for endTime := f.Now + 5*time.Second; f.Now < endTime; {
		f.requireResult(f.send(newRead("a", 1, 1)), "")
		f.Now += service.RetryInterval
		f.resources.Loop.RunTurn()
		f.RunPending()
	}
	f.requireError(f.send(newRead("a", 1, 1)), api.ErrorCode_ERROR_CODE_SNAPSHOT_EXPIRED)
}
