package partition

import (
	"google.golang.org/protobuf/proto"

	"github.com/handoffdb/handoffdb/internal/base/env"
)

// outbox collects the connections that a turn has sent to, so that each is flushed once.
type outbox struct {
	// senders is in the order of their first messages.
	senders  []env.Sender
	isQueued map[env.Sender]bool
}

// sendMessage queues message on sender until flushSenders.
func (o *outbox) sendMessage(sender env.Sender, message proto.Message) {
	sender.Send(message)
	if !o.isQueued[sender] {
		o.isQueued[sender] = true
		o.senders = append(o.senders, sender)
	}
}

func (o *outbox) flushSenders() {
	for _, sender := range o.senders {
		sender.Flush()
	}
	clear(o.isQueued)
	clear(o.senders)
	o.senders = o.senders[:0]
}
