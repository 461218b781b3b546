package transport

import (
	"context"

	"github.com/handoffdb/handoffdb/api"
)

// Exchange sends request on a client connection without other requests in flight, and
// returns its response. It closes the connection if ctx ends first.
func (c *Conn) Exchange(ctx context.Context, request *api.Request) (*api.Response, error) {
	defer context.AfterFunc(ctx, func() { c.abort(ctx.Err()) })()
	request.Id = 1
	c.Send(request)
	c.Flush()
	response := &api.Response{}
	if err := c.Receive(response); err != nil {
		return nil, err
	}
	return response, nil
}
