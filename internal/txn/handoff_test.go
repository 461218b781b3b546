package txn

import (
	"fmt"
	"runtime"
	"testing"
	"time"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/protocol/logpb"
)

// BenchmarkHandoffOfStorm reports what one transaction with the writes of bench storm costs.
func BenchmarkHandoffOfStorm(b *testing.B) {
	const partitionCount, contextsPerPartition = 50, 1200
	var leaders []*fixture
	for range partitionCount {
		leader := newFixture(b)
		leader.resources.Settings.SpillBytes, leader.resources.Settings.BulkBytes = 256<<10, 256<<10
		leaders = append(leaders, leader)
	}
	for index := range partitionCount * contextsPerPartition {
		var writes []*api.Mutation
		for keyIndex, valueBytes := range []int{100, 100, 800} {
			writes = append(writes, newPut(fmt.Sprintf("%038d/%d", index, keyIndex), string(make([]byte, valueBytes))))
		}
		leader := leaders[index%partitionCount]
		header := leader.begin().header
		header.Sequence = 1
		if call := leader.send(&api.Request{Body: &api.Request_Statement{Statement: &api.Statement{Header: header, Mutations: writes}}}); call.Response.GetEpoch() == 0 {
			b.Fatalf("the statement returned %v", call.Response)
		}
	}
	var exportTime, importTime, collectionTime time.Duration
	var buffer []byte
	for b.Loop() {
		for _, leader := range leaders {
			standby := NewManager(&leader.resources, leader.Partition)
			for isComplete := false; !isComplete; {
				var chunk *logpb.HandoffChunk
				startTime := time.Now()
				chunk, isComplete = leader.manager.ExportChunk(buffer[:0])
				exportTime, buffer = exportTime+time.Since(startTime), chunk.Contexts
				received := append([]byte(nil), buffer...)
				startTime = time.Now()
				standby.ImportChunk(received)
				importTime += time.Since(startTime)
			}
			leader.manager.CancelExport()
			standby.Close()
		}
		runtime.GC()
		startTime := time.Now()
		runtime.GC()
		collectionTime += time.Since(startTime)
	}
	for unit, total := range map[string]time.Duration{"export-ns/context": exportTime, "import-ns/context": importTime, "gc-ns/context": collectionTime} {
		b.ReportMetric(float64(total)/float64(b.N*partitionCount*contextsPerPartition), unit)
	}
}
