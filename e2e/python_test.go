package e2e

import (
	"bufio"
	"fmt"
	"io"
	"os"
	"os/exec"
	"strings"
	"testing"

	"github.com/handoffdb/handoffdb/client"
)

// skipUnlessCI ends a test whose tool is missing. In CI that is a failure.
func skipUnlessCI(t *testing.T, reason string) {
	t.Helper()
	if os.Getenv("CI") == "true" {
		t.Fatal(reason)
	}
	t.Skip(reason)
}

// findPython also tries the system's interpreter, which alone sees Debian's packages.
func findPython(t *testing.T) string {
	for _, python := range []string{"python3", "/usr/bin/python3"} {
		if exec.CommandContext(t.Context(), python, "-c", "import grpc, grpc_tools").Run() == nil {
			return python
		}
	}
	skipUnlessCI(t, "python3 lacks grpc or grpc_tools: install python3-grpcio and python3-grpc-tools, or run pip install grpcio-tools")
	return ""
}

// generatePythonStubs returns a directory with the gateway's Python modules.
func (c *testCluster) generatePythonStubs(python string) string {
	directory := c.t.TempDir()
	c.requireSuccess(c.newPythonCommand(python, directory, "-m", "grpc_tools.protoc", "-I../api/gateway",
		"--python_out="+directory, "--grpc_python_out="+directory, "gateway.proto").Run())
	return directory
}

func (c *testCluster) newPythonCommand(python, stubDirectory string, arguments ...string) *exec.Cmd {
	command := exec.CommandContext(c.ctx, python, arguments...)
	command.Env, command.Stderr = append(os.Environ(), "PYTHONPATH="+stubDirectory, "no_proxy=127.0.0.1"), c.t.Output()
	return command
}

func TestPythonTransactionSurvivesDrainAndStopOfGatewayAndLeader(t *testing.T) {
	python := findPython(t)
	c := startCluster(t)
	stubDirectory := c.generatePythonStubs(python)
	newPayment := func(arguments ...string) *exec.Cmd {
		gateways := c.Nodes[1].GatewayAddress + "," + c.Nodes[2].GatewayAddress
		return c.newPythonCommand(python, stubDirectory, append([]string{"../examples/python/payment.py", "--timeout", "80", "--gateways", gateways}, arguments...)...)
	}
	c.commitRows(rows{"alice/balance": "100"})

	payment := newPayment("--cluster-identity", string(c.store.GetClusterIdentity()), "--confirm", "order-1", "alice", "zoe", "30")
	input, err := payment.StdinPipe()
	c.requireSuccess(err)
	pipe, err := payment.StdoutPipe()
	c.requireSuccess(err)
	c.requireSuccess(payment.Start())
	output := bufio.NewReader(pipe)
	prompt, err := output.ReadString('\n')
	c.requireSuccess(err)
	id, err := client.ParseTransactionID(strings.Fields(prompt)[1])
	c.requireSuccess(err)

	// Node 1 leads both partitions, and node 2 is the gateway. Node 1 returns in
	// between, to keep a majority.
	c.runCommand("node", "drain", "1")
	c.requireSuccess(c.Terminate(1))
	c.requireSuccess(c.Restart(1))
	c.runCommand("node", "undrain", "1")
	c.waitUntilHealthy()
	c.switchLeaders(2)
	c.runCommand("node", "drain", "2")
	c.requireSuccess(c.Terminate(2))

	_, err = fmt.Fprintln(input, "y")
	c.requireSuccess(err)
	c.requireSuccess(input.Close())
	if result, err := io.ReadAll(output); err != nil || string(result) != "paid\n" {
		t.Fatalf("payment printed %q, %v, expected it to be paid without a rerun", result, err)
	}
	c.requireSuccess(payment.Wait())
	c.requireStatus(id, client.StatusCommitted)

	for order, expected := range map[string]string{"order-1": "already paid\n", "order-2": "insufficient funds\n"} {
		if actual, _ := newPayment(order, "alice", "zoe", "71").Output(); string(actual) != expected {
			t.Errorf("%s printed %q, expected %q", order, actual, expected)
		}
	}
	c.requireRows(rows{"alice/balance": "70", "alice/ledger/order-1": "30 to zoe", "zoe/balance": "30"})
}
