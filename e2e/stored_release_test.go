package e2e

import (
	"archive/zip"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/handoffdb/handoffdb/api/gateway"
	"github.com/handoffdb/handoffdb/client"
	"github.com/handoffdb/handoffdb/internal/harness/localcluster"
	"github.com/handoffdb/handoffdb/internal/protocol/format"
)

const (
	storedDescriptionFile = "description.json"
	storedBackupDirectory = "backup"
)

// storedRelease describes an archive with the data directories of a killed cluster, and its backup.
type storedRelease struct {
	ClusterID string
	StartKeys []string
	// Rows are the acknowledged rows, and those of the backup. JSON would change a binary string.
	Rows []client.Row
	// AppliedCommit is the encoded gateway.CommitRequest of CommittedID.
	AppliedCommit []byte
	CommittedID   string
	// AbortedIDs are an open transaction, and one that is prepared on only one of two partitions.
	AbortedIDs []string
	// UnreplicatedID adds 1 to each of UnreplicatedKeys. Only the leader has logged its entries.
	UnreplicatedID   string
	UnreplicatedKeys []string
	// RecordsFileIdentity is set if the nodes recognize the extracted directories as copies.
	RecordsFileIdentity bool `json:"-"`
}

func getStoredReleasePath(formatVersion uint32) string {
	return filepath.Join("testdata", "releases", fmt.Sprintf("format-%d.zip", formatVersion))
}

func runForEachRelease(t *testing.T, test func(t *testing.T, formatVersion uint32)) {
	for version := uint32(format.MinStoredVersion); version < format.LatestVersion; version++ {
		t.Run(fmt.Sprint("format version ", version), func(t *testing.T) { test(t, version) })
	}
}

func extractStoredRelease(t *testing.T, formatVersion uint32) (directory string, stored storedRelease, expected rows) {
	archive, err := zip.OpenReader(getStoredReleasePath(formatVersion))
	require.NoError(t, err)
	defer archive.Close()
	directory, expected = t.TempDir(), rows{}
	require.NoError(t, os.CopyFS(directory, archive))
	content, err := os.ReadFile(filepath.Join(directory, storedDescriptionFile))
	require.NoError(t, errors.Join(err, json.Unmarshal(content, &stored)))
	stored.RecordsFileIdentity = formatVersion >= 4
	for _, row := range stored.Rows {
		expected[string(row.Key)] = string(row.Value)
	}
	return directory, stored, expected
}

func (c *testCluster) parseTransactionID(text string) client.TransactionID {
	id, err := client.ParseTransactionID(text)
	c.requireSuccess(err)
	return id
}

// createStoppedCluster gives the nodes the data directories in directory, and an hour between the controller's rounds.
func createStoppedCluster(t *testing.T, directory string, stored storedRelease) *releasedCluster {
	// This start only chooses the nodes' arguments, and reserves their ports.
	options := localcluster.Options{SplitKeys: []string{"m"}, ServerArguments: []string{"--placement-interval=1h"}}
	c := &releasedCluster{testCluster: startLocalCluster(context.Background(), t, testTimeout, options)}
	t.Cleanup(func() { c.requireSuccess(c.Stop()) })
	c.requireSuccess(c.Stop())
	c.ID = stored.ClusterID
	for index := range c.Nodes {
		node := &c.Nodes[index]
		node.Arguments = append(node.Arguments, "--cluster-id", c.ID)
		source := filepath.Join(directory, filepath.Base(node.DataDirectory))
		c.requireSuccess(errors.Join(os.RemoveAll(node.DataDirectory), os.Rename(source, node.DataDirectory)))
		if stored.RecordsFileIdentity {
			c.confirmCopy(node.ID)
		}
	}
	return c
}

func TestConnectedClientLearnsAdoptedIdentity(t *testing.T) {
	t.Parallel()
	directory, stored, _ := extractStoredRelease(t, 1)
	c := createStoppedCluster(t, directory, stored)
	// This run replaces the stored addresses, so that the client can connect to all nodes.
	c.restartNodes(founderIDs...)
	c.runCommand("txn", "-e", "put early 1", "-e", "put z-early 1")
	c.requireSuccess(c.Stop())
	for index := range c.Nodes {
		c.Nodes[index].Arguments = append(c.Nodes[index].Arguments, "--placement-interval=1s")
	}
	c.restartNodes(founderIDs...)
	c.attachToCluster()
	c.requireSuccess(c.store.Preload(c.ctx))
	if c.store.GetClusterIdentity() != "" {
		t.Skip("the activation preceded the client's connections")
	}
	c.waitForFormatVersion(format.LatestVersion)
	// The first transaction has its ID before the client can learn the identity.
	var id client.TransactionID
	for range 2 {
		txn := c.store.Begin()
		_, _, err := txn.Get(c.ctx, []byte("alice"))
		c.requireSuccess(err)
		id = txn.ID()
		txn.Rollback()
	}
	c.waitUntilNoTransactions()
	c.requireStatus(id, client.StatusAborted)
}

func TestStoredDataDirectoriesOpenWhole(t *testing.T) {
	t.Parallel()
	runForEachRelease(t, func(t *testing.T, formatVersion uint32) {
		t.Parallel()
		directory, stored, expected := extractStoredRelease(t, formatVersion)
		c := createStoppedCluster(t, directory, stored)
		// Without rounds of the controller, the cluster serves at the stored version.
		c.restartNodes(founderIDs...)
		require.Contains(t, c.runCommand("get", "alice"), expected["alice"])
		c.runCommand("txn", "-e", "put early 1", "-e", "put z-early 1")
		c.requireSuccess(c.Stop())
		for index := range c.Nodes {
			c.Nodes[index].Arguments = append(c.Nodes[index].Arguments, "--placement-interval=100ms")
		}
		c.restartNodes(founderIDs...)
		c.attachToCluster()
		c.waitForFormatVersion(format.LatestVersion)
		c.waitUntilHealthy()
		expected["early"], expected["z-early"] = "1", "1"

		c.requireStatus(c.parseTransactionID(stored.CommittedID), client.StatusCommitted)
		resent := &gateway.CommitRequest{}
		c.requireSuccess(proto.Unmarshal(stored.AppliedCommit, resent))
		_, err := c.connectGateways()[1].Commit(c.ctx, resent)
		c.requireSuccess(err)
		c.waitUntilNoTransactions()
		// An ID of version 1 has no cluster tag, so without a record it may be another cluster's.
		unrecordedStatus := client.StatusAborted
		if !format.IsActive(format.ClusterIdentity, formatVersion) {
			unrecordedStatus = client.StatusExpired
		}
		c.requireStatus(c.parseTransactionID(stored.AbortedIDs[0]), unrecordedStatus)
		c.requireStatus(c.parseTransactionID(stored.AbortedIDs[1]), client.StatusAborted)
		// The outcome depends on whether node 1 has won the elections.
		id := c.parseTransactionID(stored.UnreplicatedID)
		if status, _ := c.store.GetStatus(c.ctx, id); status == client.StatusCommitted {
			for _, key := range stored.UnreplicatedKeys {
				expected[key] = "1"
			}
		} else {
			require.Contains(t, []client.Status{client.StatusAborted, unrecordedStatus}, status)
		}
		routes, err := c.admin.ListPartitions(c.ctx)
		c.requireSuccess(err)
		for _, node := range c.Nodes {
			for _, route := range routes {
				_, err := c.admin.TransferLeader(c.ctx, route.Partition.Id, node.ID)
				c.requireSuccess(err)
			}
			c.requireRows(expected)
		}
		c.runCommand("check", "replicas")
		startKeys, _ := c.listPartitionLayout()
		require.Equal(t, stored.StartKeys, startKeys)
	})
}

func TestStoredBackupsRestoreWhole(t *testing.T) {
	t.Parallel()
	runForEachRelease(t, func(t *testing.T, formatVersion uint32) {
		c := startCluster(t)
		directory, stored, expected := extractStoredRelease(t, formatVersion)
		c.runCommand("backup", "verify", filepath.Join(directory, storedBackupDirectory))
		c.runCommand("backup", "restore", filepath.Join(directory, storedBackupDirectory))
		c.requireRows(expected)
		startKeys, _ := c.listPartitionLayout()
		require.Equal(t, stored.StartKeys, startKeys)
	})
}
