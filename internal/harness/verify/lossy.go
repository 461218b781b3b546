package verify

import (
	"context"
	"crypto/tls"
	"errors"
	"time"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/base/platform"
)

// lossInterval is the mean number of messages per lost one. Node faults alone
// rarely hit a commit between its durability and its acknowledgement.
const lossInterval = 100

var errResponseLost = errors.New("response lost by an injected fault")

// lossyPlatform loses some of a client's responses, so that it resends requests
// that have taken effect, and some of its commit notifications, so that committed
// transactions stay prepared.
type lossyPlatform struct{ platform.Platform }

func (p lossyPlatform) drawLoss() bool { return p.GetRandom()%lossInterval == 0 }

func (p lossyPlatform) NewNetwork(tlsConfig *tls.Config) platform.Network {
	return lossyNetwork{p.Platform.NewNetwork(tlsConfig), p}
}

type lossyNetwork struct {
	platform.Network
	platform lossyPlatform
}

func (n lossyNetwork) NewMailbox() platform.Mailbox {
	return lossyMailbox{n.Network.NewMailbox(), n.platform}
}

func (n lossyNetwork) SendOneWay(address string, request *api.Request) {
	if !request.GetFinish().GetOutcome().IsCommitted() || !n.platform.drawLoss() {
		n.Network.SendOneWay(address, request)
	}
}

type lossyMailbox struct {
	platform.Mailbox
	platform lossyPlatform
}

func (m lossyMailbox) Receive(ctx context.Context, timeout time.Duration) (platform.Delivery, bool) {
	delivery, ok := m.Mailbox.Receive(ctx, timeout)
	// Connect fails once it has lost the routes from every endpoint.
	if ok && delivery.Response.GetRoutes() == nil && m.platform.drawLoss() {
		delivery.Response, delivery.Err = nil, errResponseLost
	}
	return delivery, ok
}
