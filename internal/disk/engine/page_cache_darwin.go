package engine

// readPageCache fails, since macOS has no read that never waits.
func readPageCache(uintptr, []byte, int64) (isComplete bool) { return false }

func disableAccessTime(uintptr) {}
