// The driver stores rows whose keys share a long prefix, sends one commit that tests some of
// them, and checks that it ends within commitTimeout. With CONTROL=1 the keys differ at the start.
package main

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"time"

	"github.com/handoffdb/handoffdb/client"
)

const (
	// conditionBytes keeps the commit within the limit of about 4 MiB.
	conditionBytes, operationOverheadBytes = 3_600_000, 40
	commitTimeout                          = 5 * time.Second
	// shufflePrime scatters consecutive writes over the keys.
	shufflePrime = 7919
)

var (
	paddingBytes = flag.Int("padding-bytes", 4000, "length of the part that all keys share")
	valueBytes   = flag.Int("value-bytes", 4500, "size of a value")
	randomBytes  = flag.Int("random-bytes", 100, "incompressible part of a value")
	rowCount     = flag.Int("rows", 50_000, "rows to store")

	clusterDirectory = filepath.Join(os.Getenv("WORK_DIRECTORY"), "cluster")
	isControl        = os.Getenv("CONTROL") == "1"
)

func requireSetup(err error) {
	if err != nil {
		fmt.Printf("set-up failed: %.300v\n", err)
		os.Exit(2)
	}
}

func runCommand(arguments ...string) []byte {
	command := exec.Command(os.Getenv("HANDOFFDB_BINARY"), arguments...)
	command.Stderr = os.Stderr
	output, err := command.Output()
	requireSetup(err)
	return output
}

// makeKey returns keys of the same length in the control, where they differ at the start.
func makeKey(index int) []byte {
	padding := strings.Repeat("k", *paddingBytes)
	if isControl {
		return fmt.Appendf(nil, "z%08d%s", 2*index, padding)
	}
	return fmt.Appendf(nil, "z%s%08d", padding, 2*index)
}

func writeRows(ctx context.Context, database *client.Client) {
	const writerCount, batchRowCount = 4, 25
	var writers sync.WaitGroup
	for writer := range writerCount {
		writers.Go(func() {
			for first := writer * batchRowCount; first < *rowCount; first += writerCount * batchRowCount {
				var operations []client.Operation
				for index := first; index < first+batchRowCount; index++ {
					value := make([]byte, *valueBytes)
					rand.Read(value[:min(*randomBytes, len(value))])
					operations = append(operations, client.Put(makeKey(index*shufflePrime%*rowCount), value))
				}
				requireSetup(database.Apply(ctx, operations...))
			}
		})
	}
	writers.Wait()
}

func main() {
	flag.Parse()
	ctx := context.Background()
	runCommand("cluster", "start", "--dir", clusterDirectory, "--split-keys", "m", "--detach", "--", "--cache-size", "4GiB", "--balance-after", "1h")
	var cluster struct{ Nodes []struct{ Address string } }
	content, err := os.ReadFile(filepath.Join(clusterDirectory, "cluster.json"))
	requireSetup(err)
	requireSetup(json.Unmarshal(content, &cluster))
	database, err := client.Connect(ctx, client.Config{Endpoints: []string{cluster.Nodes[0].Address}})
	requireSetup(err)
	writeRows(ctx, database)
	time.Sleep(8 * time.Second) // Flushes and compactions end.

	operations := []client.Operation{client.Put([]byte("z"), []byte("1"))}
	conditionCount := conditionBytes / (len(makeKey(0)) + operationOverheadBytes)
	for index := range conditionCount {
		operations = append(operations, client.RequirePresent(makeKey(index*shufflePrime%*rowCount)))
	}
	commitContext, cancel := context.WithTimeout(ctx, commitTimeout)
	defer cancel()
	startTime := time.Now()
	if err := database.Apply(commitContext, operations...); err != nil {
		fmt.Printf("BUG: the commit with %d conditions ended after %.1f s: %.200v\n", conditionCount, time.Since(startTime).Seconds(), err)
		os.Exit(1)
	}
	fmt.Printf("OK: the commit took %.1f s\n", time.Since(startTime).Seconds())
}
