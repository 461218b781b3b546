package txnclient

import (
	"context"

	"github.com/handoffdb/handoffdb/internal/base/platform"
	"github.com/handoffdb/handoffdb/internal/router"
)

// Cluster is a background task's access to the cluster of one client.
type Cluster struct {
	Platform platform.Platform
	Router   *router.Router
	// Background ends when the client is closed.
	Background context.Context
}
