package partition

// IsFromClient implements txn.Call.
func (c *call) IsFromClient() bool { return c.client != nil }
