package bulk

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/admin/bulk/rowfile"
	"github.com/handoffdb/handoffdb/internal/harness/sim"
)

func TestLateCommitOfInterruptedImportOverwritesNoLaterRow(t *testing.T) {
	sim.RunScript(t, sim.NewScriptConfig(), func(s *sim.Script) {
		host := s.AddHost()
		// The link stalls at the commit, and stays so until the resumed import has ended.
		isStalled := false
		stall := s.Network.AddFilter(true, func(p *sim.Packet) bool {
			request, _ := p.Message.(*api.Request)
			isStalled = isStalled || p.From == host.ID && request.GetCommit() != nil
			return isStalled && p.From == host.ID
		})
		interrupted := host.StartTask(func() error {
			loader := &Loader{Database: host.ConnectClient(s.GetClientConfig()), Router: host.ConnectAdmin().GetRouter(), Overwrites: true}
			return loader.writeBatch(host.NewTimeoutContext(300*time.Millisecond), []rowfile.Row{{Key: sim.FirstKey, Value: []byte("first")}})
		})
		s.Require(s.WaitForTask("the first import", interrupted) != nil && isStalled, "the first import was not interrupted in its commit")
		host.Cancel()

		resumed := &Loader{Database: s.Store, Router: s.Admin.GetRouter(), Overwrites: true}
		for _, value := range []string{"first", "last"} {
			s.RequireSuccess("resume the import", resumed.writeBatch(s.NewContext(), []rowfile.Row{{Key: sim.FirstKey, Value: []byte(value)}}))
		}
		s.Network.RemoveFilter(stall)
		s.SleepFor(time.Second)
		s.RequireValue(s.Store, sim.FirstKey, "last")
	})
}

func TestOverwritingBatchesDoNotSpill(t *testing.T) {
	sim.RunScriptSeeds(t, sim.NewScriptConfig(), 1, func(s *sim.Script) {
		loader := &Loader{Database: s.Store, Router: s.Admin.GetRouter(), Overwrites: true}
		for _, size := range []struct{ keyBytes, valueBytes int }{{10, 800}, {api.MaxKeyBytes, 1}, {400, 1}} {
			var rows []rowfile.Row
			for index := range maxBatchRows {
				rows = append(rows, rowfile.Row{Key: fmt.Appendf(nil, "%0*d", size.keyBytes, index), Value: bytes.Repeat([]byte("v"), size.valueBytes)})
			}
			batches, err := loader.planBatches(s.NewContext(), rows)
			s.RequireSuccess("plan the batches", err)
			s.RequireSuccess("write a batch", loader.writeBatch(s.NewContext(), batches[0].rows))
			s.RequireValue(s.Store, rows[0].Key, string(rows[0].Value))
			s.Require(s.SumNodeMetric("spills") == 0, "rows of size %v have spilled", size)
		}
	})
}
