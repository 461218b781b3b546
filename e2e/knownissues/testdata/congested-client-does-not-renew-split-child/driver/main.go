// Command driver checks that a few concurrent large writes complete over a link with limited
// bandwidth, and that the client's other transaction stays open across a split meanwhile.
package main

import (
	"context"
	"crypto/rand"
	"fmt"
	"io"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/handoffdb/handoffdb/client"
)

const (
	linkBytesPerSecond = 5 << 20
	valueBytes         = 1 << 20
	loadDuration       = 25 * time.Second
)

func main() {
	// One write of each writer occupies the link for 4 s.
	writerCount := 20
	var link struct {
		sync.Mutex
		idleTime  time.Time
		byteCount atomic.Int64
	}
	endpoints := startCluster(func(node io.Writer, client io.Reader) {
		for buffer := make([]byte, 64<<10); ; {
			byteCount, err := client.Read(buffer)
			if err != nil {
				return
			}
			link.Lock()
			if earliest := time.Now().Add(-20 * time.Millisecond); link.idleTime.Before(earliest) {
				link.idleTime = earliest
			}
			link.idleTime = link.idleTime.Add(time.Duration(byteCount) * time.Second / linkBytesPerSecond)
			delay := time.Until(link.idleTime)
			link.Unlock()
			time.Sleep(delay)
			link.byteCount.Add(int64(byteCount))
			node.Write(buffer[:byteCount])
		}
	}, "--split-keys", "m")
	ctx, endpointList := context.Background(), strings.Join(endpoints, ",")
	time.Sleep(time.Second)
	runCommand("partition", "transfer-leader", "1", "--to", "1", "--endpoints", endpointList)
	runCommand("partition", "transfer-leader", "2", "--to", "1", "--endpoints", endpointList)
	database, err := client.Connect(ctx, client.Config{Endpoints: endpoints})
	checkSetup(err)
	checkSetup(database.Put(ctx, []byte("alice"), []byte("100")))
	payment := database.Begin(client.WithoutRebuild())
	_, _, err = payment.GetForUpdate(ctx, []byte("alice"))
	checkSetup(err)

	value := make([]byte, valueBytes)
	rand.Read(value)
	var group sync.WaitGroup
	var successCount, failureCount atomic.Int64
	startTime := time.Now()
	for index := range writerCount {
		group.Go(func() {
			for time.Since(startTime) < loadDuration {
				ctx, cancel := context.WithTimeout(ctx, 10*time.Second)
				err := database.Put(ctx, fmt.Append(nil, "photo/", index), value)
				if cancel(); err == nil {
					successCount.Add(1)
				} else if failureCount.Add(1) == 1 {
					fmt.Println("first failure:", err)
				}
			}
		})
	}
	time.Sleep(5 * time.Second)
	if !isControl {
		runCommand("partition", "split", "aa", "--endpoints", endpointList)
	}
	group.Wait()
	fmt.Printf("the link carried %d MiB in %v; %d writes of 1 MiB succeeded, and %d failed\n",
		link.byteCount.Load()>>20, time.Since(startTime).Round(time.Second), successCount.Load(), failureCount.Load())
	commitContext, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	err = payment.Commit(commitContext, client.Put([]byte("alice"), []byte("90")))
	if err != nil || failureCount.Load() > 0 {
		exitWithVerdict(1, "BUG: %d writes failed, and the open transaction ended with: %v", failureCount.Load(), err)
	}
	exitWithVerdict(0, "OK: all writes and the open transaction committed")
}
