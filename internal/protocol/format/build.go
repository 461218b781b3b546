package format

import (
	"runtime/debug"
	"sync"
)

// GetBuildVersion returns the version of the running executable.
var GetBuildVersion = sync.OnceValue(func() string {
	if info, isKnown := debug.ReadBuildInfo(); isKnown && info.Main.Version != "" {
		return info.Main.Version
	}
	return "(devel)"
})
