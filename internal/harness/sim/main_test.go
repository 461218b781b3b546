package sim

import (
	"runtime/debug"
	"testing"
)

// TestMain collects garbage less often, which keeps the package within the default timeout on two cores.
func TestMain(m *testing.M) {
	debug.SetGCPercent(500)
	m.Run()
}
