package server

import (
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/base/env"
)

// recordActivity samples the node's counters whenever a second of the wall clock ends,
// so that the samples of all nodes cover the same periods. It sends nothing.
func (s *Server) recordActivity() {
	for {
		time.Sleep(time.Until(time.Now().Truncate(time.Second).Add(time.Second)))
		s.activity.Record(s.node.GetMetrics(), time.Now().Round(time.Second).Unix(), s.node.CountMembers())
	}
}

// activitySender adds the samples that one request has asked for to its response.
// It must be used as a pointer, since an event loop uses its senders as map keys.
type activitySender struct {
	env.Sender
	samples []*api.ActivitySample
}

func (s *activitySender) Send(message proto.Message) {
	if status := message.(*api.Response).NodeStatus; status != nil {
		status.Activity = s.samples
	}
	s.Sender.Send(message)
}
