package e2e

import (
	"context"
	"fmt"
	"slices"
	"strconv"
	"testing"

	"golang.org/x/sync/errgroup"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/harness/localcluster"
	"github.com/handoffdb/handoffdb/internal/harness/testbinary"
	"github.com/handoffdb/handoffdb/internal/protocol/format"
)

// crashPoint is the step of docs/regions.md before which a node of another zone crashes.
type crashPoint int

const (
	crashBeforeDrain crashPoint = iota
	crashBeforeStop
	crashBeforeStart
	crashBeforeWait
	crashBeforeUndrain
	crashPointCount
)

// zoneUpgrade follows "Upgrade one zone at a time" of docs/regions.md.
type zoneUpgrade struct {
	*releasedCluster
	payers []*payerProcess
	// point is that of the current zone's crash, and crashedID its node.
	point     crashPoint
	crashedID uint64
	isCrashed bool
}

func (u *zoneUpgrade) crashAt(point crashPoint) {
	if point == u.point {
		u.requireSuccess(u.Kill(u.crashedID))
		u.isCrashed = true
	}
}

// waitForCatchUp requires the payments to succeed beside a crashed node, and then starts that one.
func (u *zoneUpgrade) waitForCatchUp() {
	if u.isCrashed {
		// Each account is read, so each partition serves.
		u.scanAll()
		u.waitForPayers(u.payers)
		u.requireCommandFailure("has not caught up", "node", "wait", "--caught-up", "--timeout", "1s")
		u.requireSuccess(u.Restart(u.crashedID))
		u.isCrashed = false
	}
	u.runCommand("node", "wait", "--caught-up", "--timeout", "60s")
}

func (u *zoneUpgrade) restartNodes(nodeIDs []uint64) {
	u.crashAt(crashBeforeStop)
	var stops errgroup.Group
	for _, id := range nodeIDs {
		stops.Go(func() error { return u.Terminate(id) })
	}
	u.requireSuccess(stops.Wait())
	u.crashAt(crashBeforeStart)
	for _, id := range nodeIDs {
		u.Nodes[id-1].Arguments[0] = testbinary.Current.GetPath(u.t)
		u.requireSuccess(u.Restart(id))
	}
	u.crashAt(crashBeforeWait)
	u.waitForCatchUp()
}

func (u *zoneUpgrade) upgradeZone(zone string, nodeIDs []uint64, replicaCount uint32) {
	u.waitForCatchUp()
	metadata := u.locatePartition(api.MetadataPartitionID).Partition
	if u.crashedID = nodeIDs[0]%uint64(len(u.Nodes)) + 1; !metadata.HasVoter(u.crashedID) {
		u.crashedID = nodeIDs[1]%uint64(len(u.Nodes)) + 1
	}
	// The drain is refused if it would cost a majority beside the crashed node.
	if u.crashAt(crashBeforeDrain); u.newCommand("node", "drain", "--zone", zone).Run() != nil && u.isCrashed {
		u.waitForCatchUp()
	}
	u.runCommand("node", "drain", "--zone", zone)
	if replicaCount == api.ReplicaCount && metadata.CountReplicas(func(id uint64) bool { return slices.Contains(nodeIDs, id) }) > 1 {
		u.restartNodes(nodeIDs[:1])
		nodeIDs = nodeIDs[1:]
	}
	u.restartNodes(nodeIDs)
	u.crashAt(crashBeforeUndrain)
	u.runCommand("node", "undrain", "--zone", zone)
}

// Each zone has a crash at another step.
func TestZoneUpgradeOfReleaseToleratesCrashes(t *testing.T) {
	t.Parallel()
	zones := []string{"east", "north", "west"}
	for _, replicaCount := range []uint32{api.ReplicaCount, api.MaxVoterCount} {
		for _, firstPoint := range []crashPoint{crashBeforeStop, crashBeforeUndrain} {
			t.Run(fmt.Sprintf("%d replicas, first crash at step %d", replicaCount, firstPoint), func(t *testing.T) {
				t.Parallel()
				release := testbinary.GetRelease(t, format.LatestVersion-1)
				release.GetPath(t)
				options := localcluster.Options{NodeCount: 2 * len(zones), Zones: zones, SplitKeys: []string{"d", "h", "m", "r", "v"}, ServerArguments: []string{"--loops=1"}}
				c := &releasedCluster{startLocalCluster(context.Background(), t, 3*testTimeout, options), release}
				t.Cleanup(func() { c.requireSuccess(c.Stop()) })
				c.foundWithRelease()
				c.attachToCluster()
				c.runReleasedCommand("cluster", "set", "--replicas", fmt.Sprint(replicaCount))
				balances := rows{}
				for _, account := range listPayerAccounts() {
					balances[account] = strconv.Itoa(payerOpeningBalance)
				}
				c.commitRows(balances)
				u := &zoneUpgrade{releasedCluster: c, payers: []*payerProcess{c.startPayer(release, "released")}}
				for index, zone := range zones {
					u.point = (firstPoint + crashPoint(index)) % crashPointCount
					t.Logf("zone %s has a crash at step %d", zone, u.point)
					u.upgradeZone(zone, []uint64{uint64(index + 1), uint64(index + 1 + len(zones))}, replicaCount)
				}
				u.waitForCatchUp()
				c.waitForFormatVersion(format.LatestVersion)
				c.waitForPayers(u.payers)
				c.requireRows(c.stopPayers(u.payers))
			})
		}
	}
}
