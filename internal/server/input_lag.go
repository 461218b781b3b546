package server

import (
	"time"

	"github.com/handoffdb/handoffdb/internal/transport/inputlag"
	"github.com/handoffdb/handoffdb/internal/util/quota"
)

func newInputLagMeter() *inputlag.Meter {
	startTime := time.Now()
	return inputlag.NewMeter(func() time.Duration { return time.Since(startTime) })
}

// GetInputLag implements env.PausingSender.
func (c *clientSession) GetInputLag() *inputlag.Meter { return c.inputLag }

// beginPause must precede each wait of the reader for the node. A wait for the client to take its
// responses is no lag, since it would retain the locks of a stopped client forever.
func (c *clientSession) beginPause() {
	c.inputLag.BeginPause()
	c.server.inputLag.BeginPause()
}

func (c *clientSession) endPause() {
	c.inputLag.EndPause()
	c.server.inputLag.EndPause()
}

// waitForMemory blocks the reader until account has granted byteCount bytes.
func (c *clientSession) waitForMemory(account *quota.Account, byteCount int) error {
	if account.TryReserve(byteCount) {
		return nil
	}
	if account != c.Account {
		c.beginPause()
		defer c.endPause()
	}
	return account.Wait(c.limited.Context, byteCount)
}
