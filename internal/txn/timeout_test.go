package txn

import (
	"testing"
	"time"

	"github.com/handoffdb/handoffdb/api"
)

func TestTimeoutHoldsBetweenSweeps(t *testing.T) {
	const timeout = 100 * time.Millisecond
	f := newFixture(t)
	timely, late := f.begin(), f.begin()
	timely.header.TimeoutMs, late.header.TimeoutMs = api.ConvertToMilliseconds(timeout), api.ConvertToMilliseconds(timeout)
	timely.putRow("timely", "1")
	late.putRow("late", "1")
	f.Now += timeout - time.Millisecond
	f.resources.Loop.RunTurn()
	f.requireState(timely.commit(), committed)
	f.Now += 2 * time.Millisecond
	f.resources.Loop.RunTurn()
	f.requireAbort(late.commit(), api.AbortCause_ABORT_CAUSE_TIMEOUT)
}
