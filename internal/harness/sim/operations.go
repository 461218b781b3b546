package sim

import (
	"context"
	"time"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/admin"
)

// OperationTimeout bounds one administrative operation.
const OperationTimeout = 3 * time.Second

// plannedSwitches must not abort any transaction.
var plannedSwitches = []Fault{
	(*Injector).SwitchLeader,
	(*Injector).switchTwoLeaders,
	(*Injector).SwitchRepeatedly,
	(*Injector).drainNode,
}

var PlacementChanges = []Fault{
	(*Injector).SplitPartition,
	(*Injector).moveReplica,
}

// Operator is the administrative client of a run.
type Operator struct {
	Host  *Host
	Admin *admin.Admin
	// SplitKeys holds the keys at which partitions may split.
	SplitKeys [][]byte
}

// StartOperation runs an operation in the background. It may fail, because
// other faults and operations interfere with it.
func (i *Injector) StartOperation(name string, run func(ctx context.Context, a *admin.Admin) error) {
	i.PendingCount++
	i.Operator.Host.Go(func() {
		i.RecordFault(name, "starts")
		err := run(i.Operator.Host.NewTimeoutContext(OperationTimeout), i.Operator.Admin)
		i.writeTrace("operation %s returns %v", name, err)
		if err == nil {
			i.Counters["completed_"+name]++
		}
		i.PendingCount--
	})
}

// locateRandomPartition prefers a partition that the node preferred leads.
func (i *Injector) locateRandomPartition(ctx context.Context, preferred *Machine) (route *api.Route, err error) {
	const attemptCount = 3
	for range attemptCount {
		route, err = i.Operator.Admin.LocateKey(ctx, DrawElement(i.Scheduler, i.Operator.SplitKeys...))
		if err != nil || route.LeaderId == preferred.ID {
			break
		}
	}
	return route, err
}

func (i *Injector) SwitchLeader(target *Machine) {
	i.StartOperation("switch", func(ctx context.Context, a *admin.Admin) error {
		route, err := i.locateRandomPartition(ctx, target)
		if err == nil {
			_, err = a.TransferLeader(ctx, route.Partition.Id, i.drawFollower(route))
		}
		return err
	})
}

// drawFollower returns a replica other than the leader, if there is one.
func (i *Injector) drawFollower(route *api.Route) uint64 {
	for {
		if nodeID := DrawElement(i.Scheduler, route.Partition.ListReplicas()...); nodeID != route.LeaderId || len(route.Partition.ListReplicas()) == 1 {
			return nodeID
		}
	}
}

func (i *Injector) switchTwoLeaders(target *Machine) {
	i.Counters["fault_double_switch"]++
	i.SwitchLeader(target)
	i.SwitchLeader(i.DrawMachine())
}

// SwitchRepeatedly passes one partition's leadership among its voters, faster than
// a snapshot of it takes.
func (i *Injector) SwitchRepeatedly(target *Machine) {
	switchCount, maxInterval := i.DrawInt(2, 10), i.DrawDuration(0, 100*time.Millisecond)
	i.StartOperation("repeated_switch", func(ctx context.Context, a *admin.Admin) error {
		route, err := i.locateRandomPartition(ctx, target)
		for ; err == nil && switchCount > 0; switchCount-- {
			if route, err = a.TransferLeader(ctx, route.Partition.Id, DrawElement(i.Scheduler, route.Partition.Voters...)); err == nil {
				err = i.Operator.Host.Sleep(ctx, i.DrawDuration(0, maxInterval))
			}
		}
		return err
	})
}

func (i *Injector) drainNode(target *Machine) {
	i.StartOperation("drain", func(ctx context.Context, a *admin.Admin) error {
		return a.Drain(ctx, target.ID)
	})
	i.SchedulePending(i.DrawDuration(0, 2*time.Second), func() {
		i.StartOperation("undrain", func(ctx context.Context, a *admin.Admin) error {
			return a.Undrain(ctx, target.ID)
		})
	})
}

func (i *Injector) SplitPartition(*Machine) {
	key := DrawElement(i.Scheduler, i.Operator.SplitKeys...)
	i.StartOperation("split", func(ctx context.Context, a *admin.Admin) error {
		_, err := a.SplitPartition(ctx, key)
		return err
	})
}

func (i *Injector) moveReplica(target *Machine) {
	i.StartOperation("replica_move", func(ctx context.Context, a *admin.Admin) error {
		route, err := i.locateRandomPartition(ctx, target)
		if err != nil {
			return err
		}
		// With 3 nodes there is no free destination, and the leader must refuse.
		destination := i.DrawMachine()
		for _, m := range i.Machines {
			if route.Partition.HasReplica(destination.ID) {
				destination = m
			}
		}
		_, err = a.MoveReplica(ctx, route.Partition.Id, DrawElement(i.Scheduler, route.Partition.ListReplicas()...), destination.ID)
		return err
	})
}
