package e2e

import "testing"

func TestRestoreRefusesClusterWithIdentityOfBackup(t *testing.T) {
	c := startCluster(t)
	c.commitRows(rows{"alice": "100"})
	directory := c.createBackup()
	c.requireSuccess(c.store.Delete(c.ctx, []byte("alice")))
	c.requireCommandFailure("has the identity", "backup", "restore", directory)
	c.requireRestoreState("none")
	c.requireRows(nil)
}
