package directory

import (
	"fmt"
	"math"
	"testing"

	"github.com/handoffdb/handoffdb/api"
)

func TestListOfRoutesWithLongKeysIsComplete(t *testing.T) {
	const partitionCount = 2100
	d := New()
	for index := range uint64(partitionCount) {
		start, end := fmt.Appendf(nil, "%0*d", api.MaxKeyBytes, index), fmt.Appendf(nil, "%0*d", api.MaxKeyBytes, index+1)
		d.AddPartition(&api.Descriptor{Id: index + 1, Generation: 1, Start: start, End: end})
	}
	if routeCount := len(d.ListRoutes(nil, nil, math.MaxInt)); routeCount != partitionCount {
		t.Errorf("ListRoutes returned %d routes, expected %d", routeCount, partitionCount)
	}
}
