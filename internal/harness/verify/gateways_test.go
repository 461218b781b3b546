package verify

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	gatewayapi "github.com/handoffdb/handoffdb/api/gateway"
	"github.com/handoffdb/handoffdb/internal/harness/localcluster"
	"github.com/handoffdb/handoffdb/internal/harness/testbinary"
)

func TestGatewayPoolGetsNoTokenFromAnotherCluster(t *testing.T) {
	cluster, err := localcluster.Start(t.Context(), localcluster.Options{Directory: t.TempDir(), Binary: testbinary.GetPath(t), NodeCount: 1})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, cluster.Stop()) })
	pool := &gatewayPool{identity: "0123456789abcdef0123456789abcdef"}
	require.NoError(t, pool.connectNodes(cluster.Nodes))
	defer pool.close()
	require.NoError(t, waitUntil(t.Context(), func() error {
		_, err := pool.selectGateway().Begin(t.Context(), &gatewayapi.BeginRequest{Key: []byte("a")})
		require.Error(t, err)
		if strings.Contains(err.Error(), "belongs to another cluster") {
			return nil
		}
		return err
	}))
}
