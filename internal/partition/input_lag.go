package partition

import (
	"github.com/handoffdb/handoffdb/internal/base/env"
	"github.com/handoffdb/handoffdb/internal/transport/inputlag"
)

// GetInputLag implements txn.Call.
func (c *call) GetInputLag() *inputlag.Meter {
	if client, canPause := c.client.(env.PausingSender); canPause {
		return client.GetInputLag()
	}
	return nil
}
