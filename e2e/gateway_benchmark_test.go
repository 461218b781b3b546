package e2e

import (
	"fmt"
	"testing"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	"github.com/handoffdb/handoffdb/api/gateway"
	"github.com/handoffdb/handoffdb/client"
	"github.com/handoffdb/handoffdb/internal/harness/localcluster"
	"github.com/handoffdb/handoffdb/internal/harness/testbinary"
)

// BenchmarkPaymentLatency times sequential payments between two partitions, which read
// two accounts for update and write both.
func BenchmarkPaymentLatency(b *testing.B) {
	ctx := b.Context()
	requireSuccess := func(err error) {
		if err != nil {
			b.Fatal(err)
		}
	}
	cluster, err := localcluster.Start(ctx, localcluster.Options{Directory: b.TempDir(), Binary: testbinary.GetPath(b), SplitKeys: []string{"m"}})
	requireSuccess(err)
	defer func() { requireSuccess(cluster.Stop()) }()
	database, err := client.Connect(ctx, cluster.GetClientConfig())
	requireSuccess(err)
	defer database.Close()
	conn, err := grpc.NewClient(cluster.Nodes[0].GatewayAddress, grpc.WithTransportCredentials(insecure.NewCredentials()))
	requireSuccess(err)
	defer conn.Close()
	target, value, paymentCount := gateway.NewGatewayClient(conn), make([]byte, 100), 0
	getNextAccounts := func() (payer, payee []byte) {
		paymentCount++
		return fmt.Appendf(nil, "a%d", paymentCount), fmt.Appendf(nil, "z%d", paymentCount)
	}

	b.Run("client", func(b *testing.B) {
		for b.Loop() {
			payer, payee := getNextAccounts()
			txn := database.Begin()
			_, err := txn.GetManyForUpdate(ctx, payer, payee)
			requireSuccess(err)
			requireSuccess(txn.Commit(ctx, client.Put(payer, value), client.Put(payee, value)))
		}
	})
	b.Run("gateway", func(b *testing.B) {
		for b.Loop() {
			payer, payee := getNextAccounts()
			begun, err := target.Begin(ctx, &gateway.BeginRequest{Key: payer})
			requireSuccess(err)
			read, err := target.Execute(ctx, &gateway.ExecuteRequest{Token: begun.Token, Reads: []*gateway.Read{{Key: payer, ForUpdate: true}, {Key: payee, ForUpdate: true}}})
			requireSuccess(err)
			_, err = target.Commit(ctx, &gateway.CommitRequest{Token: read.Token, Operations: []*gateway.Operation{
				{Kind: gateway.Operation_PUT, Key: payer, Value: value}, {Kind: gateway.Operation_PUT, Key: payee, Value: value},
			}})
			requireSuccess(err)
			b.ReportMetric(float64(len(read.Token)), "token-bytes")
		}
	})
}
