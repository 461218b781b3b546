package server

import "github.com/handoffdb/handoffdb/api"

// acceptRenewal returns the refusal of renewal, or nil. One session per connection bounds the
// node's leases by its connections.
func (c *clientSession) acceptRenewal(renewal *api.RenewLease) *api.Response {
	if c.renewedSessionID != 0 && c.renewedSessionID != renewal.SessionId {
		return api.NewErrorResponse(api.ErrorCode_ERROR_CODE_INVALID, "session_id differs from that of the connection's first renewal")
	}
	if c.renewedSessionID = renewal.SessionId; renewal.UsesDedicatedConnection {
		// A long turn of a loop must not delay the next one.
		c.RemoveReadScheduler()
	}
	return nil
}
