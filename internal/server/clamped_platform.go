package server

import "github.com/handoffdb/handoffdb/internal/base/platform"

// clampedPlatform gives the clients and tasks inside a node its clamped clock as their wall time.
type clampedPlatform struct {
	platform.Platform
	server *Server
}

func (p clampedPlatform) GetWallTime() int64 {
	if !p.server.isReady.Load() {
		return p.Platform.GetWallTime()
	}
	return p.server.node.GetClampedTime()
}
