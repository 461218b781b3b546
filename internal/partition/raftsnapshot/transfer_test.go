package raftsnapshot

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/base/env"
	"github.com/handoffdb/handoffdb/internal/base/eventloop"
	"github.com/handoffdb/handoffdb/internal/base/metrics"
	"github.com/handoffdb/handoffdb/internal/cluster/liveness"
	"github.com/handoffdb/handoffdb/internal/disk/engine"
	"github.com/handoffdb/handoffdb/internal/protocol/peerpb"
	"github.com/handoffdb/handoffdb/internal/storage"
)

const senderID, receiverID, thirdID, testRowCount = 1, 2, 3, 500

// testLink connects a Sender and a Receiver on one loop with a manual clock. It is the Target too.
type testLink struct {
	env.Runtime
	now                 time.Duration
	loop                *eventloop.Loop
	partition           *api.Descriptor
	source, destination engine.Engine
	sender, third       Sender
	receiver            Receiver
	// shouldDrop selects the lost messages.
	shouldDrop             func(*peerpb.PeerMessage) bool
	isClaimed, isInstalled bool
}

func (l *testLink) Go(job func())         { job() }
func (l *testLink) GetRandom() uint64     { return 7 }
func (l *testLink) ReleaseSnapshotRange() { l.isClaimed = false }
func (l *testLink) ListMembers() []uint64 { return l.partition.Voters }

func (l *testLink) ClaimSnapshotRange(offered *api.Descriptor) *api.Descriptor {
	l.isClaimed = true
	return offered
}

func (l *testLink) SubmitSnapshot([]byte) bool {
	_, commit := l.receiver.StartInstallation()
	commit()
	l.receiver.FinishInstallation()
	l.isInstalled = true
	return true
}

func (l *testLink) sendMessage(nodeID uint64, _ env.Class, message *peerpb.PeerMessage) {
	if l.shouldDrop(message) {
		return
	}
	message = proto.CloneOf(message)
	l.loop.Post(func() {
		switch {
		case nodeID == senderID:
			l.sender.HandlePull(receiverID, message.GetSnapshotPull())
		case nodeID == thirdID:
			l.third.HandlePull(receiverID, message.GetSnapshotPull())
		case message.GetSnapshotOffer() != nil:
			l.receiver.HandleOffer(senderID, 1, message.GetSnapshotOffer())
		default:
			l.receiver.HandleChunk(message.GetSnapshotChunk())
		}
	})
}

func startTestTransfer(t *testing.T, shouldDrop func(*peerpb.PeerMessage) bool) *testLink {
	l := &testLink{
		partition: &api.Descriptor{Id: 5, Voters: []uint64{senderID, receiverID, thirdID}},
		source:    engine.NewMemory(), destination: engine.NewMemory(), shouldDrop: shouldDrop,
	}
	l.loop = eventloop.New(func() time.Duration { return l.now }, func() {})
	newService := func(nodeID uint64, store engine.Engine) *Service {
		return NewService(Config{NodeID: nodeID, Loop: l.loop, Runtime: l, Engine: store, Metrics: &metrics.Counters{}, Slots: NewSlots(nil), ChunkBytes: 256, Send: l.sendMessage})
	}
	l.sender, l.third = newService(senderID, l.source).NewSender(l.partition.Id), newService(thirdID, nil).NewSender(l.partition.Id)
	l.receiver = newService(receiverID, l.destination).NewReceiver(l.partition.Id, l)
	for index := range testRowCount {
		writeRows(l.source, []*api.Row{{Key: fmt.Appendf(nil, "%s%04d", storage.ListSpans(l.partition)[0].Start, index), Value: []byte("value")}})
	}
	require.True(t, l.sender.AcquireSlot(receiverID))
	l.sender.StartTransfer(Offer{ToNodeID: receiverID, ToIncarnation: 1, Index: 9, Partition: l.partition, RecordChunk: func(int) {}})
	return l
}

func (l *testLink) runFor(duration time.Duration) {
	view := liveness.View{senderID: {Incarnation: 1, IsReachable: true}, receiverID: {Incarnation: 1, IsReachable: true}}
	for endTime := l.now + duration; l.now < endTime; l.now += 100 * time.Millisecond {
		l.loop.Post(func() {
			l.receiver.Tick(view)
			l.sender.Tick(view, func(uint64) {})
		})
		for l.loop.GetBacklog() > 0 {
			l.loop.RunTurn()
		}
	}
}

func (l *testLink) encodeRows(store engine.Engine) []byte {
	reader := chunkReader{store.NewSnapshot(), storage.ListSpans(l.partition)}
	defer reader.view.Close()
	chunk, _ := reader.appendChunk(nil, 0, 0, 1<<20)
	return chunk
}

func TestTransferCopiesAllRowsDespiteLostChunks(t *testing.T) {
	chunkCount := 0
	l := startTestTransfer(t, func(message *peerpb.PeerMessage) bool {
		if message.GetSnapshotChunk() == nil {
			return false
		}
		chunkCount++
		return chunkCount%7 == 0
	})
	l.runFor(time.Minute)
	require.Greater(t, chunkCount, 3*maxWindowChunkCount)
	require.True(t, l.isInstalled)
	require.Equal(t, l.encodeRows(l.source), l.encodeRows(l.destination))
	require.False(t, l.sender.HasTransfer(receiverID))
}

func TestStalledTransferIsAnnouncedUntilItTimesOut(t *testing.T) {
	l := startTestTransfer(t, func(message *peerpb.PeerMessage) bool { return message.GetSnapshotChunk() != nil })
	l.runFor(minChunkTimeout)
	require.True(t, l.isClaimed)
	require.True(t, l.third.IsPeerReceiving(receiverID))

	l.runFor(2 * time.Second)
	require.False(t, l.isClaimed)
	require.False(t, l.third.IsPeerReceiving(receiverID))
	require.False(t, l.sender.HasTransfer(receiverID))
}

func TestReleasedSlotGoesToReceiverWithFewest(t *testing.T) {
	var granted []slotRequest
	slots := NewSlots(func(partitionID, nodeID uint64) { granted = append(granted, slotRequest{partitionID, nodeID}) })
	for partitionID := range uint64(maxOutgoingCount + 1) {
		require.Equal(t, partitionID < maxOutgoingCount, slots.acquireSlot(slotRequest{partitionID, receiverID}))
	}
	require.False(t, slots.acquireSlot(slotRequest{9, thirdID}))
	slots.ReleaseSlot(receiverID)
	slots.ReleaseSlot(receiverID)
	require.Equal(t, []slotRequest{{9, thirdID}, {maxOutgoingCount, receiverID}}, granted)
}
