package client

// HasConfirmedCache reports whether a path is resolved from the cache without a request.
func (c *Client) HasConfirmedCache() bool { return c.isConfirmed() }
