package api

// LargeMessageBytes is the size from which requests and responses count against a
// node's memory quotas. Payments stay below it, so they never wait for one.
const LargeMessageBytes = 16 << 10
