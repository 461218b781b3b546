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
	"fmt"
	"net/http"
	"strconv"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/handoffdb/handoffdb/api"
)

const (
	minPollInterval = time.Second
	// maxPollsPerSecond stretches the interval in a large cluster: 600 nodes are
	// polled every 6 seconds.
	maxPollsPerSecond = 100
	maxParallelPolls  = 64
	// nodeTimeout is how long a silent node delays the page.
	nodeTimeout = 500 * time.Millisecond
	// maxIdleIntervals is the number of intervals without a viewer after which the
	// timeline starts again.
	maxIdleIntervals = 90
)

//go:embed static
var files embed.FS

// Cluster is the part of admin.Admin that the console uses.
type Cluster interface {
	ListNodes(ctx context.Context) ([]*api.NodeInfo, error)
	GetNodeStatus(ctx context.Context, nodeID uint64) (*api.NodeStatus, error)
}

type console struct {
	clusterID  string
	getCluster func(context.Context) (Cluster, error)

	// mutex is held during a poll, so concurrent viewers share its result.
	mutex    sync.Mutex
	model    model
	interval time.Duration
}

// Register adds the console's routes to mux.
func Register(mux *http.ServeMux, clusterID string, getCluster func(context.Context) (Cluster, error)) {
	c := &console{clusterID: clusterID, getCluster: getCluster}
	mux.HandleFunc("GET /{$}", serveFile("index.html"))
	mux.HandleFunc("GET /console/style.css", serveFile("style.css"))
	mux.HandleFunc("GET /console/app.js", serveFile("app.js"))
	mux.HandleFunc("GET /console/timeline.js", serveFile("timeline.js"))
	mux.HandleFunc("GET /console/state", c.serveState)
}

func serveFile(name string) http.HandlerFunc {
	return func(writer http.ResponseWriter, request *http.Request) {
		writer.Header().Set("Content-Security-Policy", "default-src 'self'; img-src data:; frame-ancestors 'none'")
		http.ServeFileFS(writer, request, files, "static/"+name)
	}
}

// serveState lists the partitions on the node of the query parameter "node", or on any.
func (c *console) serveState(writer http.ResponseWriter, request *http.Request) {
	var nodeID uint64
	if text := request.URL.Query().Get("node"); text != "" {
		var err error
		if nodeID, err = strconv.ParseUint(text, 10, 64); err != nil {
			http.Error(writer, fmt.Sprintf("node is %q, expected a node ID", text), http.StatusBadRequest)
			return
		}
	}
	// A viewer that leaves must not make the nodes look unreachable to the others.
	encoded, err := c.encodeState(context.WithoutCancel(request.Context()), nodeID)
	if err != nil {
		http.Error(writer, err.Error(), http.StatusServiceUnavailable)
		return
	}
	writer.Header().Set("Content-Type", "application/json")
	writer.Header().Set("Cache-Control", "no-store")
	_, _ = writer.Write(encoded) // It fails only if the viewer has left.
}

func (c *console) encodeState(ctx context.Context, nodeID uint64) ([]byte, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if now := time.Now(); now.Sub(c.model.time) >= c.interval {
		polls, err := c.pollNodes(ctx)
		if err != nil {
			return nil, err
		}
		if now.Sub(c.model.time) > maxIdleIntervals*c.interval {
			c.model = model{}
		}
		c.model.applyPolls(now, polls)
		c.interval = max(minPollInterval, time.Duration(len(polls))*time.Second/maxPollsPerSecond)
	}
	view := c.model.getView(nodeID)
	view.ClusterID, view.RefreshMilliseconds = c.clusterID, time.Until(c.model.time.Add(c.interval)).Milliseconds()+1
	return json.Marshal(view)
}

// poll is a node's status, or the reason for its absence.
type poll struct {
	node   *api.NodeInfo
	status *api.NodeStatus
	err    error
}

func (c *console) pollNodes(ctx context.Context) ([]poll, error) {
	listContext, cancel := context.WithTimeout(ctx, 4*nodeTimeout)
	defer cancel()
	cluster, err := c.getCluster(listContext)
	if err != nil {
		return nil, err
	}
	nodes, err := cluster.ListNodes(listContext)
	if err != nil {
		return nil, err
	}
	polls := make([]poll, len(nodes))
	var group errgroup.Group
	group.SetLimit(maxParallelPolls)
	for index, node := range nodes {
		group.Go(func() error {
			ctx, cancel := context.WithTimeout(ctx, nodeTimeout)
			defer cancel()
			status, err := cluster.GetNodeStatus(ctx, node.Id)
			polls[index] = poll{node, status, err}
			return nil
		})
	}
	return polls, group.Wait()
}
