package e2e

import (
	"archive/zip"
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"google.golang.org/grpc/codes"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/api/gateway"
	"github.com/handoffdb/handoffdb/client"
	"github.com/handoffdb/handoffdb/internal/harness/testbinary"
)

var generatesReleases = flag.Bool("generate-releases", false, "rewrite testdata/releases with the builds in the git history")

// storedBasePort is below the ephemeral range, so the stored addresses belong to no other test.
const storedBasePort = 22100

func TestGenerateStoredReleases(t *testing.T) {
	if !*generatesReleases {
		t.Skip("needs -generate-releases")
	}
	runForEachRelease(t, func(t *testing.T, formatVersion uint32) {
		c := startClusterOfRelease(t, testbinary.GetRelease(t, formatVersion))
		c.moveToPorts(storedBasePort + 10*int(formatVersion))
		c.foundWithRelease()
		directory, stored := t.TempDir(), &storedRelease{ClusterID: c.ID}
		target := c.connectGateways()[0]
		c.commitStoredRows(target, stored)
		c.runReleasedCommand("backup", "create", filepath.Join(directory, storedBackupDirectory))
		c.killDuringTransactions(target, stored)

		for _, node := range c.Nodes {
			c.requireSuccess(os.Rename(node.DataDirectory, filepath.Join(directory, filepath.Base(node.DataDirectory))))
		}
		description, err := json.Marshal(stored)
		c.requireSuccess(errors.Join(err, os.WriteFile(filepath.Join(directory, storedDescriptionFile), description, 0o600)))
		file, err := os.Create(getStoredReleasePath(formatVersion))
		c.requireSuccess(err)
		archive := zip.NewWriter(file)
		c.requireSuccess(errors.Join(archive.AddFS(os.DirFS(directory)), archive.Close(), file.Close()))
	})
}

// moveToPorts takes effect at the nodes' next start.
func (c *releasedCluster) moveToPorts(firstPort int) {
	for index := range c.Nodes {
		previous := c.Nodes[index].Address
		c.Nodes[index].Address = fmt.Sprint("127.0.0.1:", firstPort+index)
		for _, node := range c.Nodes {
			for argumentIndex, argument := range node.Arguments {
				node.Arguments[argumentIndex] = strings.ReplaceAll(argument, previous, c.Nodes[index].Address)
			}
		}
	}
}

// beginCredits returns a commit that adds 1 to each key.
func (c *testCluster) beginCredits(target gateway.GatewayClient, keys ...string) (id string, request *gateway.CommitRequest) {
	begun := c.beginOnGateway(target, keys[0])
	request = &gateway.CommitRequest{Token: begun.Token}
	for _, key := range keys {
		request.Operations = append(request.Operations, newCredit(key))
	}
	return begun.TransactionId, request
}

// commitStoredRows leaves entries that only the logs hold. Node 2 also has tables, since a drain flushes.
func (c *releasedCluster) commitStoredRows(target gateway.GatewayClient, stored *storedRelease) {
	written := rows{"bin\xff\x00": "", strings.Repeat("k", api.MaxKeyBytes): strings.Repeat("v", api.MaxValueBytes), "deleted": "1", "paul": "5", "uma": "7"}
	token := c.executeOnGateway(target, newWriteRequest(c.beginOnGateway(target, "paul").Token, written)).Token
	_, err := target.Commit(c.ctx, &gateway.CommitRequest{Token: token})
	c.requireSuccess(err)
	id, request := c.beginCredits(target, "alice", "zoe")
	_, err = target.Commit(c.ctx, request)
	c.requireSuccess(err)
	stored.CommittedID, stored.AppliedCommit = id, api.MustMarshal(request)

	c.runReleasedCommand("node", "drain", "2")
	c.runReleasedCommand("node", "undrain", "2")
	for _, partitionID := range partitionIDs {
		c.runReleasedCommand("partition", "transfer-leader", fmt.Sprint(partitionID), "--to", "1")
	}
	c.runReleasedCommand("partition", "split", "t")
	c.runReleasedCommand("txn", "-e", "delete deleted", "-e", "add alice 1", "-e", "add zoe 1")
	delete(written, "deleted")
	written["alice"], written["zoe"], stored.StartKeys = "2", "2", []string{"", "m", "t"}
	for key, value := range written {
		stored.Rows = append(stored.Rows, client.Row{Key: []byte(key), Value: []byte(value)})
	}
}

func (c *releasedCluster) killDuringTransactions(target gateway.GatewayClient, stored *storedRelease) {
	// The open transaction is large, so its writes are on disk. It blocks one half of preparedCommit.
	open := c.beginOnGateway(target, "walt")
	c.executeOnGateway(target, newWriteRequest(open.Token, rows{"walt": strings.Repeat("w", api.MaxValueBytes)}))
	preparedID, preparedCommit := c.beginCredits(target, "dave", "walt")
	interrupted := startTask(func() error {
		_, err := target.Commit(c.ctx, preparedCommit)
		return err
	})
	c.waitUntil("one half of the commit is prepared", func() bool { return strings.Contains(c.runReleasedCommand("txn", "list"), "prepared") })
	stored.AbortedIDs, stored.UnreplicatedKeys = []string{open.TransactionId, preparedID}, []string{"carol", "olga"}
	var unreplicated *gateway.CommitRequest
	stored.UnreplicatedID, unreplicated = c.beginCredits(target, stored.UnreplicatedKeys...)
	c.pauseNodes(2, 3)
	ctx, cancel := context.WithTimeout(c.ctx, 300*time.Millisecond)
	defer cancel()
	if _, err := target.Commit(ctx, unreplicated); err == nil {
		c.t.Fatal("the commit without a majority succeeded")
	}
	c.requireSuccess(errors.Join(c.Kill(1), c.Kill(2), c.Kill(3)))
	c.requireCode(<-interrupted, codes.Unavailable)
}
