package seeds

import (
	"context"
	"fmt"
	"io"
	"slices"
	"testing"
	"time"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/client"
	"github.com/handoffdb/handoffdb/internal/admin"
	"github.com/handoffdb/handoffdb/internal/base/env"
	"github.com/handoffdb/handoffdb/internal/cluster/placement"
	"github.com/handoffdb/handoffdb/internal/harness/sim"
	"github.com/handoffdb/handoffdb/internal/protocol/peerpb"
)

var cityZones = []string{"a/1", "a/2", "b/1", "b/2", "c/1"}

// cities is a cluster in the zones of "bench regions", with its round trips. Hosts are in region b.
type cities struct{ *sim.Cluster }

func configureCities(config *sim.ClusterConfig, nodeCount, voterCount int) {
	config.NodeCount, config.Zones = nodeCount, map[uint64]string{}
	config.Policy = &api.ClusterPolicy{ReplicaCount: uint32(voterCount), LeaderRegions: []string{"a", "b"}}
	for index := range nodeCount {
		config.Zones[uint64(index+1)] = cityZones[index%len(cityZones)]
	}
}

func getCityRegion(endpointID uint64) string {
	if endpointID >= sim.FirstHostID {
		return "b"
	}
	return api.GetRegion(cityZones[(int(endpointID)-1)%len(cityZones)])
}

func getCityDelay(route sim.Link) time.Duration {
	switch from, to := getCityRegion(route.From), getCityRegion(route.To); {
	case from == to:
		return 0
	case from == "c" || to == "c":
		return 15 * time.Millisecond
	}
	return 4 * time.Millisecond
}

func (c cities) listNodes(regions ...string) []uint64 {
	return slices.DeleteFunc(c.ListOtherNodes(0), func(id uint64) bool { return !slices.Contains(regions, getCityRegion(id)) })
}

// cutRegion holds the packets between region a and others, those of hosts included.
func (c cities) cutRegion(others ...string) *sim.Filter {
	return c.Network.AddFilter(true, func(p *sim.Packet) bool {
		from, to := getCityRegion(p.From), getCityRegion(p.To)
		return from == "a" && slices.Contains(others, to) || to == "a" && slices.Contains(others, from)
	})
}

// checkLeaders requires all leaders in region, and no other violation of the policy.
func (c cities) checkLeaders(operator *admin.Admin, region string) error {
	overview, err := operator.GetOverview(c.Control.NewTimeoutContext(sim.OperationTimeout), &api.GetNodeStatus{})
	if err != nil {
		return err
	}
	for _, route := range append(overview.ListRoutes(), overview.Metadata.Route) {
		if route.LeaderId == 0 || getCityRegion(route.LeaderId) != region {
			return fmt.Errorf("node %d leads partition %d, expected one in region %s", route.LeaderId, route.Partition.Id, region)
		}
	}
	return overview.CheckCaughtUp()
}

func cutRegions(i *sim.Injector, target *sim.Machine) {
	region := getCityRegion(target.ID)
	others := slices.DeleteFunc([]string{"a", "b", "c"}, func(other string) bool { return other == region })
	others = sim.DrawElement(i.Scheduler, others, others[:1], others[1:])
	i.Counters["fault_region_cut"]++
	i.CutLinks(cities{i.Cluster}.listNodes(region), cities{i.Cluster}.listNodes(others...), i.DrawFaultDuration())
}

func crashRegion(i *sim.Injector, target *sim.Machine) {
	i.Counters["fault_region_crash"]++
	for _, id := range (cities{i.Cluster}).listNodes(getCityRegion(target.ID)) {
		i.CrashNode(i.GetMachine(id), sim.CrashPowerLoss, i.DrawFaultDuration())
	}
}

func drainRegion(i *sim.Injector, target *sim.Machine) {
	nodeIDs := cities{i.Cluster}.listNodes(getCityRegion(target.ID))
	i.StartOperation("region_drain", func(ctx context.Context, a *admin.Admin) error { return a.DrainNodes(ctx, nodeIDs) })
	i.SchedulePending(i.DrawFaultDuration(), func() {
		i.StartOperation("region_undrain", func(ctx context.Context, a *admin.Admin) error { return a.UndrainNodes(ctx, nodeIDs) })
	})
}

func changeLeaderRegions(i *sim.Injector, _ *sim.Machine) {
	regions := sim.DrawElement(i.Scheduler, []string{"a", "b"}, []string{"b", "a"}, []string{"c"}, []string{"a+b"}, nil)
	i.StartOperation("policy_change", func(ctx context.Context, a *admin.Admin) error {
		_, err := a.UpdatePolicy(ctx, func(policy *api.ClusterPolicy) { policy.LeaderRegions = regions })
		return err
	})
}

// runRegionSeed disturbs whole regions and the policy, and then requires the leaders to follow a new one.
func runRegionSeed(seed uint64, trace io.Writer) sim.Result {
	return sim.RunScenario(seed, trace, func(c *sim.Cluster) {
		r := &sim.RandomRun{Injector: &sim.Injector{Cluster: c, Faults: []sim.Fault{
			cutRegions, cutRegions, crashRegion, drainRegion, changeLeaderRegions, (*sim.Injector).KillNode, (*sim.Injector).TerminateNode,
			(*sim.Injector).RollBackDisk, (*sim.Injector).WipeDisk, (*sim.Injector).SplitPartition,
		}}}
		r.DrawWorkload()
		config := r.DrawClusterConfig()
		configureCities(&config, c.DrawInt(5, 7), sim.DrawElement(c.Scheduler, api.ReplicaCount, api.MaxVoterCount, api.MaxVoterCount))
		config.KeepsReceipts, c.Network.GetDelay = true, getCityDelay
		r.StartNodes(config)
		r.ConnectClients()
		r.RunWorkloadUnderFaults()
		r.WaitUntilHealthy()
		operator, region := c.Control.ConnectAdmin(), sim.DrawElement(c.Scheduler, "a", "b", "c")
		_, err := operator.UpdatePolicy(c.Control.NewTimeoutContext(sim.LivenessTimeout), func(policy *api.ClusterPolicy) { policy.LeaderRegions = []string{region} })
		r.RequireSuccess("update the policy", err)
		r.WaitUntil("the leaders follow the policy", func() error { return cities{c}.checkLeaders(operator, region) })
		r.CheckResults()
	})
}

func TestRegionSeeds(t *testing.T) {
	t.Parallel()
	runSeeds(t, runRegionSeed, max(*sim.SeedCount/30, 1), []string{"fault_region_cut", "fault_region_crash"})
}

// paymentStream pays from region b at a fixed rate.
type paymentStream struct {
	*sim.Script
	isStopped bool
	payments  []*sim.Future
	// limit bounds the payments that start now, and phase names their situation.
	limit time.Duration
	phase string
}

func (p *paymentStream) startPayments() {
	const interval = 20 * time.Millisecond
	if p.isStopped {
		return
	}
	index, phase, limit, startTime := len(p.payments), p.phase, p.limit, p.Now
	p.payments = append(p.payments, p.Control.StartTask(func() error {
		err := p.Store.Apply(p.NewContext(), client.Add(fmt.Appendf(nil, "b%d", index%50), -1), client.Add(fmt.Appendf(nil, "y%d", index%50), 1))
		p.Require(p.Now-startTime <= max(limit, p.limit), "a payment during the %s took %v, expected at most %v", phase, p.Now-startTime, limit)
		return err
	}))
	p.Schedule(interval, p.startPayments)
}

// runRegionOutageSeed is the blackhole of "bench regions" with random durations, beside hasty controllers.
func runRegionOutageSeed(seed uint64, trace io.Writer) sim.Result {
	const holdDown = 8 * time.Second
	config := sim.NewScriptConfig()
	configureCities(&config, len(cityZones)+int(seed%2)*len(cityZones), api.MaxVoterCount)
	return sim.RunScenario(seed, trace, func(cluster *sim.Cluster) {
		cluster.StartNodes(config)
		s := &sim.Script{Cluster: cluster, Store: cluster.Control.ConnectClient(cluster.GetClientConfig()), Admin: cluster.Control.ConnectAdmin()}
		c, settings := cities{s.Cluster}, placement.DefaultSettings()
		settings.ReplaceAfter, s.Network.GetDelay = 3*time.Second, getCityDelay
		s.StartControllers(settings)
		s.WaitUntil("the leaders are in region a", func() error { return c.checkLeaders(s.Admin, "a") })
		s.SleepFor(holdDown)
		replicaIDs := s.LocatePartition(1).Partition.ListReplicas()
		stream := &paymentStream{Script: s, phase: "control", limit: 100 * time.Millisecond}
		stream.startPayments()
		s.SleepFor(s.DrawDuration(time.Second, 2*time.Second))

		stream.phase, stream.limit = "blackhole", 3*time.Second
		fromB, fromC := c.cutRegion("b"), c.cutRegion("c")
		s.SleepFor(s.DrawDuration(3*time.Second, 15*time.Second))
		for _, id := range []uint64{1, 2} {
			route := s.LocatePartition(id)
			s.Require(getCityRegion(route.LeaderId) == "b", "node %d leads partition %d without region a, expected one in region b", route.LeaderId, id)
		}
		actualIDs := slices.Sorted(slices.Values(s.LocatePartition(1).Partition.ListReplicas()))
		s.Require(slices.Equal(actualIDs, replicaIDs), "partition 1 is on the nodes %v during the outage, expected %v", actualIDs, replicaIDs)

		stream.phase, stream.limit = "partial return", time.Second
		s.Network.RemoveFilter(fromB)
		s.SleepFor(s.DrawDuration(0, 2*holdDown))
		s.Require(getCityRegion(s.LocatePartition(1).LeaderId) == "b", "a leader has left region b after a partial return")

		stream.phase = "flapping"
		s.Network.RemoveFilter(fromC)
		interval := s.DrawDuration(800*time.Millisecond, 3*time.Second)
		for range s.DrawInt(1, 4) {
			fromB = c.cutRegion("b")
			s.SleepFor(interval)
			s.Network.RemoveFilter(fromB)
			s.SleepFor(interval)
			s.Require(getCityRegion(s.LocatePartition(1).LeaderId) == "b", "a leader has left region b while its link to region a flaps")
		}

		stream.phase = "return"
		s.RequireMaxDuration("the restoration of the preference", 30*time.Second, func() {
			s.WaitUntil("the leaders are in region a again", func() error { return c.checkLeaders(s.Admin, "a") })
		})
		stream.isStopped = true
		s.WaitForAll("a payment", stream.payments)
	})
}

func TestRegionOutageSeeds(t *testing.T) {
	t.Parallel()
	runSeeds(t, runRegionOutageSeed, max(*sim.SeedCount/100, 2), nil)
}

var plantedRegionBugs = []plantedBug{
	{"leaders that return without a hold-down", "cluster/preference/preference.go", []replacement{{
		"minHoldDown = 8 * time.Second",
		"minHoldDown = time.Millisecond",
	}}},
	{"leaders that move to a partly connected region", "cluster/preference/preference.go", []replacement{{
		"&& !hasCutLink,",
		"&& (!hasCutLink || true),",
	}}},
	{"a region outage that counts as failed machines", "cluster/topology/census.go", []replacement{{
		">= max(minAffectedCount, c[key].nodeCount/2+1)",
		"> c[key].nodeCount",
	}}},
	{"a preference that ranks all regions equally", "cluster/preference/preference.go", []replacement{{
		"r.directory.GetPolicy().RankZone(r.directory.GetNode(id).GetZone())",
		"0",
	}}},
}

// runEvacuationSeed drains region a with open transactions that cannot be rebuilt, while the
// nodes are slow to process all messages but pings.
func runEvacuationSeed(seed uint64, trace io.Writer) sim.Result {
	const maxStall = 800 * time.Millisecond
	config, keys := sim.NewConfigWithPartitions(20)
	configureCities(&config, len(cityZones), api.MaxVoterCount)
	return sim.RunScenario(seed, trace, func(cluster *sim.Cluster) {
		cluster.StartNodes(config)
		s := &sim.Script{Cluster: cluster, Store: cluster.Control.ConnectClient(cluster.GetClientConfig()), Admin: cluster.Control.ConnectAdmin()}
		c := cities{cluster}
		s.Network.GetDelay = getCityDelay
		s.WaitUntil("the leaders are in region a", func() error { return c.checkLeaders(s.Admin, "a") })
		var transactions []*client.Txn
		for _, key := range keys {
			txn := s.Store.Begin(client.WithoutRebuild(), client.WithTimeout(time.Minute))
			_, _, err := txn.GetForUpdate(s.NewContext(), key)
			s.RequireSuccess("lock", err)
			transactions = append(transactions, txn)
		}
		for _, m := range s.Machines {
			for range s.DrawInt(0, 3) {
				s.Schedule(s.DrawDuration(0, maxStall>>s.DrawInt(0, 4)), func() {
					stall := s.Network.AddFilter(true, func(p *sim.Packet) bool {
						message, _ := p.Message.(*peerpb.PeerMessage)
						return p.To == m.ID && message != nil && message.GetPing() == nil
					})
					s.Schedule(s.DrawDuration(0, maxStall), func() { s.Network.RemoveFilter(stall) })
				})
			}
		}
		s.RequireSuccess("drain region a", s.Admin.DrainNodes(s.NewContext(), c.listNodes("a")))
		for index, txn := range transactions {
			s.RequireSuccess("commit", txn.Commit(s.NewContext(), client.Put(keys[index], nil)))
		}
	})
}

func TestEvacuationSeeds(t *testing.T) {
	t.Parallel()
	runSeeds(t, runEvacuationSeed, max(*sim.SeedCount/30, 1), nil)
}

// runDelayedSealSeed lets the request for votes overtake the handoff on three voters, and then stalls the target.
func runDelayedSealSeed(seed uint64, trace io.Writer) sim.Result {
	return sim.RunScriptSeed(seed, trace, sim.NewFiveVoterConfig(), func(s *sim.Script) {
		txn := s.Store.Begin(client.WithoutRebuild(), client.WithTimeout(time.Minute))
		_, _, err := txn.GetForUpdate(s.NewContext(), sim.FirstKey)
		s.RequireSuccess("lock", err)
		entries := s.Network.AddFilter(true, func(p *sim.Packet) bool { return p.From == 1 && p.To > 2 && sim.GetEntryBytes(p) > 0 })
		votes := s.DropPeerMessages(func(p *sim.Packet, message *peerpb.PeerMessage) bool {
			return message.PartitionId == 1 && p.From > 2 && p.To <= 2 && p.Class == env.ClassControl
		})
		transfer := s.StartTransfer(1, 2)
		s.SleepFor(s.DrawDuration(20*time.Millisecond, 200*time.Millisecond))
		s.Network.RemoveFilter(entries)
		s.SleepFor(2 * time.Second)
		s.Network.RemoveFilter(votes)
		_ = s.WaitForTask("the transfer", transfer) // Another voter may have won.
		s.RequireSuccess("commit", txn.Commit(s.NewContext(), client.Put(sim.FirstKey, nil)))
	})
}

func TestDelayedSealSeeds(t *testing.T) {
	t.Parallel()
	runSeeds(t, runDelayedSealSeed, max(*sim.SeedCount/100, 2), nil)
}

var plantedSealBugs = []plantedBug{
	{"a campaign before a third of five voters has the seal", "partition/handoff/seal.go", []replacement{{
		" || s.hasQuorumWithoutSeal(func(id uint64) bool { return id != attempt.targetID })",
		"",
	}}},
}
