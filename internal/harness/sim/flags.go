package sim

import (
	"flag"
	"io"
	"os"
	"runtime"
	"runtime/debug"
)

// DefaultSeedCount is the size of the fixed subset, which reaches every rare path.
const DefaultSeedCount = 300

var (
	FirstSeed       = flag.Uint64("sim.first-seed", 1, "first seed of each scenario")
	SeedCount       = flag.Uint64("sim.seed-count", getDefaultSeedCount(), "number of seeds of each random scenario")
	MaxFailureCount = flag.Int("sim.max-failures", 10, "number of failed seeds that ends a scenario")
	IsTracing       = flag.Bool("sim.trace", false, "print the trace of each run, one run at a time")
)

// getDefaultSeedCount keeps the package within the timeout of go test on fewer than six cores.
func getDefaultSeedCount() uint64 {
	return min(DefaultSeedCount, DefaultSeedCount/5*uint64(max(runtime.GOMAXPROCS(0)-1, 1)))
}

func GetTraceWriter() io.Writer {
	if *IsTracing {
		return os.Stdout
	}
	return nil
}

// A run allocates much and retains little, so collecting garbage less often is faster.
func init() { debug.SetGCPercent(500) }
