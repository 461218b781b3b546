package console

import (
	"cmp"
	"context"
	"slices"
	"strings"
	"time"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/admin"
	"github.com/handoffdb/handoffdb/internal/protocol/format"
)

// catalogTimeout is short, so that a page soon says that the metadata partition does not answer.
const catalogTimeout = 3 * time.Second

// catalog is what the metadata partition knows of backups and feeds. Its zero value is unknown.
type catalog struct {
	backups *admin.BackupStatus
	feeds   []*api.Feed
	// err is that of the latest poll. backups is then from the last successful one, which began at pollTime.
	err      error
	pollTime time.Time
}

// backupView holds ages by the clamped clock of the serving node.
type backupView struct {
	// AgeSeconds is nil if the cluster knows of no backup.
	AgeSeconds *float64 `json:"age_s"`
	// ArchiveLagSeconds is nil unless an archive is running and can be restored.
	ArchiveLagSeconds *float64 `json:"archive_lag_s"`
	IsArchiving       bool     `json:"archiving"`
	ArchiveError      string   `json:"archive_error"`
}

type feedView struct {
	Name string `json:"name"`
	// LagMilliseconds is that of the slowest reader during the last 5 to 10 seconds, or nil without a read.
	LagMilliseconds *float64 `json:"lag_ms"`
}

// pollCatalog runs concurrently with the polls, which need no leader.
func (c *console) pollCatalog(overview *admin.Overview) {
	ctx, cancel := context.WithTimeout(context.Background(), catalogTimeout)
	defer cancel()
	result := catalog{pollTime: time.Now()}
	cluster, err := c.getCluster(ctx)
	if err == nil {
		result.backups, err = cluster.GetBackupStatus(ctx)
	}
	if err == nil && slices.ContainsFunc(overview.Nodes, func(node admin.NodeSummary) bool {
		return format.IsActive(format.ChangeFeeds, node.Status.GetFormatVersion())
	}) {
		result.feeds, err = cluster.ListFeeds(ctx)
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if err != nil {
		result = catalog{backups: c.model.catalog.backups, pollTime: c.model.catalog.pollTime, err: err}
	}
	c.model.catalog, c.isPollingCatalog = result, false
}

// getBackupView returns nil while the backups are unknown.
func (c catalog) getBackupView() *backupView {
	if c.backups == nil {
		return nil
	}
	if c.err != nil {
		return c.getOutdatedBackupView()
	}
	result := &backupView{IsArchiving: c.backups.Record.IsRunning}
	if c.backups.LastBackupTimestamp != 0 {
		result.AgeSeconds = new(c.backups.GetBackupAge().Seconds())
	}
	if result.IsArchiving {
		if result.ArchiveError = c.backups.GetError(); c.backups.GetLastBase() != nil {
			result.ArchiveLagSeconds = new(c.backups.GetLag().Seconds())
		}
	}
	return result
}

// getOutdatedBackupView has only the age, as an upper bound, since a later backup may be unknown.
func (c catalog) getOutdatedBackupView() *backupView {
	if c.backups.LastBackupTimestamp == 0 {
		return nil
	}
	return &backupView{AgeSeconds: new((c.backups.GetBackupAge() + time.Since(c.pollTime)).Seconds())}
}

// listFeedViews omits the feeds of the archive, whose lag is in its backupView.
func (c catalog) listFeedViews(lags []*api.FeedLag) []feedView {
	maxLags := map[uint64]float64{}
	for _, lag := range lags {
		maxLags[lag.FeedId] = max(maxLags[lag.FeedId], float64(lag.LagUs)/1000)
	}
	views := []feedView{}
	for _, feed := range c.feeds {
		if strings.HasPrefix(feed.Name, api.ArchiveFeedPrefix) {
			continue
		}
		view := feedView{Name: feed.Name}
		if lag, hasReader := maxLags[feed.Id]; hasReader {
			view.LagMilliseconds = &lag
		}
		views = append(views, view)
	}
	slices.SortFunc(views, func(a, b feedView) int { return cmp.Compare(a.Name, b.Name) })
	return views
}
