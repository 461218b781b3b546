package bootstrap

import (
	"context"
	"io"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/handoffdb/handoffdb/api"
)

func TestInitializeWaitsForFounderThatStartsSlowly(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		state := &api.BootstrapState{NodeId: 1, Founders: []*api.NodeInfo{{Id: 1}}}
		var servingTime time.Time
		call := func(_ context.Context, _ string, request *api.Bootstrap) (*api.BootstrapState, error) {
			if time.Now().Before(servingTime) {
				return nil, io.EOF
			}
			if request.Founding != nil && state.Record == nil {
				state.Record, servingTime = request.Founding, time.Now().Add(30*time.Second)
			}
			return state, nil
		}
		_, err := Initialize(t.Context(), InitOptions{Endpoints: []string{"founder"}, Call: call, ResponseTimeout: 5 * time.Second})
		require.NoError(t, err)
	})
}
