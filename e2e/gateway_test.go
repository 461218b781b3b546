package e2e

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	healthapi "google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/metadata"
	reflectionapi "google.golang.org/grpc/reflection/grpc_reflection_v1"
	"google.golang.org/grpc/status"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/api/gateway"
)

func (c *testCluster) dialGateway(nodeID uint64) *grpc.ClientConn {
	c.t.Helper()
	conn, err := grpc.NewClient(c.Nodes[nodeID-1].GatewayAddress, grpc.WithTransportCredentials(insecure.NewCredentials()))
	c.requireSuccess(err)
	c.t.Cleanup(func() { conn.Close() })
	return conn
}

// connectGateways returns a client for each node, whose route cache is from now.
func (c *testCluster) connectGateways() (gateways []gateway.GatewayClient) {
	c.t.Helper()
	for _, node := range c.Nodes {
		connected := gateway.NewGatewayClient(c.dialGateway(node.ID))
		_, err := connected.Get(c.ctx, &gateway.GetRequest{Key: []byte("a")})
		c.requireSuccess(err)
		gateways = append(gateways, connected)
	}
	return gateways
}

func (c *testCluster) beginOnGateway(target gateway.GatewayClient, key string) *gateway.BeginResponse {
	c.t.Helper()
	response, err := target.Begin(c.ctx, &gateway.BeginRequest{Key: []byte(key), TimeoutMs: uint32(testTimeout.Milliseconds())})
	c.requireSuccess(err)
	return response
}

func (c *testCluster) executeOnGateway(target gateway.GatewayClient, request *gateway.ExecuteRequest) *gateway.ExecuteResponse {
	c.t.Helper()
	response, err := target.Execute(c.ctx, request)
	c.requireSuccess(err)
	return response
}

func (c *testCluster) requireCode(err error, expected codes.Code) {
	c.t.Helper()
	if status.Code(err) != expected {
		c.t.Fatalf("error is %v, expected code %s", err, expected)
	}
}

func (c *testCluster) splitAt(key string) {
	c.t.Helper()
	_, err := c.admin.SplitPartition(c.ctx, []byte(key))
	c.requireSuccess(err)
}

func (c *testCluster) waitUntilNoTransactions() {
	c.t.Helper()
	c.waitUntil("no transaction is open", func() bool { return len(c.listTransactions()) == 0 })
}

func newWriteRequest(token []byte, writes rows) *gateway.ExecuteRequest {
	request := &gateway.ExecuteRequest{Token: token}
	for key, value := range writes {
		request.Writes = append(request.Writes, &gateway.Write{Key: []byte(key), Value: []byte(value)})
	}
	return request
}

func newCredit(key string) *gateway.Operation {
	return &gateway.Operation{Kind: gateway.Operation_ADD, Key: []byte(key), Delta: 1}
}

func TestGatewaysContinueOneTransactionAcrossSwitchesAndSplits(t *testing.T) {
	c := startCluster(t)
	gateways := c.connectGateways()
	c.commitRows(rows{"bob": "5", "carol": "6"})
	begun := c.beginOnGateway(gateways[0], "alice")
	first := newWriteRequest(begun.Token, rows{"alice": "1", "gina": "2", "zoe": "3"})
	c.executeOnGateway(gateways[0], first)
	c.splitAt("f")
	token := c.executeOnGateway(gateways[1], first).Token
	c.switchLeaders(2)

	second := c.executeOnGateway(gateways[2], &gateway.ExecuteRequest{
		Token: token, Writes: []*gateway.Write{{Key: []byte("bob"), Delete: true}},
		Reads: []*gateway.Read{{Key: []byte("gina")}, {Key: []byte("bob")}}, Scan: &gateway.Range{},
	})
	if values := second.Values; len(values) != 2 || string(values[0].Value) != "2" || values[1].Found ||
		len(second.Rows) != 2 || string(second.ResumeKey) != "f" {
		t.Fatalf("response is %v, expected the transaction's own writes and a page that ends at the split", second)
	}
	inspected, err := gateways[0].GetStatus(c.ctx, &gateway.GetStatusRequest{TransactionId: begun.TransactionId, Inspect: true})
	if inspected.GetStatus() != gateway.Status_STATUS_UNDECIDED {
		t.Fatalf("GetStatus = %v, %v, expected undecided", inspected, err)
	}
	c.splitAt("x")
	for _, target := range gateways {
		_, err := target.Commit(c.ctx, &gateway.CommitRequest{Token: second.Token, Operations: []*gateway.Operation{newCredit("zoe")}})
		c.requireSuccess(err)
	}
	c.requireRows(rows{"alice": "1", "carol": "6", "gina": "2", "zoe": "4"})

	_, err = gateways[1].Execute(c.ctx, first)
	c.requireCode(err, codes.AlreadyExists)
	if response, err := gateways[0].Rollback(c.ctx, &gateway.RollbackRequest{Token: second.Token}); response.GetStatus() != gateway.Status_STATUS_COMMITTED {
		t.Errorf("Rollback after the commit = %v, %v, expected committed", response, err)
	}
}

func TestGatewayCommitResentAfterSplitIsAppliedOnce(t *testing.T) {
	c := startCluster(t)
	gateways := c.connectGateways()
	for index, keys := range [][]string{{"gina"}, {"bob", "zoe"}} {
		request := &gateway.CommitRequest{Token: c.beginOnGateway(gateways[0], keys[0]).Token}
		for _, key := range keys {
			request.Operations = append(request.Operations, newCredit(key))
		}
		_, err := gateways[0].Commit(c.ctx, request)
		c.requireSuccess(err)
		movedKey := keys[len(keys)-1]
		c.splitAt(movedKey)
		// One gateway learns of the split beforehand, and the others during the commit.
		_, err = gateways[index+1].Get(c.ctx, &gateway.GetRequest{Key: []byte(movedKey)})
		c.requireSuccess(err)
		for _, target := range gateways {
			_, err := target.Commit(c.ctx, request)
			c.requireSuccess(err)
		}
	}
	c.waitUntilNoTransactions()
	c.requireRows(rows{"bob": "1", "gina": "1", "zoe": "1"})
}

func TestGatewayRefusesCommitWithStaleToken(t *testing.T) {
	c := startCluster(t)
	gateways := c.connectGateways()
	stale := c.executeOnGateway(gateways[0], newWriteRequest(c.beginOnGateway(gateways[0], "alice").Token, rows{"alice": "90"})).Token
	latest := c.executeOnGateway(gateways[1], newWriteRequest(stale, rows{"zoe": "10"})).Token
	_, err := gateways[2].Commit(c.ctx, &gateway.CommitRequest{Token: stale})
	c.requireCode(err, codes.InvalidArgument)
	_, err = gateways[2].Commit(c.ctx, &gateway.CommitRequest{Token: latest})
	c.requireCode(err, codes.Aborted)
	c.waitUntilNoTransactions()
	c.requireRows(nil)
}

func TestGatewayCallThatTimesOutCanBeResentOrRolledBack(t *testing.T) {
	c := startCluster(t)
	gateways := c.connectGateways()
	holder := c.begin(c.store, rows{"zoe": "holder"})
	var requests []*gateway.ExecuteRequest
	for _, key := range []string{"alice", "bob"} {
		request := newWriteRequest(c.beginOnGateway(gateways[0], key).Token, rows{key: key, "zoe": key})
		ctx, cancel := context.WithCancel(c.ctx)
		result := startTask(func() error {
			_, err := gateways[0].Execute(ctx, request)
			return err
		})
		c.waitUntil("the statement reaches both partitions", func() bool { return len(c.listTransactions()) == 3+2*len(requests) })
		cancel()
		c.requireCode(<-result, codes.Canceled)
		requests = append(requests, request)
	}
	if response, err := gateways[1].Rollback(c.ctx, &gateway.RollbackRequest{Token: requests[1].Token}); response.GetStatus() != gateway.Status_STATUS_ABORTED {
		t.Fatalf("Rollback = %v, %v, expected aborted", response, err)
	}
	_, err := gateways[2].Execute(c.ctx, requests[1])
	c.requireCode(err, codes.Aborted)

	holder.Rollback()
	_, err = gateways[2].Commit(c.ctx, &gateway.CommitRequest{Token: c.executeOnGateway(gateways[1], requests[0]).Token})
	c.requireSuccess(err)
	c.requireRows(rows{"alice": "alice", "zoe": "alice"})
}

func TestGatewayTransactionAbortsInFailover(t *testing.T) {
	c := startCluster(t)
	target := c.connectGateways()[1]
	token := c.executeOnGateway(target, newWriteRequest(c.beginOnGateway(target, "alice").Token, rows{"alice": "1", "zoe": "1"})).Token
	c.requireSuccess(c.Kill(1))
	_, err := target.Commit(c.ctx, &gateway.CommitRequest{Token: token})
	c.requireCode(err, codes.Aborted)
	c.requireRows(nil)
}

// raceCommits sends request to all gateways at once, some with a short timeout, and
// returns the outcome on which all answers agree.
func raceCommits(ctx context.Context, gateways []gateway.GatewayClient, request *gateway.CommitRequest) (isCommitted bool, err error) {
	var results []<-chan error
	for index, target := range gateways {
		timeout := testTimeout
		if index > 0 {
			timeout = rand.N(10 * time.Millisecond)
		}
		results = append(results, startTask(func() error {
			ctx, cancel := context.WithTimeout(ctx, timeout)
			defer cancel()
			time.Sleep(rand.N(3 * time.Millisecond))
			_, err := target.Commit(ctx, request)
			return err
		}))
	}
	outcome := status.Code(<-results[0])
	for _, result := range results[1:] {
		// An expired call can also end with a reset of its stream.
		if code := status.Code(<-result); code != outcome && code != codes.DeadlineExceeded && code != codes.Canceled {
			return false, fmt.Errorf("copies of one commit ended with %s and %s", outcome, code)
		}
	}
	if outcome != codes.OK && outcome != codes.Aborted {
		return false, fmt.Errorf("commit ended with %s", outcome)
	}
	return outcome == codes.OK, nil
}

func TestConcurrentCopiesOfGatewayCommitsAgreeDuringSplits(t *testing.T) {
	c := startCluster(t)
	gateways := c.connectGateways()
	const keysPerCommit = 3
	l := c.startLoad(8, func(name string) error {
		request := &gateway.CommitRequest{}
		for _, letter := range rand.Perm(26)[:keysPerCommit] {
			request.Operations = append(request.Operations, newCredit(fmt.Sprintf("%c/%s", 'a'+letter, name)))
		}
		for isCommitted := false; !isCommitted; {
			begun, err := gateways[rand.N(len(gateways))].Begin(c.ctx, &gateway.BeginRequest{Key: request.Operations[0].Key})
			if err != nil {
				return err
			}
			request.Token = begun.Token
			if isCommitted, err = raceCommits(c.ctx, gateways, request); err != nil {
				return err
			}
		}
		return nil
	})
	for _, key := range strings.Fields("g t c j p w e r") {
		l.waitForSteps(10)
		c.runCommand("partition", "split", key)
	}
	commitCount, actual := l.stop(), c.scanAll()
	for key, value := range actual {
		if value != "1" {
			t.Errorf("key %q was credited %s times, expected once", key, value)
		}
	}
	if len(actual) != keysPerCommit*commitCount {
		t.Errorf("%d commits wrote %d rows, expected %d each", commitCount, len(actual), keysPerCommit)
	}
}

func TestGatewayReadsAndReportsFailures(t *testing.T) {
	c := startCluster(t)
	target := c.connectGateways()[0]
	expected := generateRows("l", 6<<20)
	expected["zoe"] = "5"
	c.commitRows(expected)
	scanRows := func(bounds *gateway.Range) rows {
		stream, err := target.Scan(c.ctx, &gateway.ScanRequest{Range: bounds})
		c.requireSuccess(err)
		for actual := (rows{}); ; {
			page, err := stream.Recv()
			if errors.Is(err, io.EOF) {
				return actual
			}
			c.requireSuccess(err)
			for _, row := range page.Rows {
				actual[string(row.Key)] = string(row.Value)
			}
		}
	}
	c.requireEqualRows(scanRows(nil), expected)
	c.requireEqualRows(scanRows(&gateway.Range{Start: []byte("l00001"), Limit: 1}), rows{"l00001": expected["l00001"]})

	oversized := &gateway.ExecuteRequest{Token: c.beginOnGateway(target, "alice").Token}
	for key := range expected {
		oversized.Reads = append(oversized.Reads, &gateway.Read{Key: []byte(key)})
	}
	_, err := target.Execute(c.ctx, oversized)
	c.requireCode(err, codes.InvalidArgument)

	var trailer metadata.MD
	debit := &gateway.Operation{Kind: gateway.Operation_ADD_WITH_FLOOR, Key: []byte("zoe"), Delta: -6}
	request := &gateway.CommitRequest{Token: c.beginOnGateway(target, "alice").Token, Operations: []*gateway.Operation{newCredit("alice"), debit}}
	_, err = target.Commit(c.ctx, request, grpc.Trailer(&trailer))
	if c.requireCode(err, codes.FailedPrecondition); !slices.Equal(trailer.Get("handoffdb-key-bin"), []string{"zoe"}) {
		t.Errorf("trailer is %v, expected the key zoe", trailer)
	}

	token := c.beginOnGateway(target, "alice").Token
	_, emptyKeyErr := target.Begin(c.ctx, &gateway.BeginRequest{})
	_, tokenErr := target.Execute(c.ctx, &gateway.ExecuteRequest{Token: token[1:]})
	_, rangeErr := target.Execute(c.ctx, &gateway.ExecuteRequest{Token: token, Scan: &gateway.Range{Start: []byte("b"), End: []byte("a")}})
	_, valueErr := target.Execute(c.ctx, newWriteRequest(token, rows{"alice": string(bytes.Repeat([]byte("x"), api.MaxValueBytes+1))}))
	_, kindErr := target.Commit(c.ctx, &gateway.CommitRequest{Token: token, Operations: []*gateway.Operation{{Key: []byte("alice")}}})
	_, idErr := target.GetStatus(c.ctx, &gateway.GetStatusRequest{TransactionId: "17"})
	for _, err := range []error{emptyKeyErr, tokenErr, rangeErr, valueErr, kindErr, idErr} {
		c.requireCode(err, codes.InvalidArgument)
	}
	_, err = target.GetStatus(c.ctx, &gateway.GetStatusRequest{TransactionId: api.NewTransactionID(1, 1, api.MetadataPartitionID).String()})
	c.requireCode(err, codes.PermissionDenied)
	_, err = target.Commit(c.ctx, &gateway.CommitRequest{Token: token})
	c.requireCode(err, codes.Aborted)
	c.requireRows(expected)
}

func TestGatewayServesReflectionAndReportsDrainAsNotServing(t *testing.T) {
	c := startCluster(t)
	conn := c.dialGateway(1)
	reflection, err := reflectionapi.NewServerReflectionClient(conn).ServerReflectionInfo(c.ctx)
	c.requireSuccess(err)
	c.requireSuccess(reflection.Send(&reflectionapi.ServerReflectionRequest{
		MessageRequest: &reflectionapi.ServerReflectionRequest_FileContainingSymbol{FileContainingSymbol: gateway.Gateway_ServiceDesc.ServiceName},
	}))
	if response, err := reflection.Recv(); len(response.GetFileDescriptorResponse().GetFileDescriptorProto()) != 1 {
		t.Errorf("reflection returned %v, %v, expected one file", response, err)
	}

	health := healthapi.NewHealthClient(conn)
	watch, err := health.Watch(c.ctx, &healthapi.HealthCheckRequest{})
	c.requireSuccess(err)
	for _, expected := range []healthapi.HealthCheckResponse_ServingStatus{healthapi.HealthCheckResponse_SERVING, healthapi.HealthCheckResponse_NOT_SERVING} {
		watched, watchErr := watch.Recv()
		checked, checkErr := health.Check(c.ctx, &healthapi.HealthCheckRequest{})
		if watched.GetStatus() != expected || checked.GetStatus() != expected {
			t.Fatalf("Watch = %v, %v and Check = %v, %v, expected %s", watched, watchErr, checked, checkErr, expected)
		}
		c.requireSuccess(c.admin.Drain(c.ctx, 1))
	}
}
