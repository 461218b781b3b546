package e2e

import (
	"context"
	"fmt"
	"net/http"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc/codes"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/api/gateway"
	"github.com/handoffdb/handoffdb/client"
)

// addUntil commits payments until one has a timestamp after at, and returns how many do not.
func (c *testCluster) addUntil(at time.Time) (paymentCount int) {
	for ; ; paymentCount++ {
		txn := c.store.Begin()
		c.requireSuccess(txn.Commit(c.ctx, client.Add([]byte("alice"), -1), client.Add([]byte("zoe"), 1)))
		if txn.GetCommitTimestamp() > at.UnixNano() {
			return paymentCount
		}
	}
}

func TestNamedSnapshotHasExactlyTheCommitsUpToItsTime(t *testing.T) {
	c := startCluster(t)
	c.runCommand("put", "earlier", "1")
	c.runCommand("snapshot", "create", "opening")
	c.runCommand("delete", "earlier")
	midnight := time.Now().Add(3 * time.Second)
	_, err := c.store.CreateNamedSnapshot(c.ctx, client.NamedSnapshotConfig{Name: "closing", At: midnight})
	c.requireSuccess(err)
	paymentCount := c.addUntil(midnight)
	c.addUntil(time.Now().Add(100 * time.Millisecond))
	c.runCommand("snapshot", "create", "closing", "--at", midnight.Format(time.RFC3339Nano))
	c.runCommand("partition", "split", "b")
	c.switchLeaders(2)
	c.restartAllNodes()

	c.checkCommands(
		commandCase{arguments: []string{"scan", "", "", "--snapshot", "opening"}, expected: "earlier\t1\n"},
		commandCase{arguments: []string{"scan", "", "", "--snapshot", "closing"}, expected: fmt.Sprintf("alice\t%d\nzoe\t%d\n", -paymentCount, paymentCount)},
		commandCase{arguments: []string{"scan", "", "", "--snapshot", "closing", "--reverse", "--limit", "1"}, expected: fmt.Sprintf("zoe\t%d\n", paymentCount)},
	)
	gateways := c.connectGateways()
	opened, err := gateways[0].OpenSnapshot(c.ctx, &gateway.OpenSnapshotRequest{Name: "closing"})
	c.requireSuccess(err)
	require.Equal(t, midnight.UnixNano(), opened.Timestamp)
	_, err = gateways[0].CloseSnapshot(c.ctx, &gateway.CloseSnapshotRequest{SnapshotToken: opened.SnapshotToken})
	c.requireSuccess(err)
	request := &gateway.ReadSnapshotRequest{SnapshotToken: opened.SnapshotToken, Selection: &gateway.ReadSnapshotRequest_Key{Key: []byte("zoe")}}
	read, err := gateways[1].ReadSnapshot(c.ctx, request)
	c.requireSuccess(err)
	require.Equal(t, strconv.Itoa(paymentCount), string(read.Rows[0].Value))

	c.runCommand("snapshot", "delete", "closing")
	_, err = gateways[1].ReadSnapshot(c.ctx, request)
	c.requireCode(err, codes.Aborted)
	_, err = gateways[0].OpenSnapshot(c.ctx, &gateway.OpenSnapshotRequest{Name: "closing"})
	c.requireCode(err, codes.NotFound)
	c.requireCommandFailure("does not exist", "snapshot", "delete", "closing")
	c.requireCommandFailure("has passed", "snapshot", "create", "late", "--at", midnight.Format(time.RFC3339))
	c.requireCommandFailure("in use", "snapshot", "create", "opening")
	c.requireCommandFailure("expected a year", "snapshot", "create", "far", "--at", "2250-01-01T00:00:00Z")
	c.runCommand("snapshot", "create", "tomorrow", "--at", midnight.Add(24*time.Hour).Format(time.RFC3339))
	c.requireCommandFailure("in the future", "scan", "", "", "--snapshot", "tomorrow", "--timeout", "1m")
	require.Regexp(t, `^NAME.*\nopening +active.*\ntomorrow +active.*\n$`, c.runCommand("snapshot", "list"))
	c.requirePage(c.locatePartition(api.MetadataPartitionID).LeaderId, "/metrics", http.StatusOK,
		`handoffdb_named_snapshot_age_seconds{name="opening"} `, `handoffdb_named_snapshot_age_seconds{name="tomorrow"} 0`+"\n")
	c.requireCommandFailure("in use", "snapshot", "create", "tomorrow", "--at", midnight.Add(24*time.Hour).Format(time.RFC3339), "--survive-full-disk")
}

func TestNamedSnapshotIsOpenedAtItsTime(t *testing.T) {
	c := startCluster(t)
	c.runCommand("put", "alice", "1")
	config := client.NamedSnapshotConfig{Name: "future", At: time.Now().Add(2 * time.Second)}
	_, err := c.store.CreateNamedSnapshot(c.ctx, config)
	c.requireSuccess(err)
	ctx, cancel := context.WithTimeout(c.ctx, time.Minute)
	defer cancel()
	snapshot, err := c.store.OpenNamedSnapshot(ctx, config.Name, nil, nil)
	c.requireSuccess(err)
	require.False(t, time.Now().Before(config.At))
	value, _, err := snapshot.Get(ctx, []byte("alice"))
	c.requireSuccess(err)
	require.Equal(t, "1", string(value))
}

func TestProcessesReadNamedSnapshotFromFollowers(t *testing.T) {
	c := startCluster(t)
	const processCount, rowCount = 4, 8
	var expected strings.Builder
	for index := range rowCount {
		key, value := fmt.Sprintf("%c%d", "az"[2*index/rowCount], index), strings.Repeat(strconv.Itoa(index), 200<<10)
		c.requireSuccess(c.store.Put(c.ctx, []byte(key), []byte(value)))
		fmt.Fprintf(&expected, "%s\t%s\n", key, value)
	}
	c.runCommand("snapshot", "create", "day")
	c.requireSuccess(c.store.Apply(c.ctx, client.Delete([]byte("a0")), client.Put([]byte("z7"), nil), client.Put([]byte("z8"), nil)))
	countReads := func(nodeID uint64) uint64 { return c.getNodeStatus(nodeID).Counters["snapshot_reads"] }
	previousCount := countReads(2) + countReads(3)

	var processes errgroup.Group
	for range processCount {
		processes.Go(func() error {
			output, err := c.newCommand("scan", "", "", "--snapshot", "day", "--from-followers").Output()
			if err == nil && string(output) != expected.String() {
				err = fmt.Errorf("the scan printed %d bytes that differ from the expected %d", len(output), expected.Len())
			}
			return err
		})
	}
	c.requireSuccess(processes.Wait())
	require.Greater(t, countReads(2)+countReads(3), previousCount)
	c.requireCommandFailure("needs --snapshot", "scan", "", "", "--from-followers")
}
