package seeds

import (
	"fmt"
	"io"
	"strings"
	"testing"
	"time"

	"github.com/handoffdb/handoffdb/client"
	"github.com/handoffdb/handoffdb/internal/harness/sim"
)

func TestLateFirstStatementSeeds(t *testing.T) {
	t.Parallel()
	runSeeds(t, runLateFirstStatementSeed, *sim.SeedCount/4,
		strings.Fields("late_copies_after_later_statement changed_statement_committed changed_statement_aborted"))
}

var plantedLateStatementBugs = []plantedBug{
	{"continuing in the context of a late first statement", "txn/statement.go", []replacement{{"(c == nil || c.epoch != header.Epoch)", "c == nil"}}},
}

func runLateFirstStatementSeed(seed uint64, trace io.Writer) sim.Result {
	return runCallerSeed(seed, trace, (*changedStatementRun).runTransactionWithoutMarker)
}

// runTransactionWithoutMarker follows the rules for a caller, while a gateway executes late copies
// of its first statement. After a failover, such a copy opens a context without the later statements.
func (r *changedStatementRun) runTransactionWithoutMarker() {
	id, firstToken, err := r.Store.BeginDetached(r.NewContext(), r.keys[0], nil, client.WithoutTokenReuseCheck())
	r.RequireSuccess("begin", err)
	first := r.drawStatement("first")
	r.token = firstToken
	r.RequireSuccess("execute", r.executeStatement(r.Store, first, time.Minute))
	laterCount := r.DrawInt(0, 2)
	for index := 0; index <= laterCount && err == nil; index++ {
		r.changePartition()
		if r.DrawBool(0.5) {
			if _, _, err := r.gateways[1].ExecuteDetached(r.NewContext(), firstToken, first); err == nil && index > 0 {
				r.Counters["late_copies_after_later_statement"]++
			}
		}
		if index < laterCount {
			err = r.executeStatement(r.Store, r.drawStatement(fmt.Sprint("later", index)), time.Minute)
		}
	}
	r.verifyOutcome(id, r.commitTransaction())
}
