// A snapshot with renewal is open when three of seven nodes fail. It then reads a partition that has kept its majority.
package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"strings"
	"time"

	"github.com/handoffdb/handoffdb/client"
)

func main() {
	const partitionCount, snapshotTimeout = 2500, 15 * time.Second
	var splitKeys []string
	for index := 1; index < partitionCount; index++ {
		splitKeys = append(splitKeys, fmt.Sprintf("k%05d", index))
	}
	nodes := allocateNodes(7)
	endpoint := nodes[0].advertisedAddress
	startCluster(nodes, "--balance-after", "1h", "--split-keys", strings.Join(splitKeys, ","))
	time.Sleep(5 * time.Second)
	output, err := exec.Command(binaryPath, "partition", "list", "--output", "json", "--endpoints", endpoint).Output()
	checkSetup(err, "list partitions")
	var listing struct{ Partitions []struct{ Replicas []int } }
	checkSetup(json.Unmarshal(output, &listing), "parse the partitions")
	survivorCount := 4
	if os.Getenv("CONTROL") == "1" {
		survivorCount = 6
	}
	healthyIndex, unavailableCount := 0, 0
	for index, partition := range listing.Partitions {
		switch failedCount := len(slices.DeleteFunc(partition.Replicas, func(id int) bool { return id <= survivorCount })); {
		case failedCount == 0:
			healthyIndex = index
		case failedCount > 1:
			unavailableCount++
		}
	}
	ctx := newContext(2 * time.Minute)
	database, err := client.Connect(ctx, client.Config{Endpoints: []string{endpoint}})
	checkSetup(err, "connect")
	snapshot, err := database.OpenSnapshot(ctx, nil, nil, client.WithTimeout(snapshotTimeout), client.WithRenewal())
	checkSetup(err, "open a snapshot")
	key := fmt.Appendf(nil, "k%05d", healthyIndex)
	checkSetup(database.Apply(ctx, client.Put(key, []byte("1"))), "put")
	for _, n := range nodes[survivorCount:] {
		checkSetup(n.process.Kill(), "kill a node")
	}
	for startTime := time.Now(); time.Since(startTime) < 3*snapshotTimeout; time.Sleep(500 * time.Millisecond) {
		_, _, err := snapshot.Get(ctx, key)
		if errors.Is(err, client.ErrSnapshotExpired) {
			fmt.Printf("BUG: the snapshot expired on a healthy partition %.0f s after %d others became unavailable\n", time.Since(startTime).Seconds(), unavailableCount)
			os.Exit(1)
		}
		checkSetup(err, "read the snapshot")
	}
	fmt.Printf("OK: %d partitions were unavailable\n", unavailableCount)
}
