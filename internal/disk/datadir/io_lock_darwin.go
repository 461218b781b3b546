package datadir

import "os"

// acquireIOLock does nothing on macOS, where no write outlasts its process.
func acquireIOLock(*os.File, int16) error { return nil }
