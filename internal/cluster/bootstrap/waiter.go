package bootstrap

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"time"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/base/platform"
	"github.com/handoffdb/handoffdb/internal/disk/engine"
	"github.com/handoffdb/handoffdb/internal/node"
	"github.com/handoffdb/handoffdb/internal/protocol/peerpb"
	"github.com/handoffdb/handoffdb/internal/storage"
)

const (
	// The interval between two searches grows with the time already waited.
	minSearchInterval = 50 * time.Millisecond
	maxSearchInterval = time.Second
	// dialLifetime is how long the dial of a member is evidence of an existing cluster.
	// A member that monitors the node dials it several times a second.
	dialLifetime = 10 * time.Second
	// logInterval is the least time between two logged reasons.
	logInterval = 2 * time.Second
)

// Config describes a node without data.
type Config struct {
	Node        node.Config
	ClusterName string
	Engine      engine.Engine
	Call        Call
	// GetTLS returns the current configuration, or nil, for the connection that registers the node.
	GetTLS func() *tls.Config
	Logger *slog.Logger
}

// Waiter is a node until its engine is initialized. It is safe for concurrent use.
type Waiter struct {
	config   Config
	platform platform.Platform
	// ctx ends once the engine is initialized, or with the context of NewWaiter.
	ctx    context.Context
	cancel context.CancelFunc

	mutex sync.Mutex
	// searchFailure is the result of the last search, and answerTime the end of the first.
	searchFailure error
	answerTime    time.Duration
	dialingMember string
	dialTime      time.Duration
	// record is set once the engine is initialized.
	record *api.ClusterRecord
}

// NewWaiter returns the waiter of an engine that is not initialized. ctx bounds Run.
func NewWaiter(ctx context.Context, config Config) *Waiter {
	w := &Waiter{config: config, platform: platform.FromContext(ctx)}
	w.ctx, w.cancel = context.WithCancel(ctx)
	return w
}

// Run returns nil once the engine is initialized. It fails only if its context ends or
// the cluster refuses the node for good, and waits in every other case.
func (w *Waiter) Run() error {
	defer w.cancel()
	if err := w.checkFoundingPlan(); err != nil {
		return err
	}
	startTime, nextLogTime, loggedReason := w.platform.GetMonotonicTime(), time.Duration(0), ""
	for round := 0; w.ctx.Err() == nil; round++ {
		err := w.searchCluster(round)
		if _, isFinal := errors.AsType[*api.JoinError](err); isFinal {
			return fmt.Errorf("join: %w", err)
		} else if w.ctx.Err() != nil {
			break
		}
		now := w.platform.GetMonotonicTime()
		w.recordFailure(err, now)
		if reason := w.GetReason(); reason != "" && reason != loggedReason && now >= nextLogTime {
			w.config.Logger.Warn("waiting for a cluster", "reason", reason)
			loggedReason, nextLogTime = reason, now+logInterval
		}
		_ = w.platform.Sleep(w.ctx, min(minSearchInterval+(now-startTime)/10, maxSearchInterval)) // The loop checks ctx.
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.record == nil {
		return context.Cause(w.ctx)
	}
	return nil
}

func (w *Waiter) isFounder() bool { return len(w.config.Node.JoinAddresses) == 0 }

func (w *Waiter) getFoundingDigest() string {
	return node.ComputeFoundingDigest(w.config.Node.InitialNodes, w.config.Node.SplitKeys)
}

// checkFoundingPlan reports bad split keys at the start, not in the middle of a founding.
func (w *Waiter) checkFoundingPlan() error {
	_, err := node.PlanFounding([]*api.NodeInfo{w.config.Node.Node}, w.config.Node.SplitKeys, nil)
	return err
}

func (w *Waiter) recordFailure(err error, now time.Duration) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.searchFailure == nil {
		w.answerTime = now
	}
	w.searchFailure = err
}

// GetReason returns why the node waits. It is empty during the first search, which
// usually ends the wait, and once the engine is initialized. The node then answers nobody.
func (w *Waiter) GetReason() string {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.searchFailure == nil || w.record != nil {
		return ""
	}
	var advice string
	switch _, isAbsent := errors.AsType[*noMemberError](w.searchFailure); {
	case !isAbsent:
	case w.getDialingMember() != "":
		advice = fmt.Sprintf("; %s dials it, so check that its data volume is mounted, or restart it with --join and the addresses of members", w.dialingMember)
	case w.isFounder():
		advice = `; if the cluster is new, run "handoffdb cluster init"; otherwise check that its data volume is mounted, or restart it with --join and the addresses of members`
	}
	return fmt.Sprintf("node %d has an empty data directory and waits: %.1000v%s", w.config.Node.Node.Id, w.searchFailure, advice)
}

// ObserveDial records that nodeID, a member of a cluster with this node's name, has dialed it.
func (w *Waiter) ObserveDial(nodeID uint64, affiliation api.Affiliation) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	// Naming one member keeps the reason stable.
	if member := fmt.Sprintf("node %d of an existing cluster with %v", nodeID, affiliation); w.getDialingMember() == "" || member == w.dialingMember {
		w.dialingMember, w.dialTime = member, w.platform.GetMonotonicTime()
	}
}

func (w *Waiter) getDialingMember() string {
	if w.platform.GetMonotonicTime()-w.dialTime >= dialLifetime {
		return ""
	}
	return w.dialingMember
}

// HandleRequest answers request, and refuses all but api.Bootstrap.
func (w *Waiter) HandleRequest(request *api.Request) *api.Response {
	body := request.GetBootstrap()
	if body == nil {
		return api.NewErrorResponse(api.ErrorCode_ERROR_CODE_REFUSED, "%s", w.GetReason())
	}
	if w.holdsTicket(body.Founding) {
		if err := w.createFoundingReplicas(body.Founding); err != nil {
			return api.NewErrorResponse(api.ErrorCode_ERROR_CODE_REFUSED, "%v", err)
		}
	}
	return &api.Response{BootstrapState: w.getState(body.Prepare && w.isFounder())}
}

func (w *Waiter) getState(isPreparing bool) *api.BootstrapState {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	state := &api.BootstrapState{NodeId: w.config.Node.Node.Id, Record: w.record}
	if w.record != nil {
		return state
	}
	state.ClusterName, state.MaxFormatVersion = w.config.ClusterName, w.config.Node.GetFormats().Max
	state.UptimeMs, state.DialingMember = (w.platform.GetMonotonicTime() - w.answerTime).Milliseconds(), w.getDialingMember()
	if state.Ticket = storage.LoadTicket(w.config.Engine); !isPreparing {
		return state
	}
	if state.Ticket == 0 {
		state.Ticket = w.platform.GetRandom() | 1
		storage.SaveTicket(w.config.Engine, state.Ticket)
	}
	state.Founders, state.FoundingDigest = w.config.Node.InitialNodes, w.getFoundingDigest()
	return state
}

func (w *Waiter) holdsTicket(record *api.ClusterRecord) bool {
	ticket := storage.LoadTicket(w.config.Engine)
	return ticket != 0 && slices.Contains(record.GetFounderTickets(), ticket) && w.isFounder()
}

func (w *Waiter) createFoundingReplicas(record *api.ClusterRecord) error {
	config := w.config.Node
	if w.getFoundingDigest() != record.FoundingDigest {
		return errors.New("the cluster was founded with different --initial-nodes or split keys: restart the node with the original ones")
	}
	if err := config.GetFormats().CheckVersion(config.Node.Id, record.FoundingFormatVersion); err != nil {
		return err
	}
	if err := record.FoundingPolicy.CheckNodes(config.InitialNodes); err != nil {
		return err
	}
	founding, err := node.PlanFounding(config.InitialNodes, config.SplitKeys, record.FoundingPolicy)
	if err != nil {
		return err
	}
	for index, founder := range founding.Nodes {
		founding.Nodes[index] = &api.NodeInfo{Id: founder.Id, Address: founder.Address, Zone: founder.Zone, FormatVersion: record.FoundingFormatVersion}
	}
	w.initializeEngine("founded the cluster", record, founding)
	return nil
}

// initializeEngine ends the wait, unless another call has.
func (w *Waiter) initializeEngine(event string, record *api.ClusterRecord, directory *peerpb.DirectoryUpdate) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.record == nil {
		storage.SaveClusterRecord(w.config.Engine, record)
		storage.Initialize(w.config.Engine, w.config.Node.Node.Id, directory)
		w.record = record
		w.config.Logger.Info(event, "cluster_identity", record.Identity)
		w.cancel()
	}
}
