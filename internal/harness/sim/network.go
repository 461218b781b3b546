package sim

import (
	"fmt"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/base/env"
)

const (
	// firstHostID is the endpoint ID of the first client host. Lower IDs are nodes.
	firstHostID   = 10_000
	controlHostID = firstHostID
)

func formatEndpoint(id uint64) string {
	if id >= firstHostID {
		return fmt.Sprintf("c%d", id-firstHostID)
	}
	return fmt.Sprintf("n%d", id)
}

// formatAddress returns a node's address, which is only a key of the simulated network.
func formatAddress(nodeID uint64) string { return formatEndpoint(nodeID) + ".invalid:1" }

// link is one direction of a connection between two endpoints.
type link struct {
	from, to uint64
	class    env.Class
}

func (l link) involvesEndpoint(id uint64) bool { return l.from == id || l.to == id }

func (l link) connects(sources, targets []uint64) bool {
	return slices.Contains(sources, l.from) && slices.Contains(targets, l.to)
}

// packet is a message in transit.
type packet struct {
	link
	// message is what was sent, or nil for the reset of a connection. It is
	// valid only while the filters classify the packet.
	message proto.Message
	// deliver decodes the message and passes it to the receiver.
	deliver func()
	// blocker is the filter that matched the packet when it was sent, or nil.
	blocker   *filter
	byteCount int
}

// filter blocks the packets that match it, until it is removed.
type filter struct {
	matches func(p *packet) bool
	// If retransmits is set, blocked packets arrive after the removal, as they do
	// on a TCP connection that outlasts a cut. Otherwise they are lost.
	retransmits bool
	isRemoved   bool
	blocked     []*packet
}

// networkFaults holds probabilities for each packet.
type networkFaults struct {
	loss, duplication, reordering float64
	// delay is the probability that a packet delays its whole link.
	delay float64
	// maxDelay bounds the extra time of a delayed, reordered or duplicate packet.
	maxDelay time.Duration
}

// network transmits packets between nodes and client hosts.
type network struct {
	*scheduler
	// latency is the mean one-way time of a packet.
	latency time.Duration
	// bulkBytesPerSecond, if not 0, is the bandwidth of each link of env.ClassBulk.
	bulkBytesPerSecond int
	// getDelay, if set, returns the time that a link adds to each packet.
	getDelay func(link) time.Duration
	faults   networkFaults
	filters  []*filter
	// arrivalTimes holds the arrival time of each link's last in-order packet.
	arrivalTimes map[link]time.Duration
}

func (n *network) addFilter(retransmits bool, matches func(p *packet) bool) *filter {
	added := &filter{matches: matches, retransmits: retransmits}
	n.filters = append(n.filters, added)
	return added
}

func (n *network) removeFilter(removed *filter) {
	n.filters = slices.DeleteFunc(n.filters, func(f *filter) bool { return f == removed })
	removed.isRemoved = true
	for _, p := range removed.blocked {
		n.transmitPacket(p)
	}
	removed.blocked = nil
}

// newPacket returns a packet that the filters have classified.
func (n *network) newPacket(route link, message proto.Message, deliver func()) *packet {
	p := &packet{link: route, message: message, deliver: deliver}
	for _, f := range n.filters {
		if f.matches(p) {
			p.blocker = f
			break
		}
	}
	p.message = nil
	return p
}

// encodePacket encodes message. Each delivery passes a new copy to receive.
func (n *network) encodePacket(route link, message proto.Message, receive func(proto.Message)) *packet {
	data, err := proto.MarshalOptions{Deterministic: true}.Marshal(message)
	if err != nil {
		n.reportFailure("encode %T: %w", message, err)
	}
	n.updateTraceHash(data)
	messageType := message.ProtoReflect().Type()
	p := n.newPacket(route, message, func() {
		decoded := messageType.New().Interface()
		if err := api.Unmarshal(data, decoded); err != nil {
			n.reportFailure("decode %T: %w", decoded, err)
		}
		receive(decoded)
	})
	p.byteCount = len(data)
	return p
}

func (n *network) transmitPacket(p *packet) {
	if p.blocker != nil && !p.blocker.isRemoved {
		if p.blocker.retransmits {
			p.blocker.blocked = append(p.blocker.blocked, p)
		}
		return
	}
	faults := n.faults
	if p.involvesEndpoint(controlHostID) {
		faults = networkFaults{}
	}
	if n.drawBool(faults.loss) {
		n.counters["fault_message_loss"]++
		return
	}
	latency := n.drawDuration(n.latency/2, n.latency*3/2)
	if n.getDelay != nil {
		latency += n.getDelay(p.link)
	}
	if n.drawBool(faults.duplication) {
		n.counters["fault_message_duplication"]++
		n.schedule(latency+n.drawDelay(), p.deliver)
	}
	if n.drawBool(faults.reordering) {
		n.counters["fault_message_reordering"]++
		n.schedule(latency+n.drawDelay(), p.deliver)
		return
	}
	if n.drawBool(faults.delay) {
		n.counters["fault_message_delay"]++
		latency += n.drawDelay()
	}
	arrivalTime := max(n.now+latency, n.arrivalTimes[p.link])
	if p.class == env.ClassBulk && n.bulkBytesPerSecond > 0 {
		arrivalTime += time.Duration(p.byteCount) * time.Second / time.Duration(n.bulkBytesPerSecond)
	}
	n.arrivalTimes[p.link] = arrivalTime
	n.schedule(arrivalTime-n.now, p.deliver)
}

// drawDelay returns a delay of up to maxDelay, of which short ones are likelier.
func (n *network) drawDelay() time.Duration {
	return n.drawDuration(0, n.faults.maxDelay>>n.drawInt(0, 8))
}
