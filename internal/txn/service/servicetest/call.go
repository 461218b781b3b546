package servicetest

import (
	"time"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/base/env"
)

// Call is a service.Call whose client has unlimited memory.
type Call struct {
	Request     *api.Request
	Response    *api.Response
	IsAnswered  bool
	Connection  env.Sender
	ArrivalTime time.Duration
	// IsFromPartition is the inverse of IsFromClient.
	IsFromPartition bool
	// ReservedBytes is the size of the last result that the call has reserved.
	ReservedBytes int
}

func (c *Call) GetRequest() *api.Request      { return c.Request }
func (c *Call) GetArrivalTime() time.Duration { return c.ArrivalTime }
func (c *Call) GetClient() string             { return "" }
func (c *Call) IsFromClient() bool            { return !c.IsFromPartition }
func (c *Call) GetConnection() env.Sender     { return c.Connection }

func (c *Call) ReserveResult(byteCount int, _ func()) bool {
	c.ReservedBytes = byteCount
	return true
}

func (c *Call) WaitForResultMemory(_ int, read func()) { read() }

func (c *Call) Respond(response *api.Response) {
	if !c.IsAnswered {
		c.Response, c.IsAnswered = response, true
	}
}
