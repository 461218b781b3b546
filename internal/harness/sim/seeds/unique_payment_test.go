package seeds

import (
	"errors"
	"fmt"

	"github.com/handoffdb/handoffdb/client"
	"github.com/handoffdb/handoffdb/internal/harness/sim"
)

// uniquePayment moves 1 between two keys that nothing else writes, so their values show
// how often each half was applied.
type uniquePayment struct {
	id           client.TransactionID
	payer, payee []byte
	// results holds what each commit call has returned.
	results []error
}

func (p *uniquePayment) listOperations() []client.Operation {
	return []client.Operation{client.Add(p.payer, -1), client.Add(p.payee, 1)}
}

// startPendingTask runs body on h, and makes waitForPendingTasks wait for it.
func startPendingTask(i *sim.Injector, h *sim.Host, body func()) {
	i.PendingCount++
	h.Go(func() {
		body()
		i.PendingCount--
	})
}

// connectHostClients connects count clients of a new host, each with its own routes and permits.
func connectHostClients(i *sim.Injector, count int) (h *sim.Host, clients []*client.Client) {
	h = i.AddHost()
	i.RequireSuccess("connect", i.WaitForTask("the connections", h.StartTask(func() error {
		for range count {
			clients = append(clients, h.ConnectClient(i.GetClientConfig()))
		}
		return nil
	})))
	i.WorkloadHosts = append(i.WorkloadHosts, h)
	return h, clients
}

func waitForPendingTasks(i *sim.Injector) {
	i.WaitUntil("all faults and tasks end", func() error {
		if i.PendingCount > 0 {
			return fmt.Errorf("%d remain", i.PendingCount)
		}
		return nil
	})
}

// checkUniquePayments ends the network's faults. It requires that each payment is applied
// wholly and once, or not at all, as its status and all its definite results say.
func checkUniquePayments(i *sim.Injector, payments []*uniquePayment) {
	i.Network.Faults, i.Network.GetDelay = sim.NetworkFaults{}, nil
	waitForPendingTasks(i)
	i.WaitUntilHealthy()
	store, values := i.Control.ConnectClient(i.GetClientConfig()), map[string]string{}
	ctx := i.Control.NewTimeoutContext(sim.LivenessTimeout)
	for row, err := range store.Scan(ctx, nil, nil) {
		i.RequireSuccess("scan", err)
		values[string(row.Key)] = string(row.Value)
	}
	for _, p := range payments {
		status, err := store.GetStatus(i.Control.NewTimeoutContext(sim.LivenessTimeout), p.id)
		i.RequireSuccess("get a status", err)
		i.Counters["payments_"+string(status)]++
		var expected [2]string
		if status == client.StatusCommitted {
			expected = [2]string{"-1", "1"}
		}
		actual := [2]string{values[string(p.payer)], values[string(p.payee)]}
		i.Require(actual == expected, "payment %s is %s, and its keys have the values %q, expected %q", p.id, status, actual, expected)
		for _, result := range p.results {
			_, isUnknown := errors.AsType[*client.OutcomeUnknownError](result)
			i.Require(isUnknown || (result == nil) == (status == client.StatusCommitted), "payment %s is %s, but its commit returned %v", p.id, status, result)
		}
	}
	i.WaitUntilConverged()
}
