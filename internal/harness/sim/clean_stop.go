package sim

import (
	"time"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/client"
	"github.com/handoffdb/handoffdb/internal/cluster/cleanstop"
	"github.com/handoffdb/handoffdb/internal/node"
)

// startReceiptKeeper runs the keeper of p on a host of its own, which the faults of the node's links spare.
func (p *Process) startReceiptKeeper() {
	p.KeeperHost = p.AddHost()
	p.KeeperHost.Go(func() { cleanstop.RunKeeper(p.KeeperHost.Ctx, p.getReceiptConfig()) })
}

func (p *Process) getReceiptConfig() cleanstop.Config {
	return cleanstop.Config{
		Node: p.Node, Process: p.describeProcess(), Logger: p.machine.newLogger(p.machine.ID), ImportProcesses: p.importProcesses,
		GetClientConfig: func() client.Config { return client.Config{Endpoints: []string{p.machine.Config.Node.Address}} },
	}
}

func (p *Process) importProcesses(processes []*api.NodeProcess) {
	if p.hasClones {
		p.admission.table.ImportProcesses(&api.RecoveryReply{Processes: processes})
		return
	}
	for _, process := range processes {
		p.machine.admitIncarnation(process.NodeId, int(process.Epoch))
	}
}

// TerminateProcess does what SIGTERM does, in a cluster with ClusterConfig.KeepsReceipts. It calls
// done once the process has ended, for whatever reason.
func (m *Machine) TerminateProcess(done func()) {
	const drainPollInterval = 5 * time.Millisecond
	p, startTime := m.Process, m.Now
	if p == nil || p.isTerminating {
		done()
		return
	}
	m.RecordFault("termination", "n%d", m.ID)
	p.isTerminating = true
	p.KeeperHost.Go(func() {
		defer done()
		state, ctx := node.DrainRunning, p.KeeperHost.Ctx
		for drain := p.Node.StartShutdownDrain(); state < node.DrainComplete && p.KeeperHost.Sleep(ctx, drainPollInterval) == nil; {
			state = drain.PollState(m.Now - startTime)
		}
		if state == node.DrainComplete && ctx.Err() == nil {
			if count, err := cleanstop.StoreReceipt(ctx, p.getReceiptConfig()); err == nil && count > 0 {
				m.Counters["stop_receipts"]++
			}
		}
		if m.Process == p {
			m.endProcess(CrashKill)
		}
	})
}

// IsolateKeeper keeps the current or the next process of target from the metadata partition.
func (i *Injector) IsolateKeeper(target *Machine) {
	i.RecordFault("isolated_keeper", "n%d", target.ID)
	cut := i.Network.AddFilter(i.DrawBool(0.5), func(p *Packet) bool { return target.Process != nil && p.InvolvesEndpoint(target.Process.KeeperHost.ID) })
	i.SchedulePending(2*i.DrawFaultDuration(), func() { i.Network.RemoveFilter(cut) })
}

// TerminateNode stops target cleanly, and starts it again later.
func (i *Injector) TerminateNode(target *Machine) {
	i.PendingCount++
	target.TerminateProcess(func() {
		i.SchedulePending(i.DrawFaultDuration(), target.StartProcess)
		i.PendingCount--
	})
}
