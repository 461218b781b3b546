package e2e

import (
	"errors"
	"testing"

	"github.com/handoffdb/handoffdb/client"
)

func TestSnapshotIsStableAcrossSwitchSplitAndFailover(t *testing.T) {
	c := startCluster(t)
	original := rows{"alice": "1", "carol": "1", "zoe": "1"}
	c.commitRows(original)
	snapshot, err := c.store.OpenSnapshot(c.ctx, nil, nil)
	c.requireSuccess(err)
	for _, disturb := range []func(){
		func() { c.switchLeaders(2) },
		func() {
			_, err := c.admin.SplitPartition(c.ctx, []byte("b"))
			c.requireSuccess(err)
		},
		func() { c.requireSuccess(c.Kill(2)) },
	} {
		disturb()
		c.requireSuccess(c.store.Apply(c.ctx, client.Add([]byte("alice"), 1), client.Add([]byte("bob"), 1), client.Delete([]byte("carol"))))
		actual, err := collectRows(snapshot.Scan(c.ctx, nil, nil))
		c.requireSuccess(err)
		c.requireEqualRows(actual, original)
	}
	snapshot.Close()
	if _, _, err := snapshot.Get(c.ctx, []byte("alice")); !errors.Is(err, client.ErrSnapshotExpired) {
		t.Errorf("Get after Close returned %v, expected %v", err, client.ErrSnapshotExpired)
	}
	c.requireRows(rows{"alice": "4", "bob": "3", "zoe": "1"})
}
