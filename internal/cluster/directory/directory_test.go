package directory

import (
	"testing"

	"pgregory.net/rapid"

	"github.com/handoffdb/handoffdb/api"
)

func newDescriptor(id, generation uint64) *api.Descriptor {
	return &api.Descriptor{Id: id, Start: []byte{byte(id)}, End: []byte{byte(id + 1)}, Generation: generation, Voters: []uint64{generation, 9}}
}

func TestPagedExchangeMakesDirectoriesEqual(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		directories := []*Directory{New(), New()}
		for range rapid.IntRange(0, 40).Draw(t, "change count") {
			target := rapid.SampledFrom(directories).Draw(t, "target")
			id, generation := rapid.Uint64Range(1, 5).Draw(t, "ID"), rapid.Uint64Range(1, 5).Draw(t, "generation")
			if rapid.Bool().Draw(t, "is node") {
				target.AddNode(&api.NodeInfo{Id: id, Generation: generation})
			} else {
				target.AddPartition(newDescriptor(id, generation))
			}
		}
		for index, source := range directories {
			const pageSize = 3
			for update := source.ListChanges(0, pageSize); update.LastVersion > update.FirstVersion; update = source.ListChanges(update.LastVersion, pageSize) {
				for _, node := range update.Nodes {
					directories[1-index].AddNode(node)
				}
				for _, partition := range update.Partitions {
					directories[1-index].AddPartition(partition)
				}
			}
		}
		_, first := directories[0].GetVersion()
		if _, second := directories[1].GetVersion(); first != second {
			t.Fatalf("digests are %x and %x, expected equal ones", first, second)
		}
	})
}

func TestRemovalSupersedesAllEntriesOfNode(t *testing.T) {
	d := New()
	d.AddNode(api.NewRemovedNode(1, 2))
	d.AddNode(&api.NodeInfo{Id: 1, Address: "a:1", Generation: 1 << 62})
	if !d.IsRemoved(1) || d.GetNode(1) != nil || len(d.ListNodes()) > 0 || d.GetFormatVersion() != 2 {
		t.Errorf("entries are %v with format version %d, expected only the removal and version 2", d.ListNodeEntries(), d.GetFormatVersion())
	}
}

func TestLeaderHintLastsWhileLeaderIsVoter(t *testing.T) {
	d := New()
	d.AddPartition(newDescriptor(1, 1))
	d.SetLeader(1, 9, 5)
	d.SetLeader(1, 1, 4)
	d.AddPartition(newDescriptor(1, 2))
	if route := d.ListRoutes(nil, nil, 1)[0]; route.LeaderId != 9 || route.Partition.Generation != 2 {
		t.Errorf("route is %v, expected leader 9 and generation 2", route)
	}
	d.SetLeader(1, 2, 6)
	d.AddPartition(newDescriptor(1, 3))
	if route := d.GetRoute(1); route.LeaderId != 0 || route.Term != 6 {
		t.Errorf("route is %v, expected no leader in term 6", route)
	}
}

func TestCloneIsIndependentAndOmitsMetadataFromRoutes(t *testing.T) {
	original := New()
	original.AddPartition(newDescriptor(1, 1))
	original.AddPartition(&api.Descriptor{Id: api.MetadataPartitionID, Generation: 1})
	clone := original.Clone()
	clone.SetLeader(1, 9, 2)
	clone.AddPartition(newDescriptor(1, 2))
	clone.AddNode(&api.NodeInfo{Id: 1})
	routes := original.ListRoutes(nil, nil, 10)
	if len(routes) != 1 || routes[0].LeaderId != 0 || routes[0].Partition.Generation != 1 || len(original.ListNodes()) > 0 {
		t.Errorf("the original has routes %v and nodes %v, expected the first descriptor only", routes, original.ListNodes())
	}
}
