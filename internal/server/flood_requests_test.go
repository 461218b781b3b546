package server_test

import (
	"context"
	"maps"
	"math"
	"os"
	"regexp"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/protocol/requests"
	"github.com/handoffdb/handoffdb/internal/transport"
)

// requestFlood is the requests of one flood.
type requestFlood struct {
	// partitionID is 0 for a request to a node.
	partitionID uint64
	// newBody returns the body of the next request.
	newBody func() proto.Message
}

func (f requestFlood) newRequest() *api.Request {
	request, body := &api.Request{PartitionId: f.partitionID, RangeGeneration: 1}, f.newBody()
	fields := request.ProtoReflect().Descriptor().Oneofs().ByName("body").Fields()
	for index := range fields.Len() {
		if field := fields.Get(index); field.Message() == body.ProtoReflect().Descriptor() {
			request.ProtoReflect().Set(field, protoreflect.ValueOfMessage(body.ProtoReflect()))
		}
	}
	if request.GetPin() != nil {
		request.PinRange = &api.RangeRead{Start: floodedStart, End: floodedEnd}
	}
	return request
}

// listRequestFloods returns requests that reach their handlers. Those of an administrator change nothing
// that the other client needs.
func (c *floodedCluster) listRequestFloods() map[string]requestFlood {
	const metadata, absentNodeID, pinCount = api.MetadataPartitionID, 99, 256
	repeat := func(partitionID uint64, body proto.Message) requestFlood {
		return requestFlood{partitionID, func() proto.Message { return body }}
	}
	generate := func(newBody func() proto.Message) requestFlood { return requestFlood{1, newBody} }
	newID := func() []byte { return new(c.newTransactionID())[:] }
	newHeader := func() *api.TransactionHeader {
		return &api.TransactionHeader{Id: newID(), Priority: math.MaxInt64, Sequence: 1, TimeoutMs: api.ConvertToMilliseconds(floodedTimeout)}
	}
	newStatement := func(key []byte) proto.Message {
		return &api.Statement{Header: newHeader(), Keys: []*api.KeyRead{{Key: key}}}
	}
	newCommit := func(key []byte, participants ...uint64) proto.Message {
		return &api.Commit{Header: newHeader(), Participants: participants, Mutations: []*api.Mutation{{Kind: api.MutationKind_MUTATION_KIND_DELETE, Key: key}}}
	}
	feed, snapshot, bounds := c.feeds.Feeds[0], c.snapshots.Snapshots[0], &api.RangeRead{Start: floodedStart, End: floodedEnd}
	changes := &api.ChangeQuery{
		PartitionId: 1, Start: floodedStart, End: floodedEnd, Position: &api.ChangePosition{Timestamp: feed.StartTimestamp}, MaxBytes: api.MaxChangeBytes, RequiresProgress: true,
	}
	return map[string]requestFlood{
		"statement":                  generate(func() proto.Message { return newStatement(c.newFloodedKey()) }),
		"statement on a large row":   generate(func() proto.Message { return newStatement(largeRowKey) }),
		"statement on a locked key":  generate(func() proto.Message { return newStatement(lockedKey) }),
		"commit":                     generate(func() proto.Message { return newCommit(c.newFloodedKey(), 1) }),
		"commit on a locked key":     generate(func() proto.Message { return newCommit(lockedKey, 1) }),
		"commit that stays prepared": generate(func() proto.Message { return newCommit(c.newFloodedKey(), 1, 2) }),
		"finish": generate(func() proto.Message {
			return &api.Finish{TransactionId: newID(), Outcome: api.NewAbortedOutcome(api.AbortCause_ABORT_CAUSE_ROLLBACK)}
		}),
		"release":           generate(func() proto.Message { return &api.Release{TransactionIds: [][]byte{newID()}} }),
		"fencing release":   generate(func() proto.Message { return &api.Release{FencedIds: [][]byte{newID()}} }),
		"keep-alive":        generate(func() proto.Message { return &api.KeepAlive{TransactionIds: [][]byte{newID()}} }),
		"status":            generate(func() proto.Message { return &api.Status{TransactionId: newID()} }),
		"settling status":   generate(func() proto.Message { return &api.Status{TransactionId: newID(), Settle: true} }),
		"list transactions": repeat(1, &api.ListTransactions{Limit: 1000}),
		"record notice":     generate(func() proto.Message { return &api.RecordNotice{TransactionId: newID()} }),
		"resolve absent":    repeat(1, &api.ResolveAbsent{PartitionIds: []uint64{99}}),

		"read":                repeat(1, &api.Read{Keys: [][]byte{lockedKey}}),
		"read of a large row": repeat(1, &api.Read{Keys: [][]byte{largeRowKey}}),
		"range read":          repeat(1, &api.Read{Range: bounds}),
		"snapshot read":       repeat(1, &api.Read{Range: bounds, SnapshotId: snapshot.Id, Timestamp: snapshot.Timestamp, AllowsFollower: true}),
		"pin": generate(func() proto.Message {
			return &api.Pin{SnapshotId: 1 + c.sequence.Add(1)%pinCount, TimeoutMs: api.ConvertToMilliseconds(floodedTimeout)}
		}),
		"unpin": generate(func() proto.Message { return &api.Unpin{SnapshotId: c.sequence.Add(1)} }),
		"cut": generate(func() proto.Message {
			return &api.Cut{Step: api.CutStep(c.sequence.Add(1) % uint64(len(api.CutStep_name))), SnapshotId: 1, CutId: c.sequence.Add(1), Start: floodedStart, End: floodedEnd, RangeGeneration: 1}
		}),
		"restore":         repeat(1, &api.Restore{Generation: 1, Step: &api.Restore_Read{Read: &api.RestoreRead{Start: floodedStart, End: floodedEnd}}}),
		"acquire permits": repeat(1, &api.AcquirePermits{Count: 1}),

		"feed lookup":      repeat(metadata, &api.GetFeeds{Name: floodedName}),
		"feed listing":     repeat(metadata, &api.GetFeeds{}),
		"update feed":      repeat(metadata, &api.UpdateFeed{Step: &api.UpdateFeed_RemoveId{RemoveId: 1}}),
		"sync feeds":       repeat(1, &api.SyncFeeds{Catalog: &api.FeedCatalog{Version: c.feeds.Version, Feeds: c.feeds.Feeds[:1]}}),
		"check forks":      repeat(1, &api.CheckForks{FeedId: feed.Id, CheckedIds: make([]uint64, api.MaxCheckedForks)}),
		"read changes":     repeat(1, &api.ReadChanges{FeedId: feed.Id, Queries: []*api.ChangeQuery{changes}}),
		"snapshot lookup":  repeat(metadata, &api.GetSnapshots{Name: floodedName}),
		"snapshot listing": repeat(metadata, &api.GetSnapshots{}),
		"update snapshot":  repeat(metadata, &api.UpdateSnapshot{Step: &api.UpdateSnapshot_RemoveId{RemoveId: 1}}),
		"sync snapshots":   repeat(1, &api.SnapshotCatalog{Version: c.snapshots.Version, Snapshots: c.snapshots.Snapshots}),

		"locate":          repeat(1, &api.Locate{}),
		"transfer leader": repeat(1, &api.TransferLeader{NodeId: absentNodeID}),
		"move replica":    repeat(1, &api.MoveReplica{FromNodeId: 1, ToNodeId: absentNodeID}),
		"log check":       repeat(1, &api.LogCheck{CheckId: 1}),
		"split":           repeat(1, &api.Split{Key: []byte("m"), ChildId: 2}),

		"route lookup":     repeat(0, &api.GetRoutes{PartitionId: 1}),
		"route listing":    repeat(0, &api.GetRoutes{}),
		"renew lease":      {0, func() proto.Message { return &api.RenewLease{SessionId: 1, Sequence: c.sequence.Add(1)} }},
		"node status":      repeat(0, &api.GetNodeStatus{WithSizes: true, WithLoad: true, DiagnosticsLimit: 100}),
		"drain":            repeat(0, &api.Drain{}),
		"find split key":   repeat(0, &api.FindSplitKey{PartitionId: 1}),
		"get digest":       repeat(0, &api.GetDigest{PartitionId: 1, CheckId: 1, Waits: true}),
		"announce":         repeat(0, &api.Announce{}),
		"leave":            repeat(0, &api.Leave{NodeId: absentNodeID}),
		"accept loss":      repeat(0, &api.AcceptLoss{}),
		"bootstrap":        repeat(0, &api.Bootstrap{}),
		"backup task":      repeat(0, &api.BackupTask{Id: "absent"}),
		"lock recovery":    repeat(0, &api.LockRecovery{}),
		"resume partition": repeat(0, &api.ResumePartition{Partition: &api.Descriptor{Id: 1}, RunId: 1}),
		"abandon voters":   repeat(0, &api.AbandonVoters{}),
		"list incomplete":  repeat(0, &api.ListIncomplete{PartitionId: 1}),
		"no body":          repeat(1, &api.Row{}),
	}
}

// requireEveryTypeFlooded fails unless floods has each body of api.Request, and each declaration of package requests.
func requireEveryTypeFlooded(t *testing.T, floods map[string]requestFlood) {
	bodies, floodedBodies, floodedTypes := (&api.Request{}).ProtoReflect().Descriptor().Oneofs().ByName("body"), map[protoreflect.FieldDescriptor]bool{}, map[*requests.Type]bool{}
	for _, flood := range floods {
		request := flood.newRequest()
		floodedBodies[request.ProtoReflect().WhichOneof(bodies)], floodedTypes[requests.Describe(request)] = true, true
	}
	for index := range bodies.Fields().Len() {
		require.True(t, floodedBodies[bodies.Fields().Get(index)], "listRequestFloods lacks %s", bodies.Fields().Get(index).Name())
	}
	source, err := os.ReadFile("../protocol/requests/declarations.go")
	require.NoError(t, err)
	require.Equal(t, len(regexp.MustCompile(`= Type\{`).FindAll(source, -1)), len(floodedTypes), "listRequestFloods lacks a declared type")
}

// floodingConnection sends requests without waiting for their responses.
type floodingConnection struct {
	role, address          string
	isPadded, readsNothing bool
}

// sendRequests returns once ctx has ended, or the node has closed the connection as stalled.
func (c *floodedCluster) sendRequests(ctx context.Context, connection floodingConnection, flood requestFlood, reportStart func(), countResponse func(*api.Response)) error {
	const maxUnsentBytes = 256 << 10
	conn, err := transport.Dial(ctx, connection.address, transport.DialOptions{TLS: c.tlsByRole[connection.role]})
	if err != nil {
		return err
	}
	var reader sync.WaitGroup
	defer reader.Wait()
	defer conn.Close()
	reader.Go(func() {
		for response := new(api.Response); !connection.readsNothing && conn.Receive(response) == nil; response.Reset() {
			countResponse(response)
		}
	})
	var padding []byte
	if connection.isPadded {
		padding = protowire.AppendBytes(protowire.AppendTag(nil, protowire.MaxValidNumber, protowire.BytesType), make([]byte, paddingBytes))
	}
	for id := uint64(1); ctx.Err() == nil; time.Sleep(time.Millisecond) {
		for ; conn.GetBufferedBytes() < maxUnsentBytes; id++ {
			request := flood.newRequest()
			request.Id = id
			request.ProtoReflect().SetUnknown(padding)
			if err := conn.Enqueue(request); err != nil {
				return nil
			}
		}
		conn.Flush()
		reportStart()
	}
	return nil
}

func TestFloodOfEachRequestTypeLeavesNodesServing(t *testing.T) {
	c := startFloodedCluster(t)
	floods := c.listRequestFloods()
	requireEveryTypeFlooded(t, floods)
	for _, name := range slices.Sorted(maps.Keys(floods)) {
		flood := floods[name]
		isPassed := t.Run(name, func(t *testing.T) {
			route, err := c.operator.LocatePartition(t.Context(), max(flood.partitionID, 1))
			require.NoError(t, err)
			leader, follower := c.Nodes[route.LeaderId-1].Address, c.Nodes[route.LeaderId%3].Address
			var results resultCounter
			var senders []func(context.Context, func()) error
			for role := range c.tlsByRole {
				for _, connection := range []floodingConnection{
					{role, leader, false, false}, {role, leader, true, false}, {role, leader, true, true}, {role, follower, true, false},
				} {
					senders = append(senders, func(ctx context.Context, reportStart func()) error {
						return c.sendRequests(ctx, connection, flood, reportStart, func(response *api.Response) { results.countResult(response.GetError().GetCode().String()) })
					})
				}
			}
			c.runFlood(t, *floodDuration, senders)
			t.Logf("responses: %v", results.counts)
			if flood.newRequest().Body != nil {
				require.Zero(t, results.counts[api.ErrorCode_ERROR_CODE_INVALID.String()]+results.counts[api.ErrorCode_ERROR_CODE_RANGE_CHANGED.String()], "requests that have not reached their handler")
			}
		})
		if !isPassed {
			require.NoError(t, c.Stop())
			c = startFloodedCluster(t)
			floods = c.listRequestFloods()
		}
	}
}
