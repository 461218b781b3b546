package txnclient

import (
	"context"
	"errors"
	"time"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/router"
)

const (
	// relayDelay is how long a snapshot opens before its client offers to relay.
	relayDelay = 500 * time.Millisecond
	// relayPollTimeout bounds one poll, so that the next finds a coordinator that a split has replaced.
	relayPollTimeout = 5 * time.Second
	// relayedCallTimeout bounds how long an unavailable partition delays the replies of the others.
	relayedCallTimeout = 500 * time.Millisecond
)

// startRelay forwards, until stop is called, the requests of the partition that coordinates the
// snapshot's cut to the partitions that it cannot reach. It ends if the coordinator returns an
// error, as one before format version 3 does, and any to the role reader.
func (p *Pins) startRelay(ctx context.Context) (stop context.CancelFunc) {
	c := p.Cluster
	ctx, stop = context.WithCancel(router.WithoutSuspender(ctx))
	c.Platform.Go(func() {
		for c.Platform.Sleep(ctx, relayDelay) == nil {
			if err := p.relayCut(ctx); err != nil && !errors.Is(err, router.ErrDeadline) {
				return
			}
		}
	})
	return stop
}

// relayCut returns nil once the range's last partition has no cut in progress.
func (p *Pins) relayCut(ctx context.Context) error {
	c := p.Cluster
	spans, err := c.Router.LookupRange(ctx, p.Bounds.Start, p.Bounds.End, 0)
	if err != nil {
		return err
	}
	for replies := []*api.RelayedCutReply(nil); ; {
		poll := &api.Cut{Step: api.CutStep_CUT_STEP_RELAY, SnapshotId: p.SnapshotID, RelayedReplies: replies}
		response, err := c.Router.Call(ctx, newCutRequest(spans[len(spans)-1].Id, poll), c.Platform.GetMonotonicTime()+relayPollTimeout)
		if err != nil || !response.CutReply.GetAccepted() {
			return err
		}
		if replies, err = c.forwardCutRequests(ctx, response.CutReply.RelayedRequests); err != nil {
			return err
		}
	}
}

// forwardCutRequests omits the replies of the calls that fail.
func (c Cluster) forwardCutRequests(ctx context.Context, requests []*api.RelayedCut) (replies []*api.RelayedCutReply, err error) {
	batch := c.Router.NewBatch()
	defer batch.Close()
	deadline := c.Platform.GetMonotonicTime() + relayedCallTimeout
	for _, relayed := range requests {
		request := &api.Cut{}
		if err := request.UnmarshalVT(relayed.Request); err != nil {
			return nil, err
		}
		batch.Start(&router.Call{Request: newCutRequest(relayed.PartitionId, request), Deadline: deadline, Owner: relayed.Id})
	}
	for !batch.IsEmpty() {
		call, err := batch.Wait(ctx)
		if err != nil {
			return nil, err
		}
		if call.Err == nil {
			replies = append(replies, &api.RelayedCutReply{Id: call.Owner.(uint64), Reply: call.Response.CutReply})
		}
	}
	return replies, nil
}

func newCutRequest(partitionID uint64, cut *api.Cut) *api.Request {
	return &api.Request{PartitionId: partitionID, Body: &api.Request_Cut{Cut: cut}}
}
