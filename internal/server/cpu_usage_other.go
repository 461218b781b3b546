//go:build !linux

package server

import "github.com/handoffdb/handoffdb/internal/base/env"

type cpuSampler struct{}

// GetCPUUsage returns the zero value, since only Linux reports the time in run queues.
func (*cpuSampler) GetCPUUsage() env.CPUUsage { return env.CPUUsage{} }
