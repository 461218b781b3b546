package console

import (
	"context"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/admin"
)

// backedUpCluster has a backup. Its metadata partition answers until outageTime.
type backedUpCluster struct {
	*fakeCluster
	outageTime time.Time
}

func (c backedUpCluster) GetBackupStatus(context.Context) (*admin.BackupStatus, error) {
	if !time.Now().Before(c.outageTime) {
		return nil, context.DeadlineExceeded
	}
	return &admin.BackupStatus{Record: &api.ArchiveRecord{}, LastBackupTimestamp: 1}, nil
}

// Expected to fail: a page that is first opened during the outage must show the backup's age, as an earlier one does.
func TestKnownIssuePageOpenedDuringOutageHasNoBackupAge(t *testing.T) {
	fetchViewDuringOutage := func(outageDelay time.Duration) (result *view) {
		c := backedUpCluster{newFakeCluster(3, 1), time.Now().Add(outageDelay)}
		c.mux = http.ServeMux{}
		Register(&c.mux, "test", func(context.Context) (Cluster, error) { return c, nil })
		for range 10 {
			result, _ = c.fetchView(t, "")
			time.Sleep(time.Second)
		}
		require.NotEmpty(t, result.CatalogError)
		return result
	}
	synctest.Test(t, func(t *testing.T) {
		require.NotNil(t, fetchViewDuringOutage(time.Second).Backup.AgeSeconds)
		require.Nil(t, fetchViewDuringOutage(0).Backup)
	})
}
