package e2e

import (
	"encoding/json"
	"os/exec"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/harness/testbinary"
)

var varyingFields = regexp.MustCompile(`,"txn_id":"[0-9a-f]{48}"|,"timestamp":"[^"]+"`)

// commandCase is one run of a command. expected is its output without transaction IDs.
type commandCase struct {
	arguments       []string
	input, expected string
	isFailure       bool
}

func (c *testCluster) checkCommands(testCases ...commandCase) {
	c.t.Helper()
	for _, testCase := range testCases {
		command := c.newCommand(testCase.arguments...)
		command.Stdin = strings.NewReader(testCase.input)
		output, err := command.Output()
		if actual := varyingFields.ReplaceAllString(string(output), ""); actual != testCase.expected || (err != nil) != testCase.isFailure {
			c.t.Errorf("handoffdb %q with input %.200q printed %.400q and ended with %v, expected %.400q and failure %t",
				testCase.arguments, testCase.input, actual, err, testCase.expected, testCase.isFailure)
		}
	}
}

const okLine = `{"ok":true}` + "\n"

func TestDataCommands(t *testing.T) {
	startCluster(t).checkCommands(
		commandCase{arguments: []string{"put", "alice", "two words"}, expected: "OK\n"},
		commandCase{arguments: []string{"put", "zoe", "--value-file", "-", "--output", "json"}, input: "\xff\x1b", expected: okLine},
		commandCase{arguments: []string{"get", "alice"}, expected: `{"ok":true,"found":true,"value":"two words"}` + "\n"},
		commandCase{arguments: []string{"get", "zoe", "--output", "text"}, expected: "\xff\x1b\n"},
		commandCase{arguments: []string{"scan", "", ""}, expected: "alice\ttwo words\nzoe\t\"\\xff\\x1b\"\n"},
		commandCase{arguments: []string{"scan", "", "", "--limit", "1"}, expected: "alice\ttwo words\n"},
		commandCase{arguments: []string{"scan", "b", "", "--output", "json"}, expected: `{"rows":[{"key":"zoe","value_base64":"/xs="}],"ok":true}` + "\n"},
		commandCase{arguments: []string{"delete", "alice"}, expected: "OK\n"},
		commandCase{arguments: []string{"get", "alice"}, expected: `{"ok":true,"found":false}` + "\n"},
		commandCase{arguments: []string{"scan", "a", "b", "--output", "json"}, expected: `{"ok":true,"rows":[]}` + "\n"},
		commandCase{arguments: []string{"scan", "b", "a"}, isFailure: true},
		commandCase{arguments: []string{"put", "alice"}, isFailure: true},
		commandCase{arguments: []string{"txn", "status", "17"}, isFailure: true},
		commandCase{
			arguments: []string{"get", ""}, isFailure: true,
			expected: `{"ok":false,"error":"invalid request: key has 0 bytes, expected 1 to 4096","retryable":false}` + "\n",
		},
	)
}

func TestTxnCommandInput(t *testing.T) {
	c, txn, largest := startCluster(t), []string{"txn"}, strings.Repeat("v", api.MaxValueBytes)
	const malformedLine = `{"ok":false,"error":"malformed statement, expected \"put KEY VALUE\"","retryable":false}` + "\n"
	c.checkCommands(
		commandCase{
			arguments: txn, input: "\uFEFFput alice 90 EUR\r\n\r\nget alice\r\nadd zoe 10\r\ncommit",
			expected: okLine + `{"ok":true,"found":true,"value":"90 EUR"}` + "\n" + okLine + okLine,
		},
		commandCase{arguments: txn, input: "put large " + largest + "\ncommit\n", expected: okLine + okLine},
		commandCase{arguments: txn, input: "delete alice\nrollback\n", expected: okLine + okLine},
		commandCase{arguments: txn, input: "delete alice\n", expected: okLine, isFailure: true},
		commandCase{arguments: txn, input: "put bob\nput bob 1\ncommit\n", expected: malformedLine + malformedLine + malformedLine, isFailure: true},
		commandCase{arguments: []string{"txn", "-e", "add alice -5", "-e", "add zoe 5"}, expected: okLine + okLine + okLine},
		commandCase{arguments: []string{"txn", "-e", "delete zoe", "-e", "commit", "-e", "delete bob"}, isFailure: true},
		commandCase{arguments: []string{"txn", "-e", "delete zoe", "-e", "put bob"}, expected: okLine + malformedLine, isFailure: true},
	)
	c.requireRows(rows{"alice": "85 EUR", "large": largest, "zoe": "15"})
}

func TestTxnListShowsBlockerAndSignalRollsBack(t *testing.T) {
	c := startCluster(t)
	holder := c.startTxnProcess()
	holderID := holder.requireStatements("put alice 1").TransactionID
	waiter := c.newCommand("put", "alice", "2")
	c.requireSuccess(waiter.Start())
	c.waitUntil("txn list names the blocker", func() bool {
		type entry struct{ Blockers []string }
		listed := runJSONCommand[struct{ Transactions []entry }](c, "txn", "list").Transactions
		return slices.ContainsFunc(listed, func(e entry) bool { return slices.Contains(e.Blockers, holderID) })
	})
	if status := runJSONCommand[reply](c, "txn", "status", holderID, "--inspect").Status; status != "undecided" {
		t.Errorf("status of an open transaction is %q, expected undecided", status)
	}
	c.requireSuccess(holder.Process.Signal(syscall.SIGINT))
	if err := holder.Wait(); holder.ProcessState.ExitCode() != 1 {
		t.Errorf("interrupted txn ended with %v, expected exit status 1", err)
	}
	c.requireSuccess(waiter.Wait())
	c.requireRows(rows{"alice": "2"})
}

func TestPartitionAndNodeCommands(t *testing.T) {
	c := startCluster(t)
	type partitionEntry struct {
		ID, Leader uint64
		Replicas   []uint64
		Start      string
	}
	var located partitionEntry
	c.requireSuccess(json.Unmarshal([]byte(c.runCommand("partition", "locate", "zoe")), &located))
	if located.ID != 2 || located.Start != "m" || !slices.Equal(located.Replicas, []uint64{1, 2, 3}) {
		t.Errorf("partition locate printed %+v, expected partition 2 from \"m\" on nodes 1 to 3", located)
	}
	c.checkCommands(
		commandCase{arguments: []string{"partition", "transfer-leader", "1", "--to", "9"}, isFailure: true},
		commandCase{arguments: []string{"partition", "transfer-leader", "9", "--to", "1"}, isFailure: true},
		commandCase{arguments: []string{"node", "drain", "9"}, isFailure: true},
		commandCase{arguments: []string{"node", "drain", "1"}, expected: "node 1: drain complete\n"},
	)
	c.requireCommandFailure("--from is 0", "partition", "move", "1", "--from", "0", "--to", "2")
	listed := runJSONCommand[struct{ Partitions []partitionEntry }](c, "partition", "list").Partitions
	if len(listed) != 2 || slices.ContainsFunc(listed, func(e partitionEntry) bool { return e.Leader < 2 }) {
		t.Errorf("partition list printed %+v, expected two partitions led by nodes 2 and 3", listed)
	}
	type nodeEntry struct{ State string }
	checkStates := func(expected ...nodeEntry) {
		t.Helper()
		if actual := runJSONCommand[struct{ Nodes []nodeEntry }](c, "node", "list").Nodes; !slices.Equal(actual, expected) {
			t.Errorf("node list printed %v, expected %v", actual, expected)
		}
	}
	checkStates(nodeEntry{"drained"}, nodeEntry{"up"}, nodeEntry{"up"})
	c.runCommand("node", "undrain", "1")
	c.requireSuccess(c.Kill(3))
	checkStates(nodeEntry{"up"}, nodeEntry{"up"}, nodeEntry{"unreachable"})
}

func TestCertRefusesZeroLifetime(t *testing.T) {
	output, err := exec.CommandContext(t.Context(), testbinary.GetPath(t), "cert", "ca", "--dir", t.TempDir(), "--lifetime", "0").CombinedOutput()
	if err == nil || !strings.Contains(string(output), "--lifetime is 0") {
		t.Errorf("cert ca printed %q and ended with %v, expected a refusal", output, err)
	}
}
