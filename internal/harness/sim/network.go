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
	// FirstHostID is the endpoint ID of the first client host. Lower IDs are nodes.
	FirstHostID   = 10_000
	ControlHostID = FirstHostID
)

func formatEndpoint(id uint64) string {
	if id >= FirstHostID {
		return fmt.Sprintf("c%d", id-FirstHostID)
	}
	return fmt.Sprintf("n%d", id)
}

// FormatAddress returns a node's address, which is only a key of the simulated network.
func FormatAddress(nodeID uint64) string { return formatEndpoint(nodeID) + ".invalid:1" }

// Link is one direction of a connection between two endpoints.
type Link struct {
	From, To uint64
	Class    env.Class
}

func (l Link) InvolvesEndpoint(id uint64) bool { return l.From == id || l.To == id }

func (l Link) Connects(sources, targets []uint64) bool {
	return slices.Contains(sources, l.From) && slices.Contains(targets, l.To)
}

// Packet is a message in transit.
type Packet struct {
	Link
	// Message is what was sent, or nil for the reset of a connection. It is
	// valid only while the filters classify the packet.
	Message proto.Message
	// Deliver decodes the message and passes it to the receiver.
	Deliver func()
	// blocker is the filter that matched the packet when it was sent, or nil.
	blocker   *Filter
	byteCount int
}

// Filter blocks the packets that match it, until it is removed.
type Filter struct {
	matches func(p *Packet) bool
	// If retransmits is set, blocked packets arrive after the removal, as they do
	// on a TCP connection that outlasts a cut. Otherwise they are lost.
	retransmits bool
	isRemoved   bool
	Blocked     []*Packet
}

// NetworkFaults holds probabilities for each packet.
type NetworkFaults struct {
	loss, Duplication, Reordering float64
	// delay is the probability that a packet delays its whole link.
	delay float64
	// MaxDelay bounds the extra time of a delayed, reordered or duplicate packet.
	MaxDelay time.Duration
}

// Network transmits packets between nodes and client hosts.
type Network struct {
	*Scheduler
	// Latency is the mean one-way time of a packet.
	Latency time.Duration
	// bulkBytesPerSecond, if not 0, is the bandwidth of each link of env.ClassBulk.
	bulkBytesPerSecond int
	// GetDelay, if set, returns the time that a link adds to each packet.
	GetDelay func(Link) time.Duration
	Faults   NetworkFaults
	filters  []*Filter
	// ArrivalTimes holds the arrival time of each link's last in-order packet.
	ArrivalTimes map[Link]time.Duration
}

func (n *Network) AddFilter(retransmits bool, matches func(p *Packet) bool) *Filter {
	added := &Filter{matches: matches, retransmits: retransmits}
	n.filters = append(n.filters, added)
	return added
}

func (n *Network) RemoveFilter(removed *Filter) {
	n.filters = slices.DeleteFunc(n.filters, func(f *Filter) bool { return f == removed })
	removed.isRemoved = true
	for _, p := range removed.Blocked {
		n.transmitPacket(p)
	}
	removed.Blocked = nil
}

// newPacket returns a packet that the filters have classified.
func (n *Network) newPacket(route Link, message proto.Message, deliver func()) *Packet {
	return n.classifyPacket(&Packet{Link: route, Deliver: deliver}, message)
}

func (n *Network) classifyPacket(p *Packet, message proto.Message) *Packet {
	p.Message = message
	for _, f := range n.filters {
		if f.matches(p) {
			p.blocker = f
			break
		}
	}
	p.Message = nil
	return p
}

// encodePacket encodes message. Each delivery passes a new copy to receive.
func (n *Network) encodePacket(route Link, message proto.Message, receive func(proto.Message)) *Packet {
	return n.classifyPacket(n.encodeUnfilteredPacket(route, message, receive), message)
}

func (n *Network) encodeUnfilteredPacket(route Link, message proto.Message, receive func(proto.Message)) *Packet {
	data, err := proto.MarshalOptions{Deterministic: true}.Marshal(message)
	if err != nil {
		n.ReportFailure("encode %T: %w", message, err)
	}
	n.updateTraceHash(data)
	messageType := message.ProtoReflect().Type()
	return &Packet{Link: route, byteCount: len(data), Deliver: func() {
		decoded := messageType.New().Interface()
		if err := api.Unmarshal(data, decoded); err != nil {
			n.ReportFailure("decode %T: %w", decoded, err)
		}
		receive(decoded)
	}}
}

func (n *Network) transmitPacket(p *Packet) {
	if p.blocker != nil && !p.blocker.isRemoved {
		if p.blocker.retransmits {
			p.blocker.Blocked = append(p.blocker.Blocked, p)
		}
		return
	}
	faults := n.Faults
	if p.InvolvesEndpoint(ControlHostID) {
		faults = NetworkFaults{}
	}
	if n.DrawBool(faults.loss) {
		n.Counters["fault_message_loss"]++
		return
	}
	latency := n.DrawDuration(n.Latency/2, n.Latency*3/2)
	if n.GetDelay != nil {
		latency += n.GetDelay(p.Link)
	}
	if n.DrawBool(faults.Duplication) {
		n.Counters["fault_message_duplication"]++
		n.Schedule(latency+n.drawDelay(), p.Deliver)
	}
	if n.DrawBool(faults.Reordering) {
		n.Counters["fault_message_reordering"]++
		n.Schedule(latency+n.drawDelay(), p.Deliver)
		return
	}
	if n.DrawBool(faults.delay) {
		n.Counters["fault_message_delay"]++
		latency += n.drawDelay()
	}
	arrivalTime := max(n.Now+latency, n.ArrivalTimes[p.Link])
	if p.Class == env.ClassBulk && n.bulkBytesPerSecond > 0 {
		arrivalTime += time.Duration(p.byteCount) * time.Second / time.Duration(n.bulkBytesPerSecond)
	}
	n.ArrivalTimes[p.Link] = arrivalTime
	n.Schedule(arrivalTime-n.Now, p.Deliver)
}

// drawDelay returns a delay of up to MaxDelay, of which short ones are likelier.
func (n *Network) drawDelay() time.Duration {
	return n.DrawDuration(0, n.Faults.MaxDelay>>n.DrawInt(0, 8))
}
