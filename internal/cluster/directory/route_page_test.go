package directory

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/handoffdb/handoffdb/api"
)

func TestPageOfRoutesWithLongKeysFitsInAResponse(t *testing.T) {
	d := New()
	makeKey := func(index uint64) []byte { return fmt.Appendf(nil, "%0*d", api.MaxKeyBytes, index) }
	for index := range uint64(api.MaxRoutesPerResponse) {
		d.AddPartition(&api.Descriptor{Id: index + 1, Generation: 1, Start: makeKey(index), End: makeKey(index + 1), Voters: []uint64{1, 2, 3}})
	}
	routes := d.ListRoutePage(nil, nil)
	require.Greater(t, len(routes), 1000)
	require.Less(t, (&api.Response{Routes: &api.Routes{Routes: routes}}).SizeVT(), api.MaxResponseBytes)
}
