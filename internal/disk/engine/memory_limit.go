package engine

import (
	"io/fs"
	"math"
	"path"
	"strconv"
	"strings"
)

// readThrottlingLimit returns the lowest memory.high of the process's control group and its
// ancestors, or math.MaxUint64. root is the root of the file system.
func readThrottlingLimit(root fs.FS) uint64 {
	const mountPoint = "sys/fs/cgroup"
	limitBytes := uint64(math.MaxUint64)
	// A file that is absent sets no limit, like the value "max".
	groups, _ := fs.ReadFile(root, "proc/self/cgroup")
	_, group, _ := strings.Cut("\n"+string(groups), "\n0::")
	group, _, _ = strings.Cut(group, "\n")
	for directory := path.Join(mountPoint, group); strings.HasPrefix(directory, mountPoint); directory = path.Dir(directory) {
		text, _ := fs.ReadFile(root, path.Join(directory, "memory.high"))
		if byteCount, err := strconv.ParseUint(strings.TrimSpace(string(text)), 10, 64); err == nil {
			limitBytes = min(limitBytes, byteCount)
		}
	}
	return limitBytes
}
