package e2e

import (
	"encoding/json"
	"fmt"
	"io"
	"os/exec"
	"strings"
	"testing"

	"github.com/handoffdb/handoffdb/internal/harness/testbinary"
	"github.com/handoffdb/handoffdb/internal/harness/verify"
)

// reply is the JSON that answers a statement, "get" or "txn status".
type reply struct {
	OK            bool   `json:"ok"`
	TransactionID string `json:"txn_id"`
	Found         bool   `json:"found"`
	Value         string `json:"value"`
	Error         string `json:"error"`
	Retryable     bool   `json:"retryable"`
	Status        string `json:"status"`
}

func (c *testCluster) newCommand(arguments ...string) *exec.Cmd {
	command := exec.CommandContext(c.ctx, testbinary.GetPath(c.t), append(arguments, "--cluster", c.Directory)...)
	command.Stderr = c.t.Output()
	return command
}

// runCommand returns the output of a command that must succeed.
func (c *testCluster) runCommand(arguments ...string) string {
	c.t.Helper()
	output, err := c.newCommand(arguments...).Output()
	if err != nil {
		c.t.Fatalf("handoffdb %s: %v\n%s", strings.Join(arguments, " "), err, output)
	}
	return string(output)
}

// requireCommandFailure runs a command that must fail with a message that contains expected.
func (c *testCluster) requireCommandFailure(expected string, arguments ...string) {
	c.t.Helper()
	command := c.newCommand(arguments...)
	command.Stderr = nil
	if output, err := command.CombinedOutput(); err == nil || !strings.Contains(string(output), expected) {
		c.t.Fatalf("handoffdb %q printed %q and ended with %v, expected a failure with %q", arguments, output, err, expected)
	}
}

func runJSONCommand[T any](c *testCluster, arguments ...string) (result T) {
	c.t.Helper()
	c.requireSuccess(json.Unmarshal([]byte(c.runCommand(append(arguments, "--output", "json")...)), &result))
	return result
}

// txnProcess is a running "handoffdb txn".
type txnProcess struct {
	*exec.Cmd
	cluster *testCluster
	input   io.Writer
	output  *json.Decoder
}

func (c *testCluster) startTxnProcess() *txnProcess {
	c.t.Helper()
	command := c.newCommand("txn", "--no-rebuild")
	input, err := command.StdinPipe()
	c.requireSuccess(err)
	output, err := command.StdoutPipe()
	c.requireSuccess(err)
	c.requireSuccess(command.Start())
	return &txnProcess{command, c, input, json.NewDecoder(output)}
}

func (p *txnProcess) sendStatement(statement string) (answer reply) {
	p.cluster.t.Helper()
	_, err := fmt.Fprintln(p.input, statement)
	p.cluster.requireSuccess(err)
	p.cluster.requireSuccess(p.output.Decode(&answer))
	return answer
}

// requireStatements returns the answer to the last statement.
func (p *txnProcess) requireStatements(statements ...string) (answer reply) {
	p.cluster.t.Helper()
	for _, statement := range statements {
		if answer = p.sendStatement(statement); !answer.OK {
			p.cluster.t.Fatalf("statement %q returned %+v", statement, answer)
		}
	}
	return answer
}

func TestCommandLineTransactionSurvivesSwitchesAndOldLeaderDeath(t *testing.T) {
	c := startCluster(t)
	c.runCommand("put", "alice", "100")
	txn := c.startTxnProcess()
	txn.requireStatements("get alice for update", "scan x zz", "put alice 90", "put zoe 10")
	for _, nodeID := range []uint64{2, 3} {
		for _, key := range []string{"alice", "zoe"} {
			type location struct{ ID, Leader uint64 }
			partitionID := runJSONCommand[location](c, "partition", "locate", key).ID
			c.runCommand("partition", "transfer-leader", fmt.Sprint(partitionID), "--to", fmt.Sprint(nodeID))
			if leaderID := runJSONCommand[location](c, "partition", "locate", key).Leader; leaderID != nodeID {
				t.Fatalf("node %d leads partition %d, expected node %d", leaderID, partitionID, nodeID)
			}
		}
	}
	c.requireSuccess(c.Kill(1))

	if answer := txn.requireStatements("get zoe"); answer.Value != "10" {
		t.Errorf("get zoe returned %+v, expected the transaction's own write", answer)
	}
	id := txn.requireStatements("commit").TransactionID
	c.requireSuccess(txn.Wait())
	if status := runJSONCommand[reply](c, "txn", "status", id).Status; status != "committed" {
		t.Errorf("status is %q, expected committed", status)
	}
	if answer := runJSONCommand[reply](c, "get", "alice"); !answer.Found || answer.Value != "90" {
		t.Errorf("get alice returned %+v, expected 90", answer)
	}
}

func TestCommandLineStatusBlocksLaterCommit(t *testing.T) {
	c := startCluster(t)
	txn := c.startTxnProcess()
	id := txn.requireStatements("put alice 1", "put zoe 1").TransactionID
	if status := runJSONCommand[reply](c, "txn", "status", id).Status; status != "aborted" {
		t.Errorf("status of an open transaction is %q, expected aborted", status)
	}
	c.switchLeaders(2)
	if answer := txn.sendStatement("commit"); answer.OK || !answer.Retryable {
		t.Errorf("commit returned %+v, expected a retryable error", answer)
	}
	if txn.Wait() == nil {
		t.Error("txn exited with status 0 after a failed commit")
	}
	c.requireRows(nil)
}

func TestVerifyLeavesOtherKeysOfRunningClusterUnchanged(t *testing.T) {
	c := startCluster(t)
	expected := rows{"\x00": "1", "alice": "1", "m": "1", "m\x00": "1", "zoe": "1"}
	c.commitRows(expected)
	if result := runJSONCommand[verify.Result](c, "verify", "--duration", "2s"); !result.Verified || result.CommittedCount == 0 || len(result.FaultCounts) > 0 {
		t.Errorf("verify printed %+v, expected verified commits and no faults", result)
	}
	c.requireRows(expected)
}
