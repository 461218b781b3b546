package server

import (
	"testing"

	"github.com/handoffdb/handoffdb/api"
)

func TestReadinessIgnoresOnlyExtraReplicaOfMove(t *testing.T) {
	cases := map[string]struct {
		partition *api.Descriptor
		isReady   bool
	}{
		"voter":                          {&api.Descriptor{Voters: []uint64{1, 2, 3}, Learners: []uint64{4}, Leaving: 3}, false},
		"source":                         {&api.Descriptor{Voters: []uint64{1, 2, 3}, Learners: []uint64{4}, Leaving: 1}, false},
		"demoted voter":                  {&api.Descriptor{Voters: []uint64{2, 3}, Learners: []uint64{1, 4}, Demoted: []uint64{1}, Leaving: 3}, false},
		"demoted voter at version 1":     {&api.Descriptor{Voters: []uint64{2, 3}, Learners: []uint64{1, 4}, Leaving: 3}, false},
		"replacement of a demoted voter": {&api.Descriptor{Voters: []uint64{2, 3}, Learners: []uint64{1, 4}, Demoted: []uint64{4}, Leaving: 4}, false},
		"destination":                    {&api.Descriptor{Voters: []uint64{2, 3, 4}, Learners: []uint64{1}, Leaving: 3}, true},
	}
	for name, expected := range cases {
		err := checkReadiness(&api.NodeStatus{Node: &api.NodeInfo{Id: 1}, Replicas: []*api.ReplicaStatus{
			{Route: &api.Route{Partition: expected.partition}, State: api.ReplicaState_REPLICA_STATE_RECOVERING},
		}})
		if (err == nil) != expected.isReady {
			t.Errorf("readiness of a recovering %s is %v, expected ready=%t", name, err, expected.isReady)
		}
	}
}
