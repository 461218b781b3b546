package e2e

import (
	"maps"
	"strconv"
	"strings"
	"testing"

	"github.com/handoffdb/handoffdb/client"
	"github.com/handoffdb/handoffdb/internal/harness/testbinary"
	"github.com/handoffdb/handoffdb/internal/protocol/format"
)

func TestRunningClusterOfFormatVersion2UpgradesUnderPayments(t *testing.T) {
	c := startClusterOfRelease(t, testbinary.GetFormat2Release(t))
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
		c.waitForFormatVersion(2)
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
	payers = append(payers, c.startPayer(c.release, "released-later"))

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
