// Usage: driver ENDPOINTS LOAD PARTITION_COUNT
//
// Payments run beside a load of loadsByName, which is repeated until it has delayed one. A panic exits with status 2.
package main

import (
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"github.com/handoffdb/handoffdb/client"
)

const (
	maxLatency     = 100 * time.Millisecond
	maxRunDuration = 3 * time.Minute
)

var loadsByName = map[string]func(context.Context, *client.Client){"unnamed": openSnapshot, "named": createAndDeleteSnapshot}

func checkSetup(err error) {
	if err != nil {
		panic(err)
	}
}

func connectClient(ctx context.Context) *client.Client {
	store, err := client.Connect(ctx, client.Config{Endpoints: strings.Split(os.Args[1], ",")})
	checkSetup(err)
	checkSetup(store.Preload(ctx))
	return store
}

// measureSlowestPayment pays until runLoad returns. A refused payment is repeated, and counts as one.
func measureSlowestPayment(ctx context.Context, payer *client.Client, partitionCount int, runLoad func()) (slowest time.Duration) {
	var isDone atomic.Bool
	go func() {
		runLoad()
		isDone.Store(true)
	}()
	for ; !isDone.Load(); time.Sleep(5 * time.Millisecond) {
		startTime, payment := time.Now(), client.Add(fmt.Appendf(nil, "p%05d/account", rand.IntN(partitionCount)), 1)
		for err := payer.Apply(ctx, payment); err != nil; err = payer.Apply(ctx, payment) {
			fmt.Println("a payment failed after", time.Since(startTime), "with", err)
			checkSetup(ctx.Err())
		}
		slowest = max(slowest, time.Since(startTime))
	}
	return slowest.Round(time.Millisecond)
}

func openSnapshot(ctx context.Context, store *client.Client) {
	snapshot, err := store.OpenSnapshot(ctx, nil, nil)
	checkSetup(err)
	snapshot.Close()
}

func createAndDeleteSnapshot(ctx context.Context, store *client.Client) {
	_, err := store.CreateNamedSnapshot(ctx, client.NamedSnapshotConfig{Name: "day"})
	checkSetup(err)
	checkSetup(store.DeleteNamedSnapshot(ctx, "day"))
}

func main() {
	partitionCount, err := strconv.Atoi(os.Args[3])
	checkSetup(err)
	ctx, cancel := context.WithTimeout(context.Background(), 2*maxRunDuration)
	defer cancel()
	store, payer := connectClient(ctx), connectClient(ctx)
	for startTime := time.Now(); time.Since(startTime) < maxRunDuration; {
		idleLatency := measureSlowestPayment(ctx, payer, partitionCount, func() { time.Sleep(3 * time.Second) })
		loadedLatency := measureSlowestPayment(ctx, payer, partitionCount, func() { loadsByName[os.Args[2]](ctx, store) })
		summary := fmt.Sprintf("the slowest payment took %v beside the snapshot, and %v before it", loadedLatency, idleLatency)
		if loadedLatency > max(maxLatency, 2*idleLatency) {
			fmt.Println("BUG:", summary)
			os.Exit(1)
		}
		fmt.Println("OK:", summary)
	}
}
