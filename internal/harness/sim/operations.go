package sim

import (
	"context"
	"time"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/admin"
)

// operationTimeout bounds one administrative operation.
const operationTimeout = 3 * time.Second

// plannedSwitches must not abort any transaction.
var plannedSwitches = []fault{
	(*injector).switchLeader,
	(*injector).switchTwoLeaders,
	(*injector).switchRepeatedly,
	(*injector).drainNode,
}

var placementChanges = []fault{
	(*injector).splitPartition,
	(*injector).moveReplica,
}

// operator is the administrative client of a run.
type operator struct {
	host  *host
	admin *admin.Admin
	// splitKeys holds the keys at which partitions may split.
	splitKeys [][]byte
}

// startOperation runs an operation in the background. It may fail, because
// other faults and operations interfere with it.
func (i *injector) startOperation(name string, run func(ctx context.Context, a *admin.Admin) error) {
	i.pendingCount++
	i.operator.host.Go(func() {
		i.recordFault(name, "starts")
		err := run(i.operator.host.newTimeoutContext(operationTimeout), i.operator.admin)
		i.writeTrace("operation %s returns %v", name, err)
		if err == nil {
			i.counters["completed_"+name]++
		}
		i.pendingCount--
	})
}

// locateRandomPartition prefers a partition that the node preferred leads.
func (i *injector) locateRandomPartition(ctx context.Context, preferred *machine) (route *api.Route, err error) {
	const attemptCount = 3
	for range attemptCount {
		route, err = i.operator.admin.LocateKey(ctx, drawElement(i.scheduler, i.operator.splitKeys...))
		if err != nil || route.LeaderId == preferred.id {
			break
		}
	}
	return route, err
}

func (i *injector) switchLeader(target *machine) {
	i.startOperation("switch", func(ctx context.Context, a *admin.Admin) error {
		route, err := i.locateRandomPartition(ctx, target)
		if err == nil {
			_, err = a.TransferLeader(ctx, route.Partition.Id, i.drawFollower(route))
		}
		return err
	})
}

// drawFollower returns a replica other than the leader, if there is one.
func (i *injector) drawFollower(route *api.Route) uint64 {
	for {
		if nodeID := drawElement(i.scheduler, route.Partition.ListReplicas()...); nodeID != route.LeaderId || len(route.Partition.ListReplicas()) == 1 {
			return nodeID
		}
	}
}

func (i *injector) switchTwoLeaders(target *machine) {
	i.counters["fault_double_switch"]++
	i.switchLeader(target)
	i.switchLeader(i.drawMachine())
}

// switchRepeatedly passes one partition's leadership among its voters, faster than
// a snapshot of it takes.
func (i *injector) switchRepeatedly(target *machine) {
	switchCount, maxInterval := i.drawInt(2, 10), i.drawDuration(0, 100*time.Millisecond)
	i.startOperation("repeated_switch", func(ctx context.Context, a *admin.Admin) error {
		route, err := i.locateRandomPartition(ctx, target)
		for ; err == nil && switchCount > 0; switchCount-- {
			if route, err = a.TransferLeader(ctx, route.Partition.Id, drawElement(i.scheduler, route.Partition.Voters...)); err == nil {
				err = i.operator.host.Sleep(ctx, i.drawDuration(0, maxInterval))
			}
		}
		return err
	})
}

func (i *injector) drainNode(target *machine) {
	i.startOperation("drain", func(ctx context.Context, a *admin.Admin) error {
		return a.Drain(ctx, target.id)
	})
	i.schedulePending(i.drawDuration(0, 2*time.Second), func() {
		i.startOperation("undrain", func(ctx context.Context, a *admin.Admin) error {
			return a.Undrain(ctx, target.id)
		})
	})
}

func (i *injector) splitPartition(*machine) {
	key := drawElement(i.scheduler, i.operator.splitKeys...)
	i.startOperation("split", func(ctx context.Context, a *admin.Admin) error {
		_, err := a.SplitPartition(ctx, key)
		return err
	})
}

func (i *injector) moveReplica(target *machine) {
	i.startOperation("replica_move", func(ctx context.Context, a *admin.Admin) error {
		route, err := i.locateRandomPartition(ctx, target)
		if err != nil {
			return err
		}
		// With 3 nodes there is no free destination, and the leader must refuse.
		destination := i.drawMachine()
		for _, m := range i.machines {
			if route.Partition.HasReplica(destination.id) {
				destination = m
			}
		}
		_, err = a.MoveReplica(ctx, route.Partition.Id, drawElement(i.scheduler, route.Partition.ListReplicas()...), destination.id)
		return err
	})
}
