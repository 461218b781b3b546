package router

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/base/platform"
	"github.com/handoffdb/handoffdb/internal/router/permits"
	"github.com/handoffdb/handoffdb/internal/router/watchers"
)

const (
	// minBackoff and maxBackoff bound the delay between attempts that make no
	// progress. A failover after a kill has a budget of 300 ms.
	minBackoff = time.Millisecond
	maxBackoff = 40 * time.Millisecond
)

var (
	// ErrClosed reports use of a closed Router.
	ErrClosed = errors.New("client is closed")
	// ErrDeadline reports that the deadline of a call or lookup passed.
	ErrDeadline = errors.New("no response before the deadline")
)

// ResponseError is an error that a node sent.
type ResponseError struct {
	Code       api.ErrorCode
	Message    string
	RetryAfter time.Duration
	// IsDiskFull marks an OVERLOADED that lasts until space is freed.
	IsDiskFull bool
	// IsLimitReached marks one that lasts until other clients release something.
	IsLimitReached bool
	// isParticipantUnavailable marks one that an outage of another partition causes.
	isParticipantUnavailable bool
}

func (e *ResponseError) Error() string {
	if e.Message == "" {
		return "node answered " + strings.TrimPrefix(e.Code.String(), "ERROR_CODE_")
	}
	return e.Message
}

// GetErrorCode returns the code of a *ResponseError, and 0 for other errors.
func GetErrorCode(err error) api.ErrorCode {
	if responseErr, ok := errors.AsType[*ResponseError](err); ok {
		return responseErr.Code
	}
	return api.ErrorCode_ERROR_CODE_UNSPECIFIED
}

// IsDiskFull reports whether err is a refusal for lack of disk space. It completes a
// call whatever its Shedding, so an earlier copy may take effect.
func IsDiskFull(err error) bool {
	responseErr, ok := errors.AsType[*ResponseError](err)
	return ok && responseErr.IsDiskFull
}

// getDeliveryError returns the connection failure or the node's error, if any.
func getDeliveryError(delivery platform.Delivery) error {
	if failure := delivery.Response.GetError(); failure != nil {
		return &ResponseError{failure.Code, failure.Message, time.Duration(failure.RetryAfterMs) * time.Millisecond, failure.DiskFull, failure.LimitReached, failure.ParticipantUnavailable}
	}
	return delivery.Err
}

// Router is one client's view of the cluster.
type Router struct {
	platform platform.Platform
	network  platform.Network
	pin      *platform.ClusterPin
	cache    *cache
	watches  leaderWatches
	links    linkMonitor
	resends  resendLimiter
	permits  *permits.Table
	isClosed atomic.Bool
	// closeWatchers holds the mailboxes of the calls of Sleep.
	closeWatchers watchers.List
	// background bounds the tasks that request permits and routes, and ends in Close.
	background     context.Context
	stopBackground context.CancelFunc
	// outageCount is the number of unavailable partitions.
	outageCount atomic.Int32
	// routeCheckCount is the number of running route checks.
	routeCheckCount atomic.Int32
	// routeFetchLease spaces the route checks that ask all nodes.
	routeFetchLease lease
	// rangeSurvey and recoverySurvey serve the calls for partitions that may be absent.
	rangeSurvey, recoverySurvey sharedSurvey
	// fetchedGapEnds holds the end key of each gap for which continueFetch has a task.
	fetchedGapEnds sync.Map
	// startTimeOffset, unless it is 0, is added to the monotonic time to give the lowest start time of an ID.
	startTimeOffset atomic.Int64
	ownerTag        atomic.Uint32
	// clockOffset is how far the nodes' clocks are ahead of the wall clock, or 0 while that is unknown or small.
	clockOffset atomic.Int64

	redirectCount, overloadCount atomic.Uint64
}

// Connect fetches the first page of routes from one of endpoints, with the
// platform of ctx. It fails once every endpoint has failed. identity, if not
// empty, is the expected one.
func Connect(ctx context.Context, endpoints []string, tlsConfig *tls.Config, identity api.ClusterIdentity) (*Router, error) {
	return ConnectWithQuery(ctx, endpoints, tlsConfig, identity, &api.GetRoutes{})
}

// ConnectWithQuery is Connect with the routes that query selects.
func ConnectWithQuery(ctx context.Context, endpoints []string, tlsConfig *tls.Config, identity api.ClusterIdentity, query *api.GetRoutes) (*Router, error) {
	if len(endpoints) == 0 {
		return nil, errors.New("no endpoints are configured")
	}
	for _, endpoint := range endpoints {
		if _, _, err := net.SplitHostPort(endpoint); err != nil {
			return nil, fmt.Errorf("endpoint %q is not HOST:PORT: %w", endpoint, err)
		}
	}
	if identity != "" {
		if _, err := api.ParseClusterIdentity(string(identity)); err != nil {
			return nil, err
		}
	}
	r := &Router{platform: platform.FromContext(ctx), cache: newCache(endpoints)}
	r.watches.byNodeID, r.links.byNodeID = map[uint64]*leaderWatch{}, map[uint64]*linkState{}
	r.background, r.stopBackground = context.WithCancel(context.Background())
	r.network = r.platform.NewNetwork(tlsConfig)
	r.permits = permits.NewTable(r.background, r.platform, r.network, permitRoutes{r})
	var err error
	if r.pin, err = r.network.PinCluster(ctx, endpoints, identity); err == nil {
		err = r.fetchFromAny(ctx, endpoints, query)
	}
	if err != nil {
		r.Close()
		return nil, fmt.Errorf("connect to cluster: %w", err)
	}
	return r, nil
}

// fetchFromAny merges the first answer to query into the cache.
func (r *Router) fetchFromAny(ctx context.Context, endpoints []string, query *api.GetRoutes) error {
	mailbox := r.network.NewMailbox()
	defer mailbox.Close()
	failures := make([]error, len(endpoints))
	for attempt := uint64(uint32(r.platform.GetRandom())); slices.Contains(failures, nil); attempt++ {
		index := attempt % uint64(len(endpoints))
		if failures[index] != nil {
			continue
		}
		if err := ctx.Err(); err != nil {
			return errors.Join(fmt.Errorf("no response from %s: %w", endpoints[index], err), errors.Join(failures...))
		}
		mailbox.Send(endpoints[index], index, newRoutesRequest(query))
		if delivery, ok := mailbox.Receive(ctx, silenceInterval); ok {
			if failures[delivery.Tag] = getDeliveryError(delivery); failures[delivery.Tag] == nil {
				r.observeResponse(delivery.Response)
				return nil
			}
		}
	}
	return errors.Join(failures...)
}

// Close transmits buffered requests, and makes all calls fail with ErrClosed.
func (r *Router) Close() {
	if !r.isClosed.Swap(true) {
		r.network.Close()
		r.stopBackground()
		r.wakeWaiters()
	}
}

// GetClusterIdentity returns the identity of the cluster, or "" at format version 1.
func (r *Router) GetClusterIdentity() api.ClusterIdentity { return r.pin.GetIdentity() }

// GetOwnerTag returns the tag that the nodes require in the client's transaction IDs.
func (r *Router) GetOwnerTag() api.OwnerTag { return api.OwnerTag(r.ownerTag.Load()) }

// GetRedirectCount returns how many requests were answered NOT_LEADER.
func (r *Router) GetRedirectCount() uint64 { return r.redirectCount.Load() }

// GetOverloadCount returns how many requests were refused as OVERLOADED.
func (r *Router) GetOverloadCount() uint64 {
	return r.overloadCount.Load() + r.permits.GetRefusalCount()
}

// ListNodes fetches the cluster's nodes, and returns them ordered by ID.
func (r *Router) ListNodes(ctx context.Context) ([]*api.NodeInfo, error) {
	// Every answer lists the nodes, so ask for as few routes as possible.
	if err := r.fetchFromAny(ctx, r.cache.listAddresses(), &api.GetRoutes{PartitionId: api.MetadataPartitionID}); err != nil {
		return nil, fmt.Errorf("list nodes: %w", err)
	}
	return r.cache.listNodes(), nil
}

// GetRoute returns the cached route of a partition, which must not be modified.
// Its descriptor is nil if the partition is unknown.
func (r *Router) GetRoute(partitionID uint64) *api.Route {
	if p := r.cache.findPartition(partitionID); p != nil {
		return p.route.Load()
	}
	return &api.Route{}
}

// FindCachedSpan is Lookup without a fetch. It returns nil if the cache does not cover key.
func (r *Router) FindCachedSpan(key []byte) *api.Descriptor { return r.cache.findSpan(key) }

// HasSplit reports whether the cache knows a later range generation than span's.
func (r *Router) HasSplit(span *api.Descriptor) bool {
	return r.GetRoute(span.Id).Partition.GetRangeGeneration() > span.RangeGeneration
}

// Call executes one request on a partition's leader.
func (r *Router) Call(ctx context.Context, request *api.Request, deadline time.Duration) (*api.Response, error) {
	return r.callWithLocks(ctx, request, deadline, nil)
}

func (r *Router) callWithLocks(ctx context.Context, request *api.Request, deadline time.Duration, holder LockHolder) (*api.Response, error) {
	if err := r.CheckUsable(ctx); err != nil {
		return nil, err
	}
	batch := r.NewBatch()
	defer batch.Close()
	batch.SetCallerDeadline(ctx)
	batch.SetLockHolder(holder)
	batch.Start(&Call{Request: request, Deadline: deadline})
	call, err := batch.Wait(ctx)
	if err != nil {
		return nil, err
	}
	return call.Response, call.Err
}

// CallNode sends request to a node once, and waits for at most timeout.
func (r *Router) CallNode(ctx context.Context, nodeID uint64, request *api.Request, timeout time.Duration) (*api.Response, error) {
	if r.cache.getAddress(nodeID) == "" {
		if _, err := r.ListNodes(ctx); err != nil {
			return nil, err
		}
	}
	address := r.cache.getAddress(nodeID)
	if address == "" {
		return nil, fmt.Errorf("node %d is not a member of the cluster", nodeID)
	}
	mailbox := r.network.NewMailbox()
	defer mailbox.Close()
	mailbox.Send(address, 0, request)
	delivery, ok := mailbox.Receive(ctx, timeout)
	if !ok {
		if delivery.Err = ctx.Err(); delivery.Err == nil {
			delivery.Err = ErrDeadline
		}
	}
	if err := getDeliveryError(delivery); err != nil {
		return nil, fmt.Errorf("node %d: %w", nodeID, err)
	}
	return delivery.Response, nil
}

// SendOneWay sets request.PartitionId and sends request, without a response, to
// the cached leader or else to a replica.
func (r *Router) SendOneWay(partitionID uint64, request *api.Request) {
	route := r.GetRoute(partitionID)
	nodeID := route.LeaderId
	if nodeID == 0 {
		nodeID = r.selectReplica(route, 0)
	}
	if address := r.cache.getAddress(nodeID); address != "" {
		request.PartitionId = partitionID
		r.network.SendOneWay(address, request)
	}
}

// SendOneWayToRange calls SendOneWay for each cached partition in [start, end).
func (r *Router) SendOneWayToRange(start, end []byte, request *api.Request) {
	for _, partitionID := range r.cache.listPartitionIDs(start, end) {
		r.SendOneWay(partitionID, request)
	}
}

// selectReplica returns the replica after previousID, a random one if previousID
// is no replica, or 0 if none is known.
func (r *Router) selectReplica(route *api.Route, previousID uint64) uint64 {
	replicas := route.Partition.ListReplicas()
	if len(replicas) == 0 {
		return 0
	}
	if index := slices.Index(replicas, previousID); index >= 0 {
		return replicas[(index+1)%len(replicas)]
	}
	return replicas[r.platform.GetRandom()%uint64(len(replicas))]
}

// GetBackoff returns the jittered delay after failureCount consecutive failures.
func (r *Router) GetBackoff(failureCount int) time.Duration {
	const maxShift = 16
	return r.AddJitter(min(minBackoff<<min(max(failureCount-1, 0), maxShift), maxBackoff*2/3))
}

// AddJitter lengthens delay by a random amount of up to one half.
func (r *Router) AddJitter(delay time.Duration) time.Duration {
	return delay + time.Duration(r.platform.GetRandom()%uint64(delay/2+1))
}

// CheckUsable returns ErrClosed, the error of ctx, or nil.
func (r *Router) CheckUsable(ctx context.Context) error {
	if r.isClosed.Load() {
		return ErrClosed
	}
	return ctx.Err()
}

// describeFailure adds the last failure, if any, to the message of err.
func describeFailure(subject string, err, lastFailure error) error {
	if lastFailure == nil {
		return fmt.Errorf("%s: %w", subject, err)
	}
	return fmt.Errorf("%s: %w (last failure: %s)", subject, err, lastFailure.Error())
}

func limitToDeadline(wakeTime, deadline time.Duration) time.Duration {
	if deadline == 0 {
		return wakeTime
	}
	return min(wakeTime, deadline)
}

func newRoutesRequest(query *api.GetRoutes) *api.Request {
	return &api.Request{Body: &api.Request_GetRoutes{GetRoutes: query}}
}

// NewLocateRequest returns a request that a serving leader answers with its route.
func NewLocateRequest(partitionID uint64) *api.Request {
	return &api.Request{PartitionId: partitionID, Body: &api.Request_Locate{Locate: &api.Locate{}}}
}
