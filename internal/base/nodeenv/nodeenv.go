// Package nodeenv bundles the interfaces of package env with the storage engine.
// It is separate from env so that clients do not link the engine.
package nodeenv

import (
	"log/slog"

	"github.com/handoffdb/handoffdb/internal/base/env"
	"github.com/handoffdb/handoffdb/internal/disk/engine"
	"github.com/handoffdb/handoffdb/internal/transport/inputlag"
)

// Environment is the outside world of one run of one node.
type Environment struct {
	Runtime env.Runtime
	Network env.Network
	Log     env.Log
	Files   env.Files
	Engine  engine.Engine
	Logger  *slog.Logger
	// InputLag covers the readers of all clients. It is nil if they never pause.
	InputLag *inputlag.Meter
}
