package partition

// restoreFormatVersion is the first format version with the log entries of a restore.
const restoreFormatVersion = 2

func (l *leader) handleRestore(c *call) {
	if active := l.worker.directory.GetFormatVersion(); active < restoreFormatVersion {
		refuseCall(c, "a restore needs format version %d, but the cluster's active version is %d: finish the upgrade of all nodes first",
			restoreFormatVersion, max(active, 1))
		return
	}
	l.manager.Handle(c)
}
