package e2e

import (
	"cmp"
	"encoding/json"
	"fmt"
	"os/exec"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/handoffdb/handoffdb/internal/harness/localcluster"
)

// consolePageSize is the number of partitions on a page of the console.
const consolePageSize = 100

// clusterReport is the output of "node list" and "partition list".
type clusterReport struct {
	Nodes []struct {
		ID          uint64
		State       string
		Stalled     bool
		LeaderCount int `json:"leader_count"`
	}
	Partitions []listedPartition
	Metadata   listedPartition
}

type listedPartition struct {
	ID, Leader           uint64
	Replicas             []uint64
	Start, State, Detail string
}

func (c *testCluster) fetchReport() clusterReport {
	c.t.Helper()
	report := runJSONCommand[clusterReport](c, "partition", "list")
	report.Nodes = runJSONCommand[clusterReport](c, "node", "list").Nodes
	return report
}

func (r clusterReport) countPartitions(state string) (count int) {
	for _, partition := range r.Partitions {
		if partition.State == state {
			count++
		}
	}
	return count
}

// listLines returns what listPageLines must return on the page with pageIndex.
func (r clusterReport) listLines(pageIndex int) []string {
	lines := []string{r.Metadata.State, fmt.Sprintf("%d of %d", r.countPartitions("serving"), len(r.Partitions))}
	for _, node := range r.Nodes {
		lines = append(lines, fmt.Sprintf("Node %d %s %t %d", node.ID, node.State, node.Stalled, node.LeaderCount))
	}
	partitions := slices.Clone(r.Partitions)
	order := []string{"unavailable", "unwritable", "serving"}
	slices.SortStableFunc(partitions, func(a, b listedPartition) int {
		return cmp.Compare(slices.Index(order, a.State), slices.Index(order, b.State))
	})
	partitions = partitions[min(len(partitions), pageIndex*consolePageSize):]
	for _, partition := range partitions[:min(len(partitions), consolePageSize)] {
		leader := strings.Replace(fmt.Sprint("Node ", partition.Leader), "Node 0", "none", 1)
		lines = append(lines, fmt.Sprintf("%d %s%s %s %q", partition.ID, partition.State, partition.Detail, leader, partition.Start))
	}
	return lines
}

func (b *browser) listPageLines() (lines []string) {
	encoded, _ := b.evaluateScript(`JSON.stringify([
		document.querySelector("#metadata-card .value").textContent,
		document.querySelector("#partition-card .value").textContent.replaceAll(",", ""),
		...[...document.querySelectorAll("#nodes tr")].map((row) => [row.cells[0].textContent, row.querySelector(".badge").textContent,
			!!row.querySelector(".stalled"), row.querySelector(".leader-count").textContent].join(" ")).sort(),
		...[...document.querySelectorAll("#partitions tr")].map((row) => [...row.cells].slice(0, 4).map((cell) => cell.textContent).join(" ")),
	])`).(string)
	b.cluster.requireSuccess(json.Unmarshal([]byte(cmp.Or(encoded, "[]")), &lines))
	return lines
}

// waitForAgreement waits until the command line reports a state that isExpected, and the page shows the same.
func (b *browser) waitForAgreement(description string, pageIndex int, isExpected func(clusterReport) bool) (report clusterReport) {
	c := b.cluster
	c.t.Helper()
	var expected, actual []string
	defer func() {
		if c.t.Failed() {
			c.t.Logf("command line: %q\nconsole:      %q", expected, actual)
		}
	}()
	c.waitUntil("the console and the command line show "+description, func() bool {
		report = c.fetchReport()
		expected, actual = report.listLines(pageIndex), b.listPageLines()
		return isExpected(report) && slices.Equal(actual, expected)
	})
	return report
}

func isFullyServing(report clusterReport) bool {
	return report.countPartitions("serving") == len(report.Partitions) && report.Metadata.State == "serving"
}

func TestConsoleAgreesWithCommandLineDuringOutages(t *testing.T) {
	chromium := findChromium(t)
	t.Parallel()
	const partitionCount = 24
	c := startLocalCluster(t.Context(), t, testTimeout, localcluster.Options{NodeCount: 4, PartitionCount: partitionCount})
	c.attachToCluster()
	c.requireSuccess(c.Kill(1))
	c.waitUntil("all partitions have failed over", func() bool { return isFullyServing(c.fetchReport()) })

	// The page is opened after the crash.
	page := c.openPage(chromium, "http://"+c.Nodes[3].HTTPAddress)
	page.waitForText("#timeline .failovers.bar", "")
	page.waitForText("#changes", `→ [234]\tfailover`)

	for _, killedID := range []uint64{2, 3} {
		c.requireSuccess(c.Kill(killedID))
		report := page.waitForAgreement(fmt.Sprintf("the loss of nodes 1 to %d", killedID), 0, func(report clusterReport) bool {
			return report.Nodes[killedID-1].State == "unreachable" && report.Metadata.State == "unavailable" &&
				!slices.ContainsFunc(report.Partitions, func(partition listedPartition) bool {
					hasMajority := len(partition.Replicas) > 1 && partition.Replicas[1] > killedID
					return hasMajority != (partition.State == "serving") || hasMajority != (partition.Leader != 0)
				})
		})
		require.Len(t, report.Partitions, partitionCount)
		require.Equal(t, report.countPartitions("serving"), report.Nodes[2].LeaderCount+report.Nodes[3].LeaderCount)
	}
	page.saveScreenshot("outage.png")
	require.True(t, slices.ContainsFunc(c.fetchReport().Partitions, func(partition listedPartition) bool { return !slices.Contains(partition.Replicas, 4) }),
		"no partition has lost all its replicas")
}

func TestConsoleAgreesWithCommandLineDuringNetworkCut(t *testing.T) {
	chromium := findChromium(t)
	c := startCluster(t)
	page := c.openPage(chromium, "http://"+c.Nodes[0].HTTPAddress)
	c.mesh.Isolate(1)
	page.waitForAgreement("the isolated node without leaders", 0, func(report clusterReport) bool {
		return isFullyServing(report) && report.Nodes[0].LeaderCount == 0
	})
	c.mesh.Isolate(2)
	page.waitForAgreement("no leader", 0, func(report clusterReport) bool {
		return report.countPartitions("unavailable") == len(partitionIDs) && report.Metadata.State == "unavailable"
	})
	c.mesh.Heal()
	page.waitForAgreement("the recovery", 0, isFullyServing)
}

// stallDisk delays the syncs of a node until resume is called.
func (c *testCluster) stallDisk(nodeID uint64) (resume func()) {
	command := exec.Command("strace", "--follow-forks", "--output=/dev/null", "--trace=fdatasync,io_submit", "--inject=fdatasync,io_submit:delay_enter=600s",
		"--quiet=attach", "--attach="+strconv.Itoa(c.Nodes[nodeID-1].PID))
	command.Stderr = c.t.Output()
	c.requireSuccess(command.Start())
	resume = func() {
		_ = command.Process.Signal(syscall.SIGKILL) // It fails only at a second call.
		_ = command.Wait()                          // It reports the signal.
	}
	c.t.Cleanup(resume)
	return resume
}

func TestConsoleAgreesWithCommandLineWhileDisksStall(t *testing.T) {
	chromium := findChromium(t)
	if _, err := exec.LookPath("strace"); err != nil {
		skipUnlessCI(t, "strace is not on PATH: install the package strace")
	}
	c := startCluster(t)
	page := c.openPage(chromium, "http://"+c.Nodes[2].HTTPAddress)
	payments := c.startPayments()
	resumeFirst := c.stallDisk(1)
	report := page.waitForAgreement("a stalled node without leaders", 0, func(report clusterReport) bool {
		return isFullyServing(report) && report.Nodes[0].Stalled && report.Nodes[0].LeaderCount == 0
	})

	// The leader of partition 1 stays healthy and reaches both followers, but cannot commit.
	followerID := 5 - report.Partitions[0].Leader
	resumeSecond := c.stallDisk(followerID)
	page.waitForAgreement("an unavailable partition", 0, func(report clusterReport) bool {
		return report.Nodes[followerID-1].Stalled && report.Partitions[0].State == "unavailable" && report.Partitions[0].Leader == 0
	})
	resumeFirst()
	resumeSecond()
	page.waitForAgreement("the recovery", 0, isFullyServing)
	payments.stop()
}

func TestConsoleAgreesWithCommandLineAt30000Partitions(t *testing.T) {
	chromium := findChromium(t)
	t.Parallel()
	const partitionCount = 30_000
	c := startLocalCluster(t.Context(), t, 2*testTimeout, localcluster.Options{NodeCount: 1, PartitionCount: partitionCount})
	c.attachToCluster()
	page := c.openPage(chromium, "http://"+c.Nodes[0].HTTPAddress)
	page.waitForText("#partition-caption", "^1–100 of 30,000$")
	page.clickElement("#last-page", nil)
	page.waitForText("#partition-caption", "^29,901–30,000 of 30,000$")
	page.clickElement("#previous-page", nil)
	page.waitForText("#partition-caption", "^29,801–")
	page.waitForAgreement("the last page but one", partitionCount/consolePageSize-2, isFullyServing)
	page.waitForText("#partitions .size", `^[\d.]+ (B|KiB)$`)

	located := runJSONCommand[listedPartition](c, "partition", "locate", "mallory")
	page.lookUpKey("mallory")
	page.waitForText("#lookup-result", fmt.Sprintf(`^Partition %d servingleader: Node 1;.*\nfrom %q to`, located.ID, located.Start))
}

func TestPartitionsOfIncompleteRestoreAreNotServing(t *testing.T) {
	c := startCluster(t)
	c.commitRows(rows{"alice": "1", "zoe": "2"})
	target := startOtherCluster(t)
	target.interruptRestore(c.createBackup())
	for _, partition := range target.fetchReport().Partitions {
		require.Equal(t, "unwritable", partition.State)
		require.Contains(t, partition.Detail, "restore")
	}
}
