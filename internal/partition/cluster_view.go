package partition

import (
	"math"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/cluster/directory"
	"github.com/handoffdb/handoffdb/internal/protocol/format"
)

// clusterView implements service.ClusterView.
type clusterView struct{ directory *directory.Directory }

func (v clusterView) ListRoutes(start, end []byte) []*api.Route {
	return v.directory.ListRoutes(start, end, math.MaxInt)
}

func (v clusterView) IsKnownPartition(partitionID uint64) bool {
	return v.directory.GetRoute(partitionID) != nil
}

func (v clusterView) IsActive(feature format.Feature) bool { return v.directory.IsActive(feature) }
