package recovery

import (
	"encoding/binary"
	"testing"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/harness/sim"
	"github.com/handoffdb/handoffdb/internal/router"
)

// A build of format version 2 allocates the stored ID plus one.
func TestRecoveryStoresBlockOfPartitionIDs(t *testing.T) {
	t.Parallel()
	sim.RunScript(t, sim.NewScriptConfig(), func(s *sim.Script) {
		s.WipeDisks(2, 3)
		s.RequireLossReported(sim.FirstKey)
		s.RecoverPartitions()
		routes, err := router.Connect(s.NewContext(), s.GetClientConfig().Endpoints, nil, "")
		s.RequireSuccess("connect", err)
		read := &api.Request_Read{Read: &api.Read{Keys: [][]byte{[]byte("last-partition-id")}}}
		response, err := routes.Call(s.NewContext(), &api.Request{PartitionId: api.MetadataPartitionID, RangeGeneration: 1, Body: read}, 0)
		s.RequireSuccess("read the last partition ID", err)
		storedID, _ := binary.Uvarint(response.Result.Values[0].Value)
		childID := s.CreateChild(sim.SplitKey)
		s.Require(childID == storedID+1, "the stored ID is %d, expected %d", storedID, childID-1)
	})
}
