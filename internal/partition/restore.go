package partition

import "github.com/handoffdb/handoffdb/internal/protocol/format"

func (l *leader) handleRestore(c *call) {
	if !l.worker.directory.IsActive(format.ClusterIdentity) {
		refuseCall(c, "a restore needs the cluster identity, which a cluster with data of format version 1 gets once all its members are up")
		return
	}
	l.manager.Handle(c)
}
