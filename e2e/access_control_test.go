package e2e

import (
	"context"
	"crypto/tls"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/emptypb"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/api/gateway"
	"github.com/handoffdb/handoffdb/client"
	"github.com/handoffdb/handoffdb/internal/harness/localcluster"
	"github.com/handoffdb/handoffdb/internal/harness/testbinary"
	"github.com/handoffdb/handoffdb/internal/transport"
)

// issueWalletCertificate permits [l, n), which spans both partitions, reads of "rate/", and writes of "outbox/".
func (c *testCluster) issueWalletCertificate(name string) (directory string, config *tls.Config) {
	return c.issueCertificate(strings.Fields("--read-prefix l --read-prefix m --read-prefix rate/ --write-prefix l --write-prefix m --write-prefix outbox/ --name " + name)...)
}

func (c *testCluster) connectWithCertificate(config *tls.Config) *client.Client {
	database, err := client.Connect(c.ctx, client.Config{Endpoints: c.GetEndpoints(), TLS: config})
	c.requireSuccess(err)
	c.t.Cleanup(func() { database.Close() })
	return database
}

// waitForAuditRecord waits until the audit file of some node has a line that matches pattern.
func (c *testCluster) waitForAuditRecord(file, pattern string) {
	c.waitUntil(file+" matches "+pattern, func() bool {
		return slices.ContainsFunc(c.Nodes, func(node localcluster.Node) bool {
			content, _ := os.ReadFile(filepath.Join(node.DataDirectory, "audit", file)) // It is absent before its first record.
			return regexp.MustCompile(pattern).Match(content)
		})
	})
}

func TestRestrictedCertificateUsesOnlyItsPrefixes(t *testing.T) {
	c := startSecureCluster(t)
	c.commitRows(rows{"alice": "1", "lea": "10", "rate/eur": "2", "zoe": "1"})
	directory, config := c.issueWalletCertificate("wallet")
	wallet := c.connectWithCertificate(config)
	lea, mia, zoe, rate, outbox := []byte("lea"), []byte("mia"), []byte("zoe"), []byte("rate/eur"), []byte("outbox/1")

	payment := wallet.Begin()
	_, _, err := payment.GetForUpdate(c.ctx, lea)
	c.requireSuccess(err)
	c.switchLeaders(c.locatePartition(1).LeaderId)
	c.requireSuccess(payment.Commit(c.ctx, client.RequireEqual(rate, []byte("2")), client.AddWithFloor(lea, -3, 0), client.Add(mia, 3), client.Put(outbox, []byte("paid"))))
	snapshot, err := wallet.OpenSnapshot(c.ctx, []byte("l"), []byte("n"))
	c.requireSuccess(err)
	c.requireSuccess(snapshot.Renew(c.ctx))
	value, _, err := snapshot.Get(c.ctx, mia)
	require.Equal(t, "3", string(value), "snapshot read ended with %v", err)
	snapshot.Close()

	_, snapshotErr := wallet.OpenSnapshot(c.ctx, []byte("l"), nil)
	for name, err := range map[string]error{
		"snapshot":             snapshotErr,
		"one foreign key":      wallet.Apply(c.ctx, client.Add(lea, 1), client.Add(zoe, -1)),
		"foreign condition":    wallet.Apply(c.ctx, client.Add(lea, 1), client.RequirePresent(zoe)),
		"write of read-only":   wallet.Put(c.ctx, rate, nil),
		"add to write-only":    wallet.Apply(c.ctx, client.Add(outbox, 0)),
		"insert of write-only": wallet.Apply(c.ctx, client.Insert(outbox, nil)),
		"lock of read-only":    wallet.Run(c.ctx, func(txn *client.Txn) error { _, _, err := txn.GetForUpdate(c.ctx, rate); return err }),
	} {
		require.ErrorIs(t, err, client.ErrPermissionDenied, name)
		require.NotErrorAs(t, err, new(*client.OutcomeUnknownError), name)
	}

	readerDirectory, readerConfig := c.issueCertificate("--role", "reader", "--name", "reports", "--read-prefix", "l", "--read-prefix", "m")
	for _, directory := range []string{directory, readerDirectory} {
		require.Contains(t, c.runCommand("scan", "l", "n", "--certs-dir", directory), "mia")
		for _, command := range []string{"get zoe", "get outbox/1", "scan l zz", "scan a n", "backup create " + filepath.Join(t.TempDir(), "backup")} {
			c.requireCommandFailure("has no read prefix", append(strings.Fields(command), "--certs-dir", directory)...)
		}
	}
	for _, command := range []string{"txn list", "node list", "diagnose"} {
		c.requireCommandFailure("has key prefixes", append(strings.Fields(command), "--certs-dir", readerDirectory)...)
	}
	require.Equal(t, http.StatusForbidden, c.getSecureStatusCode(readerConfig, "/console/state"))
	backupDirectory, _ := c.issueCertificate("--name", "backup", "--read-prefix", `""`)
	require.Contains(t, c.runCommand("backup", "create", filepath.Join(t.TempDir(), "backup"), "--certs-dir", backupDirectory), "6 rows")
	c.requireRows(rows{"alice": "1", "lea": "7", "mia": "3", "outbox/1": "paid", "rate/eur": "2", "zoe": "1"})

	serialNumber := config.Certificates[0].Leaf.SerialNumber.Text(16)
	c.waitForAuditRecord("denied.log", `"name":"wallet","role":"application","serial":"`+serialNumber+`".*"request":"commit".*zoe`)
	c.waitForAuditRecord("denied.log", `"name":"reports".*GET /console/state`)
	operatorDirectory, _ := c.issueCertificate("--role", "admin", "--name", "operator")
	c.runCommand("node", "drain", "2", "--certs-dir", operatorDirectory)
	c.waitForAuditRecord("admin.log", `"name":"operator".*"request":"drain".*"enabled":true`)
}

func TestRestrictedCertificateOwnsItsTransactions(t *testing.T) {
	c := startSecureCluster(t)
	connectAs := func(name string) *client.Client {
		_, config := c.issueWalletCertificate(name)
		return c.connectWithCertificate(config)
	}
	wallet, renewedWallet, other := connectAs("wallet"), connectAs("wallet"), connectAs("other")
	for _, owner := range []*client.Client{c.store, wallet} {
		open := c.begin(owner, rows{"lea": "1", "mia": "2"})
		id := open.ID()
		_, err := other.GetStatus(c.ctx, id)
		require.ErrorIs(t, err, client.ErrPermissionDenied)
		_, err = other.Inspect(c.ctx, id)
		require.ErrorIs(t, err, client.ErrPermissionDenied)
		c.requireSuccess(open.Commit(c.ctx))
		require.Contains(t, c.runCommand("txn", "status", id.String()), "committed")
		outcome, err := renewedWallet.GetStatus(c.ctx, id)
		require.Equal(t, owner == wallet, outcome == client.StatusCommitted, "status query ended with %v", err)
	}
}

func TestGatewayEnforcesPrefixesAndOwners(t *testing.T) {
	c := startSecureCluster(t)
	c.commitRows(rows{"zoe": "1"})
	_, config := c.issueWalletCertificate("wallet")
	conn := c.dialSecureGateway(config)
	wallet, operator := gateway.NewGatewayClient(conn), gateway.NewGatewayClient(c.dialSecureGateway(c.GetClientConfig().TLS))
	own, foreign := c.beginOnGateway(wallet, "lea"), c.beginOnGateway(operator, "mia")
	snapshot, err := operator.OpenSnapshot(c.ctx, &gateway.OpenSnapshotRequest{})
	c.requireSuccess(err)
	batch, err := wallet.Batch(c.ctx)
	c.requireSuccess(err)
	lea, zoe := []byte("lea"), []byte("zoe")
	ownRange, wideRange := &gateway.Range{Start: []byte("l"), End: []byte("n")}, &gateway.Range{Start: []byte("l")}
	newCommit := func(token []byte, kind gateway.Operation_Kind, key string) *gateway.CommitRequest {
		return &gateway.CommitRequest{Token: token, Operations: []*gateway.Operation{{Kind: kind, Key: []byte(key)}}}
	}
	isTested := map[string]bool{"Scan": true, "ReadFeed": true, "Batch": true}
	var callID uint64
	requireCode := func(expected codes.Code, requests ...proto.Message) {
		for _, request := range requests {
			method := strings.TrimSuffix(string(request.ProtoReflect().Descriptor().Name()), "Request")
			isTested[method], callID = true, callID+1
			err := conn.Invoke(c.ctx, fmt.Sprintf("/%s/%s", gateway.Gateway_ServiceDesc.ServiceName, method), request, &emptypb.Empty{})
			require.Equal(t, expected, status.Code(err), "%s(%v) ended with %v", method, request, err)
			c.requireSuccess(batch.Send(&gateway.BatchRequest{Calls: []*gateway.Call{{Id: callID, Method: method, Request: api.MustMarshal(request)}}}))
			var response *gateway.BatchResponse
			for len(response.GetResults()) == 0 {
				response, err = batch.Recv()
				c.requireSuccess(err)
			}
			require.Equal(t, expected, codes.Code(response.Results[0].Code), "batched %s(%v) returned %v", method, request, response)
		}
	}
	requireCode(codes.PermissionDenied,
		&gateway.GetRequest{Key: zoe},
		&gateway.OpenSnapshotRequest{Start: lea},
		&gateway.ReadSnapshotRequest{SnapshotToken: snapshot.SnapshotToken, Selection: &gateway.ReadSnapshotRequest_Key{Key: zoe}},
		&gateway.ReadSnapshotRequest{SnapshotToken: snapshot.SnapshotToken, Selection: &gateway.ReadSnapshotRequest_Range{Range: wideRange}},
		&gateway.ExecuteRequest{Token: own.Token, Reads: []*gateway.Read{{Key: lea}, {Key: zoe}}},
		&gateway.ExecuteRequest{Token: own.Token, Reads: []*gateway.Read{{Key: []byte("rate/eur"), ForUpdate: true}}},
		&gateway.ExecuteRequest{Token: own.Token, Writes: []*gateway.Write{{Key: []byte("rate/eur")}}},
		&gateway.ExecuteRequest{Token: own.Token, Scan: wideRange},
		&gateway.ExecuteRequest{Token: own.Token, Scan: &gateway.Range{Start: []byte("rate/eur"), End: []byte("rate/eus")}, DeleteScanned: true},
		newCommit(own.Token, gateway.Operation_DELETE, "rate/eur"),
		newCommit(own.Token, gateway.Operation_REQUIRE_ABSENT, "outbox/1"),
		newCommit(own.Token, gateway.Operation_INSERT, "outbox/1"),
		newCommit(own.Token, gateway.Operation_ADD, "outbox/1"),
		&gateway.ExecuteRequest{Token: foreign.Token, Writes: []*gateway.Write{{Key: lea}}},
		newCommit(foreign.Token, gateway.Operation_PUT, "lea"),
		// An invalid commit would abort the transaction.
		newCommit(foreign.Token, gateway.Operation_KIND_UNSPECIFIED, "lea"),
		&gateway.RollbackRequest{Token: foreign.Token},
		&gateway.GetStatusRequest{TransactionId: foreign.TransactionId},
		&gateway.GetStatusRequest{TransactionId: foreign.TransactionId, Inspect: true},
	)
	requireCode(codes.InvalidArgument, &gateway.RollbackRequest{Token: foreign.Token[1:]}, &gateway.GetStatusRequest{TransactionId: "?"})
	ownSnapshot, err := wallet.OpenSnapshot(c.ctx, &gateway.OpenSnapshotRequest{Start: ownRange.Start, End: ownRange.End})
	c.requireSuccess(err)
	abandoned := c.beginOnGateway(wallet, "lea")
	requireCode(codes.OK,
		&gateway.BeginRequest{Key: lea},
		&gateway.GetRequest{Key: lea},
		&gateway.ReadSnapshotRequest{SnapshotToken: ownSnapshot.SnapshotToken, Selection: &gateway.ReadSnapshotRequest_Range{Range: ownRange}},
		&gateway.CloseSnapshotRequest{SnapshotToken: ownSnapshot.SnapshotToken},
		&gateway.ExecuteRequest{Token: abandoned.Token, Scan: ownRange},
		&gateway.RollbackRequest{Token: abandoned.Token},
		newCommit(own.Token, gateway.Operation_ADD, "lea"),
		&gateway.GetStatusRequest{TransactionId: own.TransactionId},
	)
	derived := &gateway.Call{Id: callID + 1, Method: "Commit", Derivation: &gateway.Derivation{StartOffsetNs: 1}}
	derived.Request = api.MustMarshal(newCommit(own.Token, gateway.Operation_ADD, "leo"))
	c.requireSuccess(batch.Send(&gateway.BatchRequest{Calls: []*gateway.Call{derived}}))
	c.waitUntil("the derived transaction has committed", func() bool { _, isFound, _ := c.store.Get(c.ctx, []byte("leo")); return isFound })
	methods := gateway.File_gateway_gateway_proto.Services().Get(0).Methods()
	for index := range methods.Len() {
		require.Contains(t, isTested, string(methods.Get(index).Name()), "try the new method with a foreign prefix")
	}
	c.runCommand("feed", "create", "all", "", "")
	for bounds, expected := range map[*gateway.Range]codes.Code{ownRange: codes.OK, wideRange: codes.PermissionDenied, nil: codes.PermissionDenied} {
		scan, err := wallet.Scan(c.ctx, &gateway.ScanRequest{Range: bounds})
		c.requireSuccess(err)
		_, err = scan.Recv()
		require.Equal(t, expected, status.Code(err), "scan of %v", bounds)
		feed, err := wallet.ReadFeed(c.ctx, &gateway.ReadFeedRequest{Name: "all", Start: bounds.GetStart(), End: bounds.GetEnd()})
		c.requireSuccess(err)
		_, err = feed.Recv()
		require.Equal(t, expected, status.Code(err), "feed of %v", bounds)
	}
	_, err = operator.Commit(c.ctx, newCommit(foreign.Token, gateway.Operation_ADD, "mia"))
	c.requireSuccess(err)
	require.Contains(t, c.runCommand("txn", "status", own.TransactionId), "committed")
	c.requireRows(rows{"lea": "0", "leo": "0", "mia": "0", "zoe": "1"})
	c.waitForAuditRecord("denied.log", `"name":"wallet".*Gateway/Scan"`)
}

func TestFloodOfDenialsIsThrottled(t *testing.T) {
	c := startSecureCluster(t)
	_, config := c.issueWalletCertificate("wallet")
	conn, err := transport.Dial(c.ctx, c.Nodes[0].Address, transport.DialOptions{TLS: config})
	c.requireSuccess(err)
	defer conn.Close()
	const requestCount = 2500
	startTime := time.Now()
	for id := range uint64(requestCount) {
		conn.Send(&api.Request{Id: id + 1, Body: &api.Request_Drain{Drain: &api.Drain{}}})
	}
	conn.Flush()
	for range requestCount {
		response := &api.Response{}
		c.requireSuccess(conn.Receive(response))
		require.Equal(t, api.ErrorCode_ERROR_CODE_PERMISSION_DENIED, response.Error.GetCode())
	}
	require.Greater(t, time.Since(startTime), time.Second)
}

func TestFormatVersion3RefusesRestrictedCertificate(t *testing.T) {
	t.Parallel()
	for expected, options := range map[string]localcluster.Options{
		`role "restricted-reader"`:  {Binary: testbinary.GetRelease(t, 3).GetPath(t)},
		"requires format version 4": {Binary: testbinary.GetPath(t), ServerArguments: []string{"--max-format-version=3"}},
	} {
		options.Directory, options.NodeCount, options.PartitionCount, options.TLS = t.TempDir(), 1, 1, true
		cluster, err := localcluster.Start(t.Context(), options)
		require.NoError(t, err)
		t.Cleanup(func() { require.NoError(t, cluster.Stop()) })
		c := &testCluster{Cluster: cluster, t: t, ctx: t.Context()}
		_, unrestricted := c.issueCertificate("--role", "reader")
		c.openConnections(unrestricted)
		_, config := c.issueCertificate("--role", "reader", "--name", "reports", "--read-prefix", "l")
		_, err = client.Connect(c.ctx, client.Config{Endpoints: c.GetEndpoints(), TLS: config})
		require.ErrorContains(t, err, expected)
		_, err = gateway.NewGatewayClient(c.dialSecureGateway(config)).Get(c.ctx, &gateway.GetRequest{Key: []byte("zoe")})
		c.requireCode(err, codes.Unavailable)
	}
}

func TestEscalatedLocksSpareKeyBetweenPrefixes(t *testing.T) {
	c := startSecureCluster(t)
	_, config := c.issueWalletCertificate("wallet")
	keys, reads := [][]byte{[]byte("rate/eur")}, []*gateway.Read{{Key: []byte("rate/eur")}}
	for index := range 2000 {
		keys = append(keys, fmt.Appendf(nil, "m%01000d", 2*index))
		reads = append(reads, &gateway.Read{Key: keys[len(keys)-1]})
	}
	reader := c.connectWithCertificate(config).Begin()
	defer reader.Rollback()
	_, err := reader.GetMany(c.ctx, keys...)
	c.requireSuccess(err)

	service := gateway.NewGatewayClient(c.dialSecureGateway(config))
	begun, err := service.Begin(c.ctx, &gateway.BeginRequest{Key: keys[0], TimeoutMs: uint32(time.Hour.Milliseconds())})
	c.requireSuccess(err)
	executed, err := service.Execute(c.ctx, &gateway.ExecuteRequest{Token: begun.Token, Reads: reads})
	c.requireSuccess(err)

	ctx, cancel := context.WithTimeout(c.ctx, 10*time.Second)
	defer cancel()
	c.requireSuccess(c.store.Put(ctx, []byte("nina"), []byte("1")))
	_, err = service.Rollback(c.ctx, &gateway.RollbackRequest{Token: executed.Token})
	c.requireSuccess(err)

	// The reader has not read this key, so only an escalated lock covers it.
	result := startTask(func() error { return c.store.Put(c.ctx, fmt.Appendf(nil, "m%01000d", 1), []byte("1")) })
	c.requireWaiter(reader.ID(), result)
	reader.Rollback()
	c.requireSuccess(<-result)
}
