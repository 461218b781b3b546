package server_test

import (
	"context"
	"crypto/tls"
	"errors"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/client"
	"github.com/handoffdb/handoffdb/internal/admin"
	"github.com/handoffdb/handoffdb/internal/harness/localcluster"
	"github.com/handoffdb/handoffdb/internal/security"
)

var floodDuration = flag.Duration("flood.duration", 300*time.Millisecond, "least duration of each flood")

const (
	// maxFloodedMiB is the cap on a node's resident memory. The collector lets the heap reach twice its live size.
	maxFloodedMiB = 1200
	// floodedName names a feed and a snapshot of the flooded keys.
	floodedName = "flooded"
	// restrictedName is that of the certificate which may use only the flooded keys.
	restrictedName = "tenant"
	// paddingBytes makes a retained request show in the memory, but is less than what a node meters.
	paddingBytes = api.LargeMessageBytes - 1024
	// floodedTimeout is that of the floods' transactions and snapshots, so that few outlast their flood.
	floodedTimeout = time.Second
)

// The floods use [floodedStart, floodedEnd), and the other client the remaining keys of the same partition.
var (
	floodedStart, floodedEnd = []byte("f/"), []byte("f0")
	largeRowKey, lockedKey   = []byte("f/large"), []byte("f/locked")
	payerKey, payeeKey       = []byte("a/payer"), []byte("z/payee")
)

// floodedCluster is three nodes, a certificate of each role, and another client that must keep working.
type floodedCluster struct {
	*localcluster.Cluster
	tlsByRole map[string]*tls.Config
	store     *client.Client
	operator  *admin.Admin
	// The first entry of feeds, and the only one of snapshots, is floodedName.
	feeds     *api.FeedCatalog
	snapshots *api.SnapshotCatalog
	// paidCount is the number of the other client's payments.
	paidCount int
	sequence  atomic.Uint64
}

func startFloodedCluster(t *testing.T) *floodedCluster {
	// The placement controller would split the flooded partition, or move its leader.
	options := localcluster.Options{TLS: true, SplitKeys: []string{"m"}, ServerArguments: []string{"--cache-size=64MiB", "--loops=2", "--placement-interval=1h"}}
	c := &floodedCluster{Cluster: startCluster(t, options), tlsByRole: map[string]*tls.Config{}}
	certificates := filepath.Join(c.Directory, "certs")
	prefixes := &security.Prefixes{Read: [][]byte{floodedStart}, Write: [][]byte{floodedStart}}
	require.NoError(t, security.CreateCertificate(filepath.Join(certificates, "ca"), security.RoleApplication, nil,
		security.Options{Directory: filepath.Join(certificates, "restricted"), Name: restrictedName, Prefixes: prefixes}))
	var err error
	for _, role := range append([]security.Role{security.RoleNode, "restricted"}, security.ClientRoles...) {
		c.tlsByRole[string(role)], err = security.LoadConfig(filepath.Join(certificates, string(role)))
		require.NoError(t, err)
	}
	ctx, store := connectClient(t, c.Cluster)
	c.store = store
	c.operator, err = admin.Connect(ctx, c.GetClientConfig())
	require.NoError(t, err)
	t.Cleanup(func() { c.operator.Close() })
	_, err = store.CreateFeed(ctx, client.FeedConfig{Name: floodedName, Start: floodedStart, End: floodedEnd})
	require.NoError(t, err)
	require.NoError(t, store.Put(ctx, largeRowKey, make([]byte, api.MaxValueBytes)))
	_, err = store.CreateNamedSnapshot(ctx, client.NamedSnapshotConfig{Name: floodedName})
	require.NoError(t, err)
	holder := store.Begin(client.WithTimeout(time.Hour))
	t.Cleanup(holder.Rollback)
	_, _, err = holder.GetForUpdate(ctx, lockedKey)
	require.NoError(t, err)
	callMetadata := func(request *api.Request) *api.Response {
		request.PartitionId = api.MetadataPartitionID
		response, err := c.operator.GetRouter().Call(ctx, request, 0)
		require.NoError(t, err)
		return response
	}
	// These make the catalog about as large as it can be.
	for index := range uint64(api.MaxFeedCount - 1) {
		start := fmt.Appendf(nil, "n%0*d", api.MaxKeyBytes-2, index)
		feed := &api.Feed{Id: 2 + index, Name: fmt.Sprint("idle", index), Start: start, End: api.GetKeySuccessor(start), Retention: int64(time.Hour), MaxPartitionBytes: 1 << 20}
		callMetadata(&api.Request{Body: &api.Request_UpdateFeed{UpdateFeed: &api.UpdateFeed{Step: &api.UpdateFeed_Add{Add: feed}}}})
	}
	c.feeds = callMetadata(&api.Request{Body: &api.Request_GetFeeds{GetFeeds: &api.GetFeeds{}}}).FeedCatalog
	c.snapshots = callMetadata(&api.Request{Body: &api.Request_GetSnapshots{GetSnapshots: &api.GetSnapshots{}}}).SnapshotCatalog
	return c
}

// newFloodedKey returns a key that no other request has.
func (c *floodedCluster) newFloodedKey() []byte { return fmt.Appendf(nil, "f/%d", c.sequence.Add(1)) }

// newTransactionID returns an unused ID, which every role may use.
func (c *floodedCluster) newTransactionID() api.TransactionID {
	id := api.NewTransactionID(time.Now().UnixNano(), c.sequence.Add(1), 1)
	return api.NewOwnerTag(restrictedName).Mark(api.NewTransactionTag(c.operator.GetClusterIdentity()).Mark(id))
}

// runFlood runs senders until the other client has paid and scanned beside them, and minDuration has passed. Each sender
// calls reportStart once it has sent its first requests, and returns when ctx ends.
func (c *floodedCluster) runFlood(t *testing.T, minDuration time.Duration, senders []func(ctx context.Context, reportStart func()) error) {
	const minRoundCount = 2
	ctx, cancel := context.WithTimeoutCause(t.Context(), testTimeout+minDuration, errors.New("the flood has starved the other client"))
	defer cancel()
	ctx, fail := context.WithCancelCause(ctx)
	var starts, tasks sync.WaitGroup
	defer tasks.Wait()
	defer fail(nil)
	var peakMiB atomic.Int64
	tasks.Go(func() { fail(c.watchMemory(ctx, &peakMiB)) })
	for _, send := range senders {
		starts.Add(1)
		tasks.Go(func() {
			reportStart := sync.OnceFunc(starts.Done)
			defer reportStart()
			if err := send(ctx, reportStart); err != nil {
				fail(err)
			}
		})
	}
	starts.Wait()
	roundCount, slowestRound := 0, time.Duration(0)
	for endTime := time.Now().Add(minDuration); roundCount < minRoundCount || time.Now().Before(endTime); roundCount++ {
		startTime := time.Now()
		err := c.payAndScan(ctx)
		require.NoError(t, context.Cause(ctx), "the other client got %v after %d rounds", err, roundCount)
		require.NoError(t, err)
		slowestRound = max(slowestRound, time.Since(startTime))
	}
	t.Logf("%d payments and scans, the slowest pair in %v; at most %d MiB in a node", roundCount, slowestRound.Round(time.Millisecond), peakMiB.Load())
}

// payAndScan repeats a call that is refused as overloaded, as an application must.
func (c *floodedCluster) payAndScan(ctx context.Context) error {
	if err := repeatIfOverloaded(func() error { return c.store.Apply(ctx, client.Add(payerKey, -1), client.Add(payeeKey, 1)) }); err != nil {
		return fmt.Errorf("pay: %w", err)
	}
	c.paidCount++
	return repeatIfOverloaded(func() error {
		var balances []string
		for row, err := range c.store.Scan(ctx, nil, floodedStart) {
			if err != nil {
				return fmt.Errorf("scan: %w", err)
			}
			balances = append(balances, string(row.Value))
		}
		if expected := strconv.Itoa(-c.paidCount); len(balances) != 1 || balances[0] != expected {
			return fmt.Errorf("scan returned the balances %q, expected %s", balances, expected)
		}
		return nil
	})
}

func repeatIfOverloaded(call func() error) error {
	for {
		err := call()
		overloaded, isOverloaded := errors.AsType[*client.OverloadedError](err)
		if !isOverloaded {
			return err
		}
		time.Sleep(overloaded.RetryAfter)
	}
}

// watchMemory returns an error as soon as a node has exited or exceeds maxFloodedMiB, which ends the flood.
func (c *floodedCluster) watchMemory(ctx context.Context, peakMiB *atomic.Int64) error {
	for ; ctx.Err() == nil; time.Sleep(10 * time.Millisecond) {
		for _, node := range c.Nodes {
			var totalPages, residentPages int
			statistics, err := os.ReadFile(fmt.Sprintf("/proc/%d/statm", node.PID))
			if err == nil {
				_, err = fmt.Sscan(string(statistics), &totalPages, &residentPages)
			}
			residentMiB := int64(residentPages * os.Getpagesize() >> 20)
			if err != nil || residentMiB == 0 || residentMiB > maxFloodedMiB {
				return errors.Join(fmt.Errorf("node %d has %d resident MiB, expected 1 to %d", node.ID, residentMiB, maxFloodedMiB), err)
			}
			peakMiB.Store(max(peakMiB.Load(), residentMiB))
		}
	}
	return nil
}

// resultCounter counts the responses of a flood by their codes.
type resultCounter struct {
	mutex  sync.Mutex
	counts map[string]int
}

func (r *resultCounter) countResult(code string) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.counts == nil {
		r.counts = map[string]int{}
	}
	r.counts[code]++
}
