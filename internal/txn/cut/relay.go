package cut

import "github.com/handoffdb/handoffdb/api"

// cutRelay sends a coordinator's requests through the snapshot's client, which may reach
// nodes that the coordinator cannot. The cut's safety does not depend on the route of its messages.
type cutRelay struct {
	// isNeeded is set once a partition has been silent.
	isNeeded bool
	// respond answers the client's waiting poll, or is nil.
	respond func(*api.CutReply)
	// requests holds those of the current round that the client has yet to fetch.
	requests []*api.RelayedCut
	// callbacksByID is nil until the client has polled.
	callbacksByID map[uint64]func(*api.CutReply)
}

func (k *cutCoordinator) relayRequest(partitionID uint64, request *api.Cut, answered func(*api.CutReply)) {
	callbacksByID := k.relay.callbacksByID
	if callbacksByID == nil {
		return
	}
	id := k.leader.Runtime.GetRandom()
	callbacksByID[id] = answered
	k.leader.Loop.After(maxRoundTimeout, func() { delete(callbacksByID, id) })
	request.TimestampSignature = signTimestamp(k.leader.Environment, request.Timestamp)
	k.relay.requests = append(k.relay.requests, &api.RelayedCut{Id: id, PartitionId: partitionID, Request: api.MustMarshal(request)})
}

// handleRelayPoll refuses the poll unless a cut of its snapshot is in progress.
func (s *Service) handleRelayPoll(poll *api.Cut, respond func(*api.CutReply)) {
	k := s.coordinatorsBySnapshotID[poll.SnapshotId]
	if k == nil || k.call == nil {
		respond(&api.CutReply{})
		return
	}
	relay := &k.relay
	if relay.callbacksByID == nil {
		relay.callbacksByID = make(map[uint64]func(*api.CutReply))
	}
	relay.answerPoll(nil)
	relay.respond = respond
	for _, relayed := range poll.RelayedReplies {
		switch answered := relay.callbacksByID[relayed.Id]; {
		case answered == nil:
		case isTrustedTimestamp(s.leader, relayed.Reply.GetClock(), relayed.Reply.GetClockSignature()):
			answered(relayed.Reply)
		default:
			answered(&api.CutReply{})
		}
	}
	relay.flushRequests()
}

func (r *cutRelay) flushRequests() {
	if count := min(len(r.requests), cutSendCount); count > 0 && r.respond != nil {
		r.answerPoll(&api.CutReply{Accepted: true, RelayedRequests: r.requests[:count]})
		r.requests = r.requests[count:]
	}
}

func (r *cutRelay) answerPoll(reply *api.CutReply) {
	if r.respond != nil {
		r.respond(reply)
		r.respond = nil
	}
}
