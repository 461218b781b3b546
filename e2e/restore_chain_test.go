package e2e

import "testing"

func TestRestoreRefusesEveryEarlierSourceOfBackup(t *testing.T) {
	first := startCluster(t)
	first.commitRows(rows{"alice": "100"})
	clusters, directory := []*testCluster{first}, first.createBackup()
	for range 2 {
		next := startOtherCluster(t)
		next.runCommand("backup", "restore", directory)
		next.requireRows(rows{"alice": "100"})
		clusters, directory = append(clusters, next), next.createBackup()
	}
	for _, c := range clusters {
		c.requireSuccess(c.store.Delete(c.ctx, []byte("alice")))
		c.requireCommandFailure("has the identity", "backup", "restore", directory)
		c.requireRows(nil)
	}
}
