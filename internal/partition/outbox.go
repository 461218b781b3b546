package partition

import (
	"google.golang.org/protobuf/proto"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/base/env"
	"github.com/handoffdb/handoffdb/internal/partition/consensus"
	"github.com/handoffdb/handoffdb/internal/protocol/peerpb"
)

// outbox collects the connections that a turn has sent to, so that each is flushed once, and
// gathers the turn's Raft messages to each node in frames.
//
// Invariant: the messages to a node keep their order, whether or not they are in a frame. A probe
// must arrive behind the earlier appends, and so must the request to take over.
type outbox struct {
	network env.Network
	// isSilenced is set once the replicas' states are read for a stop receipt.
	isSilenced bool
	// senders is in the order of their first messages.
	senders  []env.Sender
	isQueued map[env.Sender]bool

	framesByNodeID map[uint64]*peerFrame
	// openFrames has all frames that are not empty.
	openFrames []*peerFrame
	// frameMessage has frameBody. No sender retains it.
	frameMessage peerpb.PeerMessage
	frameBody    peerpb.PeerMessage_RaftFrame
}

// peerFrame is the next frame to one node.
type peerFrame struct {
	consensus.FrameWriter
	nodeID uint64
}

func newOutbox(network env.Network) *outbox {
	o := &outbox{network: network, isQueued: make(map[env.Sender]bool), framesByNodeID: make(map[uint64]*peerFrame)}
	o.frameMessage.Body = &o.frameBody
	return o
}

// sendMessage queues message on sender until flushSenders.
func (o *outbox) sendMessage(sender env.Sender, message proto.Message) {
	sender.Send(message)
	if !o.isQueued[sender] {
		o.isQueued[sender] = true
		o.senders = append(o.senders, sender)
	}
}

// discardsMessagesOf exempts the metadata partition, which has no receipts. The entry
// that stores a receipt may need the copy on the stopping node.
func (o *outbox) discardsMessagesOf(partitionID uint64) bool {
	return o.isSilenced && partitionID != api.MetadataPartitionID
}

// sendToPeer is sendMessage for another node.
func (o *outbox) sendToPeer(nodeID uint64, class env.Class, message *peerpb.PeerMessage) {
	if o.discardsMessagesOf(message.PartitionId) {
		return
	}
	if frame := o.framesByNodeID[nodeID]; frame != nil && class == env.ClassData {
		o.sendFrame(frame)
	}
	o.sendMessage(o.network.GetSender(nodeID, class), message)
}

// addToFrame queues a message to another node, for which consensus.FitsInFrame holds.
func (o *outbox) addToFrame(partitionID uint64, message *consensus.Message, envelope *peerpb.RaftMessage) {
	if o.discardsMessagesOf(partitionID) {
		return
	}
	frame := o.framesByNodeID[message.GetTo()]
	if frame == nil {
		frame = &peerFrame{nodeID: message.GetTo()}
		o.framesByNodeID[message.GetTo()] = frame
	}
	if frame.IsEmpty() {
		o.openFrames = append(o.openFrames, frame)
	}
	if frame.AddMessage(partitionID, message, envelope); frame.IsFull() {
		o.sendFrame(frame)
	}
}

func (o *outbox) sendFrame(frame *peerFrame) {
	if !frame.IsEmpty() {
		o.frameBody.RaftFrame = frame.TakeFrame()
		// The sender must not be kept: the network silences a node that has left.
		o.sendMessage(o.network.GetSender(frame.nodeID, env.ClassData), &o.frameMessage)
	}
}

func (o *outbox) sendOpenFrames() {
	for _, frame := range o.openFrames {
		o.sendFrame(frame)
	}
	o.openFrames = o.openFrames[:0]
}

func (o *outbox) flushSenders() {
	o.sendOpenFrames()
	for _, sender := range o.senders {
		sender.Flush()
	}
	clear(o.isQueued)
	clear(o.senders)
	o.senders = o.senders[:0]
}
