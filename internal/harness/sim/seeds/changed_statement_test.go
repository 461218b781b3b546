package seeds

import (
	"fmt"
	"io"
	"strings"
	"testing"
	"time"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/client"
	"github.com/handoffdb/handoffdb/internal/harness/sim"
)

// changedStatementRun is a gateway caller that abandons an unanswered statement, and continues from
// the same token. A commit must have the effects of exactly the answered statements.
type changedStatementRun struct {
	*sim.Script
	gateways []*client.Client
	keys     [][]byte
	token    client.Token
	// expectedValues holds the writes of the answered statements, by key.
	expectedValues map[string]string
}

func runChangedStatementSeed(seed uint64, trace io.Writer) sim.Result {
	return runCallerSeed(seed, trace, (*changedStatementRun).runTransaction)
}

func runCallerSeed(seed uint64, trace io.Writer, runTransaction func(*changedStatementRun)) sim.Result {
	return sim.RunScenario(seed, trace, func(c *sim.Cluster) {
		config := sim.NewScriptConfig()
		config.SplitKeys = []string{"g", "m"}
		s := startScript(c, config)
		gateways := []*client.Client{s.Store, c.Control.ConnectClient(c.GetClientConfig())}
		for index := range 10 {
			r := &changedStatementRun{Script: s, gateways: gateways, expectedValues: map[string]string{}}
			for _, prefix := range "bhy" {
				r.keys = append(r.keys, fmt.Appendf(nil, "%c%da", prefix, index), fmt.Appendf(nil, "%c%db", prefix, index))
			}
			runTransaction(r)
		}
	})
}

func startScript(c *sim.Cluster, config sim.ClusterConfig) *sim.Script {
	c.StartNodes(config)
	return &sim.Script{Cluster: c, Store: c.Control.ConnectClient(c.GetClientConfig()), Admin: c.Control.ConnectAdmin()}
}

func (r *changedStatementRun) drawKeys() (keys [][]byte) {
	for range r.DrawInt(0, 3) {
		keys = append(keys, sim.DrawElement(r.Scheduler, r.keys...))
	}
	return keys
}

func (r *changedStatementRun) drawStatement(value string) *api.Statement {
	statement := sim.NewPutsStatement(value, r.drawKeys()...)
	for _, key := range r.drawKeys() {
		statement.Keys = append(statement.Keys, &api.KeyRead{Key: key})
	}
	return statement
}

func (r *changedStatementRun) executeStatement(gateway *client.Client, statement *api.Statement, timeout time.Duration) error {
	result, token, err := gateway.ExecuteDetached(r.Control.NewTimeoutContext(timeout), r.token, statement)
	if err != nil {
		return err
	}
	r.token = token
	for _, mutation := range statement.Mutations {
		r.expectedValues[string(mutation.Key)] = string(mutation.Value)
	}
	for index, read := range statement.Keys {
		actual, expected := string(result.Values[index].Value), r.expectedValues[string(read.Key)]
		r.Require(actual == expected, "a statement read %q from key %q, expected %q", actual, read.Key, expected)
	}
	return nil
}

// abandonStatement returns the filter that delays the undelivered requests of the statement.
func (r *changedStatementRun) abandonStatement() *sim.Filter {
	isAbandoned, isDelayed := false, map[uint64]bool{}
	filter := r.Network.AddFilter(true, func(p *sim.Packet) bool {
		request, _ := p.Message.(*api.Request)
		if isAbandoned || request.GetStatement() == nil {
			return false
		}
		if _, isDrawn := isDelayed[request.PartitionId]; !isDrawn {
			isDelayed[request.PartitionId] = r.DrawBool(0.6)
		}
		return isDelayed[request.PartitionId]
	})
	if r.executeStatement(sim.DrawElement(r.Scheduler, r.gateways...), r.drawStatement("abandoned"), 100*time.Millisecond) != nil {
		r.Counters["statements_abandoned"]++
	}
	isAbandoned = true
	return filter
}

// changePartition may split the partition of a key, or change its leader.
func (r *changedStatementRun) changePartition() {
	key := sim.DrawElement(r.Scheduler, r.keys...)
	route, err := r.Admin.LocateKey(r.NewContext(), key)
	r.RequireSuccess("locate a key", err)
	switch r.DrawInt(0, 9) {
	case 0, 1, 2:
		r.SplitAtKey(key)
	case 3:
		r.TransferLeader(route.Partition.Id, route.LeaderId%3+1)
	case 4:
		restartNode(r.Script, route.LeaderId)
	}
}

func restartNode(s *sim.Script, nodeID uint64) {
	s.GetMachine(nodeID).CrashProcess(sim.CrashKill)
	s.GetMachine(nodeID).StartProcess()
	s.WaitUntilHealthy()
}

func (r *changedStatementRun) runTransaction() {
	id, token, err := r.Store.BeginDetached(r.NewContext(), r.keys[0], nil)
	r.RequireSuccess("begin", err)
	r.token = token
	for index := range r.DrawInt(0, 2) {
		r.RequireSuccess("execute", r.executeStatement(r.Store, r.drawStatement(fmt.Sprint("earlier", index)), time.Minute))
	}
	delayed, statementCount := r.abandonStatement(), r.DrawInt(0, 3)
	deliveryIndex := r.DrawInt(0, statementCount+1)
	for index := 0; index <= statementCount && err == nil; index++ {
		if index == deliveryIndex {
			r.Network.RemoveFilter(delayed)
			r.SleepFor(r.DrawDuration(0, 5*time.Millisecond))
		}
		if r.changePartition(); index < statementCount {
			err = r.executeStatement(r.Store, r.drawStatement(fmt.Sprint("later", index)), time.Minute)
		}
	}
	err = r.commitTransaction()
	r.Network.RemoveFilter(delayed)
	r.verifyOutcome(id, err)
}

func (r *changedStatementRun) commitTransaction() error {
	var operations []client.Operation
	for _, key := range r.drawKeys() {
		operations, r.expectedValues[string(key)] = append(operations, client.Put(key, []byte("commit"))), "commit"
	}
	return r.Store.CommitDetached(r.NewContext(), r.token, operations...)
}

func (r *changedStatementRun) verifyOutcome(id client.TransactionID, commitErr error) {
	status := client.StatusCommitted
	if commitErr != nil {
		status, r.expectedValues = client.StatusAborted, nil
	}
	r.RequireStatus(id, status)
	r.Counters["changed_statement_"+string(status)]++
	for _, key := range r.keys {
		r.RequireValue(r.Store, key, r.expectedValues[string(key)])
	}
}

func TestChangedStatementSeeds(t *testing.T) {
	t.Parallel()
	runSeeds(t, runChangedStatementSeed, *sim.SeedCount, strings.Fields("statements_abandoned changed_statement_committed changed_statement_aborted"))
}
