package sim

import (
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/protocol/peerpb"
)

// LateCopies records the requests of clients and partitions, whatever their type, and delivers them again
// long after their senders have continued. The network's own duplicates reach only the original node, soon.
type LateCopies struct {
	// LossProbability is that of a request to a partition, or of its response. The client then resends it.
	LossProbability float64

	cluster *Cluster
	filter  *Filter
	copies  []lateCopy
	// losesResponse holds the latest request with each key. The clients of one host use the same IDs.
	losesResponse map[requestKey]bool
	isSending     bool
}

type requestKey struct{ hostID, nodeID, requestID uint64 }

type lateCopy struct {
	request *api.Request
	// nodeID is the original receiver.
	nodeID uint64
}

// RecordLateCopies records until SendAll.
func (c *Cluster) RecordLateCopies() *LateCopies {
	l := &LateCopies{cluster: c, losesResponse: map[requestKey]bool{}}
	l.filter = c.Network.AddFilter(false, func(p *Packet) (isLost bool) {
		switch message := p.Message.(type) {
		case *api.Request:
			return !l.isSending && l.recordClientRequest(p.Link, message, message.PartitionId != 0 && c.DrawBool(l.LossProbability))
		case *api.Response:
			return l.losesResponse[requestKey{p.To, p.From, message.Id}]
		case *peerpb.PeerMessage:
			if call := message.GetCall(); call != nil {
				l.copies = append(l.copies, lateCopy{&api.Request{PartitionId: message.PartitionId, Body: proto.CloneOf(call.Request).Body}, p.To})
			}
		}
		return false
	})
	return l
}

func (l *LateCopies) recordClientRequest(route Link, request *api.Request, isResent bool) (isLost bool) {
	// A connection admits these only once, so another copy exists only if the client has sent it.
	needsResend := request.GetCommit() != nil || request.GetStatement() != nil && request.GetStatement().Header.Epoch == 0
	if isResent || !needsResend {
		l.copies = append(l.copies, lateCopy{proto.CloneOf(request), route.To})
	}
	l.losesResponse[requestKey{route.From, route.To, request.Id}] = isResent
	return isResent && l.cluster.DrawBool(0.5)
}

// SendLatest delivers a copy of each of the latest count requests within maxDelay, in any order.
func (l *LateCopies) SendLatest(count int, maxDelay time.Duration) {
	for _, recorded := range l.copies[max(len(l.copies)-count, 0):] {
		l.cluster.Schedule(l.cluster.DrawDuration(0, maxDelay), func() { l.sendCopy(recorded) })
	}
}

// SendAll ends the recording, and delivers a copy of every request within maxDelay.
func (l *LateCopies) SendAll(maxDelay time.Duration) {
	l.cluster.Network.RemoveFilter(l.filter)
	l.SendLatest(len(l.copies), maxDelay)
}

// sendCopy sends a request for a partition to all nodes, and so to its current leader.
func (l *LateCopies) sendCopy(recorded lateCopy) {
	reflected := recorded.request.ProtoReflect()
	l.cluster.Counters["late_"+string(reflected.WhichOneof(reflected.Descriptor().Oneofs().ByName("body")).Name())]++
	l.isSending = true
	for _, m := range l.cluster.Machines {
		if recorded.request.PartitionId != 0 || m.ID == recorded.nodeID {
			l.cluster.ControlNetwork.SendOneWay(FormatAddress(m.ID), recorded.request)
		}
	}
	l.isSending = false
}
