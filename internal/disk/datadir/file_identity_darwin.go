package datadir

import (
	"os"

	"golang.org/x/sys/unix"
)

// readFileIdentity omits the inode generation, which only root can read.
func readFileIdentity(file *os.File) fileIdentity {
	var status unix.Stat_t
	if unix.Fstat(int(file.Fd()), &status) != nil {
		return fileIdentity{}
	}
	return fileIdentity{BirthTimeNanos: max(status.Btim.Nano(), 0)}
}
