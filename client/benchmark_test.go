package client

import (
	"context"
	"crypto/tls"
	"errors"
	"testing"
	"time"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/base/platform"
	"github.com/handoffdb/handoffdb/internal/base/platform/platformtest"
)

// instantNode is a platform, network and mailbox that answers one caller's payment
// requests without encoding or I/O.
type instantNode struct {
	platform.Platform
	routes, read, commit *api.Response
	delivery             platform.Delivery
}

func (n *instantNode) NewNetwork(*tls.Config) platform.Network { return n }
func (n *instantNode) GetProgress(string) int64                { return 0 }

func (n *instantNode) NewMailbox() platform.Mailbox    { return n }
func (n *instantNode) SendOneWay(string, *api.Request) {}
func (n *instantNode) Wake()                           {}
func (n *instantNode) Close()                          {}

func (n *instantNode) PinCluster(_ context.Context, _ []string, expected api.ClusterIdentity) (*platform.ClusterPin, error) {
	return platform.NewClusterPin(expected), nil
}

func (n *instantNode) Send(_ string, tag uint64, request *api.Request) {
	n.delivery = platform.Delivery{Tag: tag, Response: n.routes}
	if request.GetStatement() != nil {
		n.delivery.Response = n.read
	} else if request.GetCommit() != nil {
		n.delivery.Response = n.commit
	}
}

func (n *instantNode) Receive(context.Context, time.Duration) (platform.Delivery, bool) {
	return n.delivery, true
}

// BenchmarkPayment measures the client's own work for a payment on one partition.
func BenchmarkPayment(b *testing.B) {
	ctx, account, entry := b.Context(), make([]byte, 100), make([]byte, 200)
	node := &instantNode{
		Platform: platform.FromContext(ctx),
		routes: &api.Response{Routes: &api.Routes{
			Routes: []*api.Route{platformtest.NewRoute(1, 1, "", "")},
			Nodes:  []*api.NodeInfo{{Id: 1, Address: platformtest.Endpoints[0]}},
		}},
		read:   newValues(11, "- "+string(account)+" "+string(account)),
		commit: newCommitted(9),
	}
	database, err := Connect(platform.NewContext(ctx, node), Config{Endpoints: platformtest.Endpoints})
	if err != nil {
		b.Fatal(err)
	}
	defer database.Close()
	ledger, payer, payee := []byte("account/00000017/ledger/1"), []byte("account/00000017"), []byte("account/00000023")
	b.ReportAllocs()
	for b.Loop() {
		err := database.Run(ctx, func(txn *Txn) error {
			if _, err := txn.GetManyForUpdate(ctx, ledger, payer, payee); err != nil {
				return err
			}
			return errors.Join(txn.Put(ctx, payer, account), txn.Put(ctx, payee, account), txn.Put(ctx, ledger, entry))
		})
		if err != nil {
			b.Fatal(err)
		}
	}
}

func (*instantNode) IsLosingPackets(string) bool { return false }
