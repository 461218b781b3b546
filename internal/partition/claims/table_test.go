package claims

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/handoffdb/handoffdb/api"
)

func TestChildClaimsItsRangeOnlyAfterParentReleasesIt(t *testing.T) {
	table := NewTable(func(*api.Descriptor) {})
	parent, child := &api.Descriptor{Id: 1}, &api.Descriptor{Id: 2, Start: []byte("m")}
	require.True(t, table.ClaimRange(parent))
	require.True(t, table.AddEmptyReplica(child))
	require.False(t, table.ClaimRange(child))
	require.Same(t, parent, table.FindAncestor(child))

	narrowed := &api.Descriptor{Id: 1, End: child.Start}
	table.UpdateClaims(narrowed)
	require.Nil(t, table.FindAncestor(child))
	require.True(t, table.ClaimRange(child))
	require.Equal(t, []*api.Descriptor{narrowed, child}, table.ListClaims())
}
