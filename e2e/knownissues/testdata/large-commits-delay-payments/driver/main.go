// Usage: driver ENDPOINTS LOAD PARTITION_COUNT MAX_LATENCY PAYER_COUNT
//
// Payments run beside a load of loadsByName, with which they share no key. A panic exits with status 2.
package main

import (
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/handoffdb/handoffdb/client"
)

const (
	addCount        = 70_000
	payoutCount     = 20
	wideCommitCount = 8
	lockDuration    = 6 * time.Second
)

var partitionCount, payerCount int

var loadsByName = map[string]func(context.Context, *client.Client){
	"many-adds": commitManyAdds, "wide-commits": runWaitingWideCommits, "wide-snapshot": openWideSnapshot,
	"concurrent-adds": commitAddsConcurrently,
}

func checkSetup(err error) {
	if err != nil {
		panic(err)
	}
}

func makeKey(partitionIndex int, name any) []byte {
	return fmt.Appendf(nil, "p%05d/%v", partitionIndex, name)
}

func connectClient(ctx context.Context) *client.Client {
	store, err := client.Connect(ctx, client.Config{Endpoints: strings.Split(os.Args[1], ",")})
	checkSetup(err)
	checkSetup(store.Preload(ctx))
	return store
}

// measureSlowestPayment pays until runLoad returns. A refused payment is repeated, and counts as one.
func measureSlowestPayment(ctx context.Context, payer *client.Client, runLoad func()) time.Duration {
	var isDone atomic.Bool
	var payers sync.WaitGroup
	latencies := make([]time.Duration, payerCount)
	for index := range latencies {
		payers.Go(func() { latencies[index] = runPayer(ctx, payer, &isDone) })
	}
	runLoad()
	isDone.Store(true)
	payers.Wait()
	return slices.Max(latencies)
}

func runPayer(ctx context.Context, payer *client.Client, isDone *atomic.Bool) (slowest time.Duration) {
	for ; !isDone.Load(); time.Sleep(5 * time.Millisecond) {
		startTime, payment := time.Now(), client.Add(makeKey(rand.IntN(partitionCount), "account"), 1)
		for err := payer.Apply(ctx, payment); err != nil; err = payer.Apply(ctx, payment) {
			fmt.Println("a payment failed after", time.Since(startTime), "with", err)
			checkSetup(ctx.Err())
		}
		slowest = max(slowest, time.Since(startTime))
	}
	return slowest.Round(time.Millisecond)
}

func commitManyAdds(ctx context.Context, store *client.Client) { commitAddsFrom(ctx, store, 0) }

func commitAddsConcurrently(ctx context.Context, _ *client.Client) {
	var commits sync.WaitGroup
	for index := range payoutCount {
		debit := client.Add(makeKey(1, index), -addCount)
		commits.Go(func() { commitAddsFrom(ctx, connectClient(ctx), index*addCount, debit) })
	}
	commits.Wait()
}

func commitAddsFrom(ctx context.Context, store *client.Client, firstIndex int, adds ...client.Operation) {
	for index := range addCount {
		adds = append(adds, client.Add(makeKey(0, firstIndex+index), 1))
	}
	checkSetup(store.Apply(ctx, adds...))
}

func runWaitingWideCommits(ctx context.Context, store *client.Client) {
	var adds []client.Operation
	for index := range partitionCount {
		adds = append(adds, client.Add(makeKey(index, "salary"), 1))
	}
	holder := store.Begin()
	_, _, err := holder.GetForUpdate(ctx, makeKey(partitionCount/2, "salary"))
	checkSetup(err)
	time.AfterFunc(lockDuration, holder.Rollback)
	var commits sync.WaitGroup
	for range wideCommitCount {
		commits.Go(func() { fmt.Println("a wide commit returned", store.Apply(ctx, adds...)) })
	}
	commits.Wait()
}

func openWideSnapshot(ctx context.Context, store *client.Client) {
	snapshot, err := store.OpenSnapshot(ctx, nil, nil)
	checkSetup(err)
	snapshot.Close()
}

func main() {
	loadName := os.Args[2]
	maxLatency, err := time.ParseDuration(os.Args[4])
	checkSetup(err)
	partitionCount, err = strconv.Atoi(os.Args[3])
	checkSetup(err)
	payerCount, err = strconv.Atoi(os.Args[5])
	checkSetup(err)
	ctx, cancel := context.WithTimeout(context.Background(), 5*time.Minute)
	defer cancel()
	store, payer := connectClient(ctx), connectClient(ctx)
	idleLatency := measureSlowestPayment(ctx, payer, func() { time.Sleep(3 * time.Second) })
	loadedLatency := measureSlowestPayment(ctx, payer, func() { loadsByName[loadName](ctx, store) })
	summary := fmt.Sprintf("the slowest payment took %v beside %s, and %v alone", loadedLatency, loadName, idleLatency)
	if loadedLatency > maxLatency {
		fmt.Println("BUG:", summary)
		os.Exit(1)
	}
	fmt.Println("OK:", summary)
}
