package sim

import (
	"encoding/binary"
	"testing"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/router"
)

// A build of format version 2 allocates the stored ID plus one.
func TestRecoveryStoresBlockOfPartitionIDs(t *testing.T) {
	runScript(t, newScriptConfig(), func(s *script) {
		s.wipeDisks(2, 3)
		s.requireLossReported(firstKey)
		s.recoverPartitions()
		routes, err := router.Connect(s.newContext(), s.getClientConfig().Endpoints, nil, "")
		s.requireSuccess("connect", err)
		read := &api.Request_Read{Read: &api.Read{Keys: [][]byte{[]byte("last-partition-id")}}}
		response, err := routes.Call(s.newContext(), &api.Request{PartitionId: api.MetadataPartitionID, RangeGeneration: 1, Body: read}, 0)
		s.requireSuccess("read the last partition ID", err)
		storedID, _ := binary.Uvarint(response.Result.Values[0].Value)
		childID := s.createChild(splitKey)
		s.require(childID == storedID+1, "the stored ID is %d, expected %d", storedID, childID-1)
	})
}
