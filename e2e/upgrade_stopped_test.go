package e2e

import (
	"fmt"
	"maps"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/api/gateway"
	"github.com/handoffdb/handoffdb/client"
	"github.com/handoffdb/handoffdb/internal/harness/localcluster"
	"github.com/handoffdb/handoffdb/internal/harness/testbinary"
	"github.com/handoffdb/handoffdb/internal/protocol/format"
)

// listPartitionLayout returns the start key and the voters of each partition.
func (c *testCluster) listPartitionLayout() (startKeys []string, voters []string) {
	c.t.Helper()
	routes, err := c.admin.ListPartitions(c.ctx)
	c.requireSuccess(err)
	for _, route := range routes {
		startKeys = append(startKeys, string(route.Partition.Start))
		voters = append(voters, fmt.Sprint(slices.Sorted(slices.Values(route.Partition.Voters))))
	}
	return startKeys, voters
}

func (c *testCluster) newGatewayCommit(target gateway.GatewayClient, creditedKeys ...string) *gateway.CommitRequest {
	request := &gateway.CommitRequest{Token: c.beginOnGateway(target, creditedKeys[0]).Token}
	for _, key := range creditedKeys {
		request.Operations = append(request.Operations, newCredit(key))
	}
	return request
}

func TestStoppedClusterAndBackupOfReleaseOpenWhole(t *testing.T) {
	c := startReleasedCluster(t)
	c.addReleasedNode()
	c.attachToCluster()
	expected := generateRows("large/", 3<<20)
	expected["bin\xff\x00"], expected[strings.Repeat("k", api.MaxKeyBytes)], expected["deleted"] = "", strings.Repeat("v", api.MaxValueBytes), "1"
	c.commitRows(expected)
	c.runReleasedCommand("partition", "split", "large/00020")
	// A drain flushes the node's rows, so that its tables and its log both hold data.
	c.runReleasedCommand("node", "drain", "2")
	c.runReleasedCommand("node", "undrain", "2")
	c.runReleasedCommand("partition", "split", "t")
	c.runReleasedCommand("delete", "deleted")
	delete(expected, "deleted")

	committed, aborted := c.begin(c.store, rows{"alice": "1", "zoe": "1"}), c.begin(c.store, rows{"bob": "1", "yara": "1"})
	c.requireSuccess(committed.Commit(c.ctx))
	c.requireStatus(aborted.ID(), client.StatusAborted)
	target := c.connectGateways()[0]
	appliedCommit, unsentCommit := c.newGatewayCommit(target, "alice", "zoe"), c.newGatewayCommit(target, "carol", "xena")
	_, err := target.Commit(c.ctx, appliedCommit)
	c.requireSuccess(err)
	expected["alice"], expected["zoe"] = "2", "2"
	backupDirectory, backupRows := filepath.Join(t.TempDir(), "backup"), maps.Clone(expected)
	c.runReleasedCommand("backup", "create", backupDirectory)
	startKeys, voters := c.listPartitionLayout()

	// The open transaction is large, so its writes are on disk. It also blocks one half of preparedCommit.
	openWrites := generateRows("walt/", 1<<20)
	openWrites["walt"] = "open"
	openToken := c.executeOnGateway(target, newWriteRequest(c.beginOnGateway(target, "walt").Token, openWrites)).Token
	preparedCommit := c.newGatewayCommit(target, "dave", "walt")
	interrupted := startTask(func() error {
		_, err := target.Commit(c.ctx, preparedCommit)
		return err
	})
	c.waitUntil("one half of the commit is prepared", func() bool {
		return slices.ContainsFunc(c.listTransactions(), func(info *api.TransactionInfo) bool { return info.State == "prepared" })
	})
	c.runExecutable(c.release, "cluster", "stop", "--dir", c.Directory)
	t.Logf("the interrupted commit returned %v", <-interrupted)

	reopened, err := localcluster.Start(c.ctx, localcluster.Options{Directory: c.Directory, Binary: testbinary.GetPath(t)})
	c.requireSuccess(err)
	c.Nodes = reopened.Nodes
	c.requireRows(expected)
	c.waitForFormatVersion(format.LatestVersion)
	c.waitUntilHealthy()
	if actualKeys, actualVoters := c.listPartitionLayout(); !slices.Equal(actualKeys, startKeys) || !slices.Equal(actualVoters, voters) {
		t.Errorf("partitions start at %q with voters %v, expected %q with %v", actualKeys, actualVoters, startKeys, voters)
	}
	c.requireStatus(committed.ID(), client.StatusCommitted)
	c.requireStatus(aborted.ID(), client.StatusAborted)
	target = c.connectGateways()[1]
	_, err = target.Commit(c.ctx, &gateway.CommitRequest{Token: openToken})
	c.requireCode(err, codes.Aborted)
	for _, request := range []*gateway.CommitRequest{appliedCommit, unsentCommit} {
		_, err = target.Commit(c.ctx, request)
		c.requireSuccess(err)
	}
	expected["carol"], expected["xena"] = "1", "1"
	// The resent commit races with the resolution of its prepared half.
	if _, err = target.Commit(c.ctx, preparedCommit); status.Code(err) == codes.OK {
		expected["dave"], expected["walt"] = "1", "1"
	} else {
		c.requireCode(err, codes.Aborted)
	}
	c.waitUntilNoTransactions()
	for index := range api.ReplicaCount {
		routes, err := c.admin.ListPartitions(c.ctx)
		c.requireSuccess(err)
		for _, route := range routes {
			_, err := c.admin.TransferLeader(c.ctx, route.Partition.Id, route.Partition.Voters[index])
			c.requireSuccess(err)
		}
		c.requireRows(expected)
	}

	restored := startOtherCluster(t)
	restored.runCommand("backup", "verify", backupDirectory)
	restored.runCommand("backup", "restore", backupDirectory)
	restored.requireRows(backupRows)
	if actualKeys, _ := restored.listPartitionLayout(); !slices.Equal(actualKeys, startKeys) {
		t.Errorf("restored partitions start at %q, expected %q", actualKeys, startKeys)
	}
}
