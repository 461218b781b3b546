package e2e

import (
	"context"
	"fmt"
	"maps"
	"os"
	"os/exec"
	"regexp"
	"strconv"
	"strings"
	"testing"

	"github.com/handoffdb/handoffdb/api/gateway"
	"github.com/handoffdb/handoffdb/client"
	"github.com/handoffdb/handoffdb/internal/harness/localcluster"
	"github.com/handoffdb/handoffdb/internal/harness/testbinary"
	"github.com/handoffdb/handoffdb/internal/protocol/format"
)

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
var refusalPattern = regexp.MustCompile("supports only version|this build supports 1")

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
	t.Parallel()
	for version := uint32(format.MinVersion); version < format.LatestVersion; version++ {
		t.Run(fmt.Sprint("format version ", version), func(t *testing.T) { upgradeUnderPayments(t, version) })
	}
}

func upgradeUnderPayments(t *testing.T, releaseVersion uint32) {
	c := startClusterOfRelease(t, testbinary.GetRelease(t, releaseVersion))
	current := testbinary.Current
	c.attachToCluster()
	backupRows := rows{}
	for _, account := range listPayerAccounts() {
		backupRows[account] = strconv.Itoa(payerOpeningBalance)
	}
	c.commitRows(backupRows)
	backupDirectory := t.TempDir()
	c.runReleasedCommand("backup", "create", backupDirectory)
	payers := []*payerProcess{c.startPayer(c.release, "released"), c.startPayer(current, "current")}

	statusByID, restartCount := map[client.TransactionID]client.Status{}, 0
	requireStatuses := func(leaderID uint64) {
		t.Helper()
		c.switchLeaders(leaderID)
		for id, status := range statusByID {
			c.requireStatus(id, status)
		}
	}
	restartNode := func(nodeID uint64, build *testbinary.Build) {
		t.Helper()
		statusByID[c.commitCredit("b-credits")], statusByID[c.beginWithoutRequest("b-credits")] = client.StatusCommitted, client.StatusAborted
		c.waitForFormatVersion(releaseVersion)
		c.waitForPayers(payers)
		c.restartWithBuild(nodeID, build)
		restartCount++
		requireStatuses(nodeID)
	}
	restartNode(1, current)
	restartNode(2, current)
	// The release reads a split, entries and files that the new build has written.
	c.runCommand("partition", "split", "t")
	restartNode(2, c.release)
	restartNode(3, current)
	restartNode(2, current)
	c.waitForFormatVersion(format.LatestVersion)
	payers = append(payers, c.startPayer(c.release, "released-later"), c.startPayer(current, "current-later"))
	// The replicas have applied the same entries with different builds.
	c.runCommand("check", "replicas")

	c.requireSuccess(c.Terminate(2))
	c.requireRefusal(c.Nodes[1], c.release, payers)
	c.wipeNodes(2)
	c.requireRefusal(c.Nodes[1], c.release, payers)
	c.requireSuccess(c.Restart(2))
	c.waitUntilLeading(2)
	c.waitUntilHealthy()
	for _, node := range c.Nodes {
		requireStatuses(node.ID)
	}

	expected := c.stopPayers(payers)
	maps.Copy(expected, rows{"a-restarted": "1", "b-credits": strconv.Itoa(restartCount), "z-restart-count": strconv.Itoa(restartCount)})
	c.requireRows(expected)
	if rowCount := strings.Count(c.runReleasedCommand("scan", "", ""), "\n"); rowCount != len(expected) {
		t.Errorf("the release's scan printed %d rows, expected %d", rowCount, len(expected))
	}
	restored := startOtherCluster(t)
	restored.runCommand("backup", "restore", backupDirectory)
	restored.requireRows(backupRows)
}
