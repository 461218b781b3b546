package bench

import (
	"context"
	"errors"
	"fmt"
	"time"

	"golang.org/x/sys/unix"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/admin"
	"github.com/handoffdb/handoffdb/internal/harness/linkproxy"
	"github.com/handoffdb/handoffdb/internal/harness/workload"
	"github.com/handoffdb/handoffdb/internal/util/wait"
)

// The events of RunRegions.
const (
	EventNone      = "none"
	EventEvacuate  = "evacuate"
	EventBlackhole = "blackhole"
)

const (
	// preferencePollInterval separates two surveys of all replicas.
	preferencePollInterval = 500 * time.Millisecond
	// flapInterval is how long a flapping link stays cut, and then healed. It exceeds a failover.
	flapInterval = time.Second
	// cutLead is how long the phase of the blackhole precedes its cut. A payment belongs to the phase of its
	// arrival, and those in flight at the cut are the slowest.
	cutLead = 250 * time.Millisecond
)

// CityZones are the zones of the cities layout.
var CityZones = []string{"a/1", "a/2", "b/1", "b/2", "c/1"}

var cityRoundTrips = map[[2]string]time.Duration{
	{"a", "a"}: time.Millisecond, {"b", "b"}: time.Millisecond, {"c", "c"}: time.Millisecond,
	{"a", "b"}: 8 * time.Millisecond, {"a", "c"}: 30 * time.Millisecond, {"b", "c"}: 30 * time.Millisecond,
}

// RegionsOptions configures RunRegions.
type RegionsOptions struct {
	BackgroundOptions
	PhaseOptions
	Event                  string
	CrossPartitionFraction float64
	// TransactionCount is the number of payments that are open during the event.
	TransactionCount int
	// FaultDuration is the length of the blackhole, of the partial return and of the flapping.
	FaultDuration time.Duration
	// ResubmitDelay is how long the load balancer takes to notice the loss of region a.
	ResubmitDelay time.Duration
}

// Validate reports an unknown event.
func (o RegionsOptions) Validate() error {
	return checkChoices("event", []string{o.Event}, []string{EventNone, EventEvacuate, EventBlackhole})
}

// RegionsReport is the result of RunRegions.
type RegionsReport struct {
	Summary
	OpenFigures
	Phases            []*Phase `json:"phases"`
	DrainMilliseconds float64  `json:"drain_ms,omitempty"`
	// PreferenceMilliseconds runs from the undrain or the full return until the policy has no violation.
	PreferenceMilliseconds float64 `json:"preference_restored_ms,omitempty"`
	ResubmitCount          int64   `json:"resubmitted"`
	AlreadyPaidCount       int64   `json:"already_paid"`
	// LeadersByRegion is counted at the end.
	LeadersByRegion map[string]int `json:"leaders_by_region"`
}

type regionsRun struct {
	*Harness
	RegionsOptions
	links       *linkproxy.Regions
	application regionalStore
	timeline    *timeline
	report      RegionsReport
}

// RunRegions measures payments from the regions a and b while a is evacuated or lost. It
// requires a temporary cluster in CityZones, opened with UsesProxies.
func RunRegions(ctx context.Context, h *Harness, options RegionsOptions) (*RegionsReport, error) {
	if h.mesh == nil || h.delaysLinks {
		return nil, errors.New("regions requires a temporary cluster without --round-trip")
	}
	if err := checkDescriptorLimit(h.clientCount, len(h.nodeIDs)); err != nil {
		return nil, err
	}
	r := &regionsRun{Harness: h, RegionsOptions: options, timeline: h.startTimeline(ctx)}
	background, err := r.startLoad(ctx)
	if err != nil {
		return nil, err
	}
	control, err := r.timeline.runControl(ctx, r.ControlDuration)
	if control != nil {
		r.report.Phases = append(r.report.Phases, control)
	}
	switch {
	case err != nil:
	case r.Event == EventEvacuate:
		err = r.evacuateRegion(ctx)
	case r.Event == EventBlackhole:
		err = r.disconnectRegion(ctx)
	}
	if err != nil {
		return nil, err
	}
	r.timeline.finishTimeline(background)
	r.report.Summary, _ = h.finishMeasurement()
	r.report.ResubmitCount, r.report.AlreadyPaidCount = r.application.resubmitCount.Load(), r.application.paidCount.Load()
	if _, err := r.surveyLeaders(ctx); err != nil {
		return nil, err
	}
	h.verifyDataSets(ctx, &r.report.Summary)
	return &r.report, nil
}

// checkDescriptorLimit refuses a run whose clients would lose their leases for lack of connections.
func checkDescriptorLimit(clientCount, nodeCount int) error {
	// A connection has one descriptor in its client and two in its proxy. A client has up to two per node,
	// and a cut proxy also holds their repeated dials.
	const descriptorsPerLink, reservedCount = 8, 2000
	var limit unix.Rlimit
	if err := unix.Getrlimit(unix.RLIMIT_NOFILE, &limit); err != nil {
		return err
	}
	if count := uint64(clientCount*nodeCount*descriptorsPerLink + reservedCount); count > limit.Cur {
		return fmt.Errorf("%d clients of %d nodes need up to %d file descriptors, but the limit is %d: raise it, or lower --clients", clientCount, nodeCount, count, limit.Cur)
	}
	return nil
}

func (r *regionsRun) startLoad(ctx context.Context) (*paymentLoad, error) {
	data, err := r.loadDataSet(ctx, r.partitions, r.AccountCount)
	if err != nil {
		return nil, err
	}
	if err := r.connectRegions(ctx); err != nil {
		return nil, err
	}
	if err := r.waitForPolicy(ctx); err != nil {
		return nil, err
	}
	specification, rate := workload.NewSpecification(workload.PatternZipf, r.CrossPartitionFraction), r.BackgroundRate
	if specification.HotPayeeRate = r.HotPayeeRate; r.LoadFraction > 0 {
		if rate, err = r.deriveRate(ctx, data, &r.application, specification, r.LoadFraction, r.CapacityDuration); err != nil {
			return nil, err
		}
	}
	r.startMeasurement()
	return r.startPayments(ctx, data, &r.application, specification, workload.RunOptions{Rate: rate, RecordSample: r.timeline.recordSample}), nil
}

// connectRegions connects half of the clients in each of a and b, and then delays the links.
func (r *regionsRun) connectRegions(ctx context.Context) error {
	nodes, err := r.admin.ListNodes(ctx)
	if err != nil {
		return err
	}
	nodeRegions := map[uint64]string{}
	for _, node := range nodes {
		nodeRegions[node.Id] = api.GetRegion(node.Zone)
	}
	if r.links, err = r.mesh.AssignRegions(nodeRegions, "a", "b"); err != nil {
		return err
	}
	r.application.includeRegionA()
	for region, local := range map[string]*store{"a": &r.application.regionA, "b": &r.application.store} {
		for range (r.clientCount + 1) / 2 {
			database, err := r.connectMeasuredClient(r.links.NewClientContext(ctx, region), r.Event == EventBlackhole)
			if err != nil {
				return fmt.Errorf("connect a client in region %s: %w", region, err)
			}
			local.clients = append(local.clients, database)
		}
		if err := preloadClients(ctx, local.clients); err != nil {
			return err
		}
	}
	for pair, roundTrip := range cityRoundTrips {
		r.links.SetRoundTrip(pair[0], pair[1], roundTrip)
	}
	return nil
}

// surveyLeaders fills in LeadersByRegion.
func (r *regionsRun) surveyLeaders(ctx context.Context) (*admin.Overview, error) {
	overview, err := r.admin.GetOverview(ctx, &api.GetNodeStatus{})
	if err != nil {
		return nil, err
	}
	r.report.LeadersByRegion = map[string]int{}
	for _, node := range overview.Nodes {
		r.report.LeadersByRegion[node.Region] += node.LeaderCount
	}
	return overview, nil
}

func (r *regionsRun) waitForPolicy(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, recoveryTimeout)
	defer cancel()
	for {
		overview, err := r.surveyLeaders(ctx)
		if err == nil {
			if err = overview.CheckCaughtUp(); err == nil && len(overview.Violations) == 0 {
				return nil
			}
		}
		if sleepErr := wait.Sleep(ctx, preferencePollInterval); sleepErr != nil {
			return fmt.Errorf("wait for the policy, with leaders %v: %w", r.report.LeadersByRegion, errors.Join(err, sleepErr))
		}
	}
}

func (r *regionsRun) startPhase(name string) (startTime time.Time) {
	r.logProgress("starting the phase %s", name)
	r.report.Phases = append(r.report.Phases, r.timeline.startPhase(name))
	return time.Now()
}

// runWithOpenPayments opens conflict-free payments on the clients of local, and commits them after event.
func (r *regionsRun) runWithOpenPayments(ctx context.Context, local store, event func() error) error {
	r.startPhase("setup")
	data, err := r.loadDataSet(ctx, r.partitions, 2*(r.TransactionCount+len(r.partitions)))
	if err != nil {
		return err
	}
	stream := data.addStream(workload.NewSpecification(workload.PatternDisjoint, r.CrossPartitionFraction))
	payments, err := openPayments(ctx, stream, local, r.TransactionCount)
	if err != nil {
		return err
	}
	if err := event(); err != nil {
		return err
	}
	r.report.OpenFigures = r.commitPayments(ctx, data, stream, payments, newCommitSchedule(len(payments), r.BackgroundRate), newRecorder())
	return ctx.Err()
}

func (r *regionsRun) evacuateRegion(ctx context.Context) error {
	nodeIDs, err := r.admin.ListDomainNodes(ctx, admin.Domain{Region: "a"})
	if err != nil {
		return err
	}
	err = r.runWithOpenPayments(ctx, r.application.regionA, func() error {
		ctx, cancel := context.WithTimeout(ctx, recoveryTimeout)
		defer cancel()
		startTime := r.startPhase("drain")
		err := r.admin.DrainNodes(ctx, nodeIDs)
		r.report.DrainMilliseconds = convertToMilliseconds(r.startPhase("drained").Sub(startTime))
		return err
	})
	if err != nil {
		return err
	}
	startTime := r.startPhase("return")
	if err := r.admin.UndrainNodes(ctx, nodeIDs); err != nil {
		return err
	}
	if err := r.measurePreference(ctx, startTime); err != nil {
		return err
	}
	return wait.Sleep(ctx, r.SettleDuration)
}

func (r *regionsRun) measurePreference(ctx context.Context, startTime time.Time) error {
	err := r.waitForPolicy(ctx)
	r.report.PreferenceMilliseconds = convertToMilliseconds(time.Since(startTime))
	return err
}

// disconnectRegion cuts region a off, reconnects it to b only, lets that link flap, and then heals all.
func (r *regionsRun) disconnectRegion(ctx context.Context) error {
	var startTime time.Time
	err := r.runWithOpenPayments(ctx, r.application.store, func() error {
		r.startPhase("blackhole")
		time.Sleep(cutLead)
		startTime = time.Now()
		r.links.SetConnected(false, "a", "b", "c")
		defer r.application.excludeRegionA()
		return wait.Sleep(ctx, r.ResubmitDelay)
	})
	if err := errors.Join(err, wait.SleepUntil(ctx, startTime.Add(r.FaultDuration))); err != nil {
		return err
	}
	r.startPhase("partial_return")
	r.links.SetConnected(true, "a", "b")
	if err := wait.Sleep(ctx, r.FaultDuration); err != nil {
		return err
	}
	startTime = r.startPhase("flapping")
	r.links.SetConnected(true, "a", "c")
	for isConnected := false; time.Since(startTime) < r.FaultDuration; isConnected = !isConnected {
		r.links.SetConnected(isConnected, "a", "b")
		if err := wait.Sleep(ctx, flapInterval); err != nil {
			return err
		}
	}
	startTime = r.startPhase("return")
	r.links.SetConnected(true, "a", "b")
	if err := r.measurePreference(ctx, startTime); err != nil {
		return err
	}
	r.application.includeRegionA()
	return wait.Sleep(ctx, r.SettleDuration)
}
