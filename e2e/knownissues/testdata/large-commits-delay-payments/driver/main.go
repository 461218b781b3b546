// Payments run beside one commit with many Adds, and then beside wide commits that wait for a lock.
// They share no key with those commits. A panic exits with status 2.
package main

import (
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/handoffdb/handoffdb/client"
)

const (
	partitionCount  = 1024
	addCount        = 70_000
	wideCommitCount = 8
	lockDuration    = 6 * time.Second
	maxLatency      = 500 * time.Millisecond
)

func checkSetup(err error) {
	if err != nil {
		panic(err)
	}
}

func makeKey(partitionIndex int, name any) []byte {
	return fmt.Appendf(nil, "p%04d/%v", partitionIndex, name)
}

func connectClient(ctx context.Context) *client.Client {
	store, err := client.Connect(ctx, client.Config{Endpoints: strings.Split(os.Args[1], ",")})
	checkSetup(err)
	checkSetup(store.Preload(ctx))
	return store
}

// measureSlowestPayment pays until runLoad returns. A refused payment is repeated, and counts as one.
func measureSlowestPayment(ctx context.Context, payer *client.Client, runLoad func()) (slowest time.Duration) {
	var isDone atomic.Bool
	go func() {
		runLoad()
		isDone.Store(true)
	}()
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

func commitManyAdds(ctx context.Context, store *client.Client) {
	var adds []client.Operation
	for index := range addCount {
		adds = append(adds, client.Add(makeKey(0, index), 1))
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

func main() {
	ctx, cancel := context.WithTimeout(context.Background(), 5*time.Minute)
	defer cancel()
	store, payer := connectClient(ctx), connectClient(ctx)
	idleLatency := measureSlowestPayment(ctx, payer, func() { time.Sleep(3 * time.Second) })
	addsLatency := measureSlowestPayment(ctx, payer, func() { commitManyAdds(ctx, store) })
	wideLatency := measureSlowestPayment(ctx, payer, func() { runWaitingWideCommits(ctx, store) })
	summary := fmt.Sprintf("the slowest payment took %v beside the Adds, %v beside the wide commits, and %v alone", addsLatency, wideLatency, idleLatency)
	if max(addsLatency, wideLatency) > maxLatency {
		fmt.Println("BUG:", summary)
		os.Exit(1)
	}
	fmt.Println("OK:", summary)
}
