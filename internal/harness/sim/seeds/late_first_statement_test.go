package seeds

import (
	"fmt"
	"io"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/handoffdb/handoffdb/api"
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
	return runCallerSeed(seed, trace, (*changedStatementRun).runTransactionWithLateCopies)
}

// runTransactionWithLateCopies follows the rules for a caller, while partition 3 gets late copies of its first
// statement. It is not the home, so after its failover such a copy opens a context without the later statements.
func (r *changedStatementRun) runTransactionWithLateCopies() {
	const partitionID = 3
	r.TransferLeader(partitionID, r.LocatePartition(1).LeaderId%3+1)
	id, token, err := r.Store.BeginDetached(r.NewContext(), r.keys[0], nil)
	r.RequireSuccess("begin", err)
	r.token = token
	var lateCopy *api.Request
	filter := r.Network.AddFilter(false, func(p *sim.Packet) bool {
		if request, _ := p.Message.(*api.Request); request.GetPartitionId() == partitionID && request.GetStatement() != nil {
			lateCopy = proto.CloneOf(request)
		}
		return false
	})
	r.RequireSuccess("execute", r.executeStatement(r.Store, sim.NewPutsStatement("first", r.keys[len(r.keys)-1]), time.Minute))
	r.Network.RemoveFilter(filter)
	laterCount := r.DrawInt(0, 2)
	for index := 0; index <= laterCount && err == nil; index++ {
		if r.DrawBool(0.3) {
			restartNode(r.Script, r.LocatePartition(partitionID).LeaderId)
		}
		if r.DrawBool(0.5) {
			if response, _ := r.CallNode(r.LocatePartition(partitionID).LeaderId, lateCopy); response.GetResult() != nil && index > 0 {
				r.Counters["late_copies_after_later_statement"]++
			}
		}
		if index < laterCount {
			err = r.executeStatement(r.Store, r.drawStatement(fmt.Sprint("later", index)), time.Minute)
		}
	}
	r.verifyOutcome(id, r.commitTransaction())
}
