package e2e

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/handoffdb/handoffdb/api/gateway"
	"github.com/handoffdb/handoffdb/internal/harness/localcluster"
	"github.com/handoffdb/handoffdb/internal/harness/testbinary"
	"github.com/handoffdb/handoffdb/internal/protocol/format"
)

// replaceCluster ends the cluster and founds another with the same arguments. It returns
// two nodes of the earlier one, with rows, more splits and higher terms: a joined node
// and a founder.
func (c *releasedCluster) replaceCluster() (joined, founder localcluster.Node) {
	founders := slices.Clone(c.Nodes)
	joined, founder = c.addReleasedNode(), c.Nodes[1]
	c.runReleasedCommand("txn", "-e", "put a-account 7", "-e", "put earlier 1", "-e", "put z-earlier 1")
	c.runReleasedCommand("partition", "split", "e")
	for range 10 {
		for _, nodeID := range []string{"2", "4"} {
			c.runReleasedCommand("partition", "transfer-leader", "2", "--to", nodeID)
		}
	}
	c.requireSuccess(c.Stop())
	for _, node := range []*localcluster.Node{&joined, &founder} {
		directory := filepath.Join(c.t.TempDir(), "data")
		c.requireSuccess(os.Rename(node.DataDirectory, directory))
		node.Arguments = append(slices.Clone(node.Arguments), "--data-dir", directory)
	}
	c.Nodes = founders
	c.foundWithRelease()
	return joined, founder
}

// restartWithBuild replaces a node's build as the manual says. A transaction that is open
// on the node's gateway and partitions must continue.
func (c *releasedCluster) restartWithBuild(nodeID uint64, build *testbinary.Build) {
	c.t.Helper()
	target := gateway.NewGatewayClient(c.dialGateway(nodeID))
	request := c.newGatewayCommit(target, "z-restart-count")
	request.Token = c.executeOnGateway(target, newWriteRequest(request.Token, rows{"a-restarted": "1"})).Token
	c.requireSuccess(c.Terminate(nodeID))
	c.Nodes[nodeID-1].Arguments[0] = build.GetPath(c.t)
	c.requireSuccess(c.Restart(nodeID))
	c.waitUntilHealthy()
	_, err := gateway.NewGatewayClient(c.dialGateway(nodeID)).Commit(c.ctx, request)
	c.requireSuccess(err)
}

// refusalPattern matches the reasons of a refusal in a node's output.
var refusalPattern = regexp.MustCompile("took no part in an upgrade|supports only version|this build supports 1")

// requireRefusal runs a node that the cluster must refuse. Once the node has reported that,
// payments must continue beside it.
func (c *releasedCluster) requireRefusal(node localcluster.Node, build *testbinary.Build, payers []*payerProcess) {
	c.t.Helper()
	output, err := os.CreateTemp(c.t.TempDir(), "log")
	c.requireSuccess(err)
	defer output.Close()
	ctx, cancel := context.WithCancel(c.ctx)
	command := exec.CommandContext(ctx, build.GetPath(c.t), node.Arguments[1:]...)
	command.Stdout, command.Stderr = output, output
	var content []byte
	defer func() {
		cancel()
		_ = command.Wait() // The node was refused or killed.
		if c.t.Failed() {
			c.t.Logf("output of the refused node %d:\n%s", node.ID, content)
		}
	}()
	c.requireSuccess(command.Start())
	c.waitUntil(fmt.Sprintf("node %d reports its refusal", node.ID), func() bool {
		content, err = os.ReadFile(output.Name())
		return err == nil && refusalPattern.Match(content)
	})
	c.waitForPayers(payers)
}

func TestRunningClusterOfReleaseUpgradesUnderPayments(t *testing.T) {
	c := startReleasedCluster(t)
	current := testbinary.Current
	earlierJoined, earlierFounder := c.replaceCluster()
	c.attachToCluster()
	c.runReleasedCommand("partition", "split", "t")
	accounts := rows{}
	for _, account := range listPayerAccounts() {
		accounts[account] = strconv.Itoa(payerOpeningBalance)
	}
	c.commitRows(accounts)
	payers := []*payerProcess{c.startPayer(c.release, "released"), c.startPayer(current, "current")}
	restartCount := 0
	restartNode := func(nodeID uint64, build *testbinary.Build) {
		t.Helper()
		c.waitForPayers(payers)
		t.Logf("restarting node %d with %s", nodeID, build.GetPath(t))
		c.restartWithBuild(nodeID, build)
		restartCount++
	}

	restartNode(1, current)
	// A founder loses its disk, and returns with the new build.
	c.requireSuccess(c.Kill(2))
	c.requireSuccess(os.RemoveAll(c.Nodes[1].DataDirectory))
	c.Nodes[1].Arguments[0] = current.GetPath(t)
	c.requireSuccess(c.Restart(2))
	c.waitUntilHealthy()
	// The new build logs a split and leads both first partitions, and the release reads all of that.
	c.switchLeaders(2)
	c.runCommand("partition", "split", "g")
	restartNode(1, c.release)
	restartNode(2, c.release)
	for _, nodeID := range []uint64{3, 2, 1} {
		c.waitForFormatVersion(1)
		restartNode(nodeID, current)
	}
	c.waitForFormatVersion(format.LatestVersion)
	payers = append(payers, c.startPayer(c.release, "released-later"), c.startPayer(current, "current-later"))
	c.waitForPayers(payers)

	for _, build := range []*testbinary.Build{c.release, current} {
		c.requireRefusal(earlierJoined, build, payers)
	}
	c.requireSuccess(c.Terminate(2))
	c.requireRefusal(c.Nodes[1], c.release, payers)
	// The earlier founder has the ID and the address of a member.
	for _, build := range []*testbinary.Build{c.release, current} {
		c.requireRefusal(earlierFounder, build, payers)
	}
	c.requireSuccess(c.Restart(2))
	c.waitUntilHealthy()
	c.switchLeaders(2)
	c.waitForPayers(payers)

	expected := c.stopPayers(payers)
	expected["a-restarted"], expected["z-restart-count"] = "1", strconv.Itoa(restartCount)
	c.requireRows(expected)
	if startKeys, _ := c.listPartitionLayout(); !slices.Equal(startKeys, []string{"", "g", "m", "t"}) {
		t.Errorf("partitions start at %q, expected only the splits of this cluster", startKeys)
	}
	if nodes := runJSONCommand[nodeList](c.testCluster, "node", "list").Nodes; len(nodes) != len(c.Nodes) {
		t.Errorf("nodes are %+v, expected the three founders", nodes)
	}
	if listing := c.runReleasedCommand("scan", "", ""); strings.Count(listing, "\n") != len(expected) {
		t.Errorf("the release's scan printed %d rows, expected %d", strings.Count(listing, "\n"), len(expected))
	}
}
