package e2e

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/admin"
	"github.com/handoffdb/handoffdb/internal/admin/backup/archive"
	"github.com/handoffdb/handoffdb/internal/feedclient"
)

func TestArchiveReportsThatClusterHasNoFreeFeed(t *testing.T) {
	c, destination := startCluster(t), t.TempDir()
	for index := range uint64(api.MaxFeedCount) {
		feed := &api.Feed{Id: index + 1, Name: fmt.Sprint("feed", index), Retention: int64(time.Hour), MaxPartitionBytes: 1 << 20}
		_, err := feedclient.CreateFeed(c.ctx, c.admin.GetRouter(), feed)
		c.requireSuccess(err)
	}
	c.requireCommandFailure("limit of 64", "backup", "archive", "start", destination)
	c.requireCommandFailure("cluster has no archive", "backup", "archive", "status", destination)

	// A released command, or one that loses a race for the last feed, starts the archive anyway.
	location, record := &api.ArchiveLocation{Destination: destination}, &api.ArchiveRecord{}
	c.requireSuccess(archive.Initialize(c.ctx, location, c.admin.GetClusterIdentity(), false))
	c.requireSuccess(c.admin.UpdateMessage(c.ctx, admin.ArchiveKey, record, func() error {
		record.Location, record.IsRunning, record.FeedName = location, true, api.ArchiveFeedPrefix+"test"
		return nil
	}))
	c.waitUntil("the status names the limit", func() bool { return strings.Contains(c.runArchiveCommand("status", destination).Error, "limit of 64") })
	c.runCommand("feed", "delete", "feed0")
	c.waitUntil("the archive runs without an error", func() bool {
		status := c.runArchiveCommand("status", destination)
		return status.State == "running" && status.Error == ""
	})
}
