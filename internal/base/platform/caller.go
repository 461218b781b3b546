package platform

import "context"

type callerKey struct{}

// WithCaller returns a context whose detached transactions name caller to their leaders.
func WithCaller(ctx context.Context, caller string) context.Context {
	return context.WithValue(ctx, callerKey{}, caller)
}

// GetCaller returns the argument of WithCaller, or "".
func GetCaller(ctx context.Context) string {
	caller, _ := ctx.Value(callerKey{}).(string)
	return caller
}

type permissionBoundariesKey struct{}

// WithPermissionBoundaries returns a context whose detached statements have api.TransactionHeader.PermissionBoundaries.
func WithPermissionBoundaries(ctx context.Context, boundaries [][]byte) context.Context {
	return context.WithValue(ctx, permissionBoundariesKey{}, boundaries)
}

// GetPermissionBoundaries returns the argument of WithPermissionBoundaries, or nil.
func GetPermissionBoundaries(ctx context.Context) [][]byte {
	boundaries, _ := ctx.Value(permissionBoundariesKey{}).([][]byte)
	return boundaries
}

type pinOwnerKey struct{}

// WithPinOwnerID returns a context whose snapshots and scans have api.Request.PinOwnerId.
func WithPinOwnerID(ctx context.Context, ownerID uint64) context.Context {
	return context.WithValue(ctx, pinOwnerKey{}, ownerID)
}

// GetPinOwnerID returns the argument of WithPinOwnerID, or 0.
func GetPinOwnerID(ctx context.Context) uint64 {
	ownerID, _ := ctx.Value(pinOwnerKey{}).(uint64)
	return ownerID
}
