// Package console serves a read-only web page that shows the whole cluster.
//
// The serving node polls the other nodes only while a page is open, once for all
// viewers, and at a bounded rate. The caller authenticates requests. The handler is
// safe for concurrent use.
package console

import (
	"context"
	"embed"
	"encoding/json"
	"io/fs"
	"net/http"
	"sync"
	"time"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/admin"
)

const (
	minPollInterval = time.Second
	// maxPollsPerSecond and maxReplicasPerSecond stretch the interval in a large cluster:
	// 600 nodes with 30,000 partitions are polled every 6 seconds.
	maxPollsPerSecond    = 100
	maxReplicasPerSecond = 15_000
	// pollsPerSizePoll makes the requests for sizes rarer, since they may read the disk.
	pollsPerSizePoll = 10
	// pollTimeout exceeds what an overview waits for silent nodes.
	pollTimeout = 15 * time.Second
	// maxResponseDelay is how long a response waits for a poll. Silent nodes thus do not
	// delay a page, which can tell a frozen serving node by a short timeout.
	maxResponseDelay = 500 * time.Millisecond
	// idleTimeout is how long the results of the polls are kept without a viewer.
	idleTimeout = 30 * time.Second
)

//go:embed static
var files embed.FS

// Cluster is the part of admin.Admin that the console uses.
type Cluster interface {
	GetOverview(ctx context.Context, query *api.GetNodeStatus) (*admin.Overview, error)
	GetLeaderStatuses(ctx context.Context, routes []*api.Route) (map[uint64]*api.ReplicaStatus, error)
	GetBackupStatus(ctx context.Context) (*admin.BackupStatus, error)
	ListFeeds(ctx context.Context) ([]*api.Feed, error)
}

type console struct {
	clusterID  string
	getCluster func(context.Context) (Cluster, error)

	mutex sync.Mutex
	model model
	// pollErr is the result of the latest poll.
	pollErr error
	// nextPollTime is the earliest start of the next poll, unless isPolling.
	nextPollTime                time.Time
	isPolling, isPollingCatalog bool
	// nextSizePollTime is the earliest start of the next pollSizes.
	nextSizePollTime time.Time
	idleTimer        *time.Timer
}

// Register adds the console's routes to mux.
func Register(mux *http.ServeMux, clusterID string, getCluster func(context.Context) (Cluster, error)) {
	c := &console{clusterID: clusterID, getCluster: getCluster}
	c.idleTimer = time.AfterFunc(idleTimeout, c.discardModel)
	mux.HandleFunc("GET /{$}", func(writer http.ResponseWriter, request *http.Request) { serveFile(writer, request, "index.html") })
	mux.HandleFunc("GET /console/{name}", func(writer http.ResponseWriter, request *http.Request) {
		serveFile(writer, request, request.PathValue("name"))
	})
	mux.HandleFunc("GET /console/state", c.serveState)
}

func serveFile(writer http.ResponseWriter, request *http.Request, name string) {
	if !fs.ValidPath(name) {
		http.NotFound(writer, request)
		return
	}
	writer.Header().Set("Content-Security-Policy", "default-src 'self'; img-src data:; frame-ancestors 'none'")
	http.ServeFileFS(writer, request, files, "static/"+name)
}

func (c *console) serveState(writer http.ResponseWriter, request *http.Request) {
	selection := parseSelection(request.URL.Query())
	if done := c.startPollIfDue(); done != nil {
		select {
		case <-done:
		case <-time.After(maxResponseDelay):
		}
	}
	writer.Header().Set("Content-Type", "application/json")
	writer.Header().Set("Cache-Control", "no-store")
	_ = json.NewEncoder(writer).Encode(c.getState(selection)) // It fails only if the viewer has left.
}

// state is the JSON that the page renders.
type state struct {
	ClusterID           string `json:"cluster_id"`
	RefreshMilliseconds int64  `json:"refresh_ms"`
	// Error says why the latest poll has failed. View is then that of an earlier one.
	Error string `json:"error"`
	// View is nil before the first poll has ended.
	View *view `json:"view"`
}

func (c *console) getState(selection selection) state {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	// A page asks at least once per minPollInterval, to notice that this node has frozen.
	delay := min(max(time.Until(c.nextPollTime), maxResponseDelay/2), minPollInterval)
	result := state{ClusterID: c.clusterID, RefreshMilliseconds: delay.Milliseconds() + 1, View: c.model.getView(selection)}
	if c.pollErr != nil {
		result.Error = c.pollErr.Error()
	}
	return result
}

// startPollIfDue returns a channel that is closed after the poll, or nil if it starts none.
func (c *console) startPollIfDue() <-chan struct{} {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.idleTimer.Reset(idleTimeout)
	startTime := time.Now()
	if c.isPolling || startTime.Before(c.nextPollTime) {
		return nil
	}
	c.isPolling = true
	done, query := make(chan struct{}), &api.GetNodeStatus{ActivityAfter: c.model.timeline.getCursor(startTime), DiagnosticsLimit: contendedKeyLimit}
	go func() {
		defer close(done)
		overview, err := c.fetchOverview(query)
		c.mutex.Lock()
		defer c.mutex.Unlock()
		interval := getPollInterval(overview)
		if c.isPolling, c.pollErr, c.nextPollTime = false, err, startTime.Add(interval); err != nil {
			return
		}
		c.model.applyOverview(startTime, overview)
		if !c.isPollingCatalog {
			c.isPollingCatalog = true
			go c.pollCatalog(overview)
		}
		if now := time.Now(); !now.Before(c.nextSizePollTime) {
			c.nextSizePollTime = now.Add(pollsPerSizePoll * interval)
			go c.pollSizes(overview, c.nextSizePollTime)
		}
	}()
	return done
}

func (c *console) fetchOverview(query *api.GetNodeStatus) (*admin.Overview, error) {
	ctx, cancel := context.WithTimeout(context.Background(), pollTimeout)
	defer cancel()
	cluster, err := c.getCluster(ctx)
	if err != nil {
		return nil, err
	}
	return cluster.GetOverview(ctx, query)
}

// pollSizes runs concurrently with the polls, so a slow disk delays no state. The sizes
// are unknown after a failure, whose cause the polls report.
func (c *console) pollSizes(overview *admin.Overview, deadline time.Time) {
	ctx, cancel := context.WithDeadline(context.Background(), deadline)
	defer cancel()
	var leaders map[uint64]*api.ReplicaStatus
	if cluster, err := c.getCluster(ctx); err == nil {
		leaders, _ = cluster.GetLeaderStatuses(ctx, overview.ListRoutes())
	}
	sizes := newPartitionSizes(leaders)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.model.sizes = sizes
}

func getPollInterval(overview *admin.Overview) time.Duration {
	if overview == nil {
		return minPollInterval
	}
	replicaCount := 0
	for _, partition := range overview.Partitions {
		replicaCount += len(partition.Route.Partition.Voters)
	}
	return max(minPollInterval, time.Duration(len(overview.Nodes))*time.Second/maxPollsPerSecond, time.Duration(replicaCount)*time.Second/maxReplicasPerSecond)
}

// discardModel frees the memory of a console without viewers, and keeps the next viewer
// from seeing an old state.
func (c *console) discardModel() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.model, c.pollErr, c.nextSizePollTime = model{}, nil, time.Time{}
}
