//go:build !linux

package server

import "github.com/handoffdb/handoffdb/internal/base/env"

// GetCPUUsage returns the zero value, since only Linux reports the time in run queues.
func (r *systemRuntime) GetCPUUsage() env.CPUUsage { return env.CPUUsage{} }
