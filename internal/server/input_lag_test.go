package server

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/handoffdb/handoffdb/internal/base/env"
	"github.com/handoffdb/handoffdb/internal/transport/connlimit"
	"github.com/handoffdb/handoffdb/internal/util/quota"
)

var _ env.PausingSender = &releasingSender{}

func TestWaitForRequestMemoryIsInputLagButWaitForResponseMemoryIsNot(t *testing.T) {
	const byteCount, waitDuration = 1 << 20, 3 * time.Second
	for isResponse, expected := range map[bool]time.Duration{false: waitDuration, true: 0} {
		synctest.Test(t, func(t *testing.T) {
			account := quota.NewPool(byteCount, byteCount).NewAccount()
			c := &clientSession{server: &Server{inputLag: newInputLagMeter()}, limited: &connlimit.Conn{Context: t.Context()}, inputLag: newInputLagMeter()}
			if isResponse {
				c.Account = account
			}
			require.NoError(t, c.waitForMemory(account, byteCount))
			time.AfterFunc(waitDuration, func() { account.Release(byteCount) })
			require.NoError(t, c.waitForMemory(account, byteCount))
			require.Equal(t, expected, c.GetInputLag().GetDuration(0))
			require.Equal(t, expected, c.server.inputLag.GetDuration(0))
		})
	}
}
