package sim

import (
	"errors"
	"fmt"

	"github.com/handoffdb/handoffdb/client"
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
func (i *injector) startPendingTask(h *host, body func()) {
	i.pendingCount++
	h.Go(func() {
		body()
		i.pendingCount--
	})
}

// connectHostClients connects count clients of a new host, each with its own routes and permits.
func (i *injector) connectHostClients(count int) (h *host, clients []*client.Client) {
	h = i.addHost()
	i.requireSuccess("connect", i.waitForTask("the connections", h.startTask(func() error {
		for range count {
			clients = append(clients, h.connectClient(i.getClientConfig()))
		}
		return nil
	})))
	i.workloadHosts = append(i.workloadHosts, h)
	return h, clients
}

func (i *injector) waitForPendingTasks() {
	i.waitUntil("all faults and tasks end", func() error {
		if i.pendingCount > 0 {
			return fmt.Errorf("%d remain", i.pendingCount)
		}
		return nil
	})
}

// checkUniquePayments ends the network's faults. It requires that each payment is applied
// wholly and once, or not at all, as its status and all its definite results say.
func (i *injector) checkUniquePayments(payments []*uniquePayment) {
	i.network.faults, i.network.getDelay = networkFaults{}, nil
	i.waitForPendingTasks()
	i.waitUntilHealthy()
	store, values := i.control.connectClient(i.getClientConfig()), map[string]string{}
	ctx := i.control.newTimeoutContext(livenessTimeout)
	for row, err := range store.Scan(ctx, nil, nil) {
		i.requireSuccess("scan", err)
		values[string(row.Key)] = string(row.Value)
	}
	for _, p := range payments {
		status, err := store.GetStatus(i.control.newTimeoutContext(livenessTimeout), p.id)
		i.requireSuccess("get a status", err)
		i.counters["payments_"+string(status)]++
		var expected [2]string
		if status == client.StatusCommitted {
			expected = [2]string{"-1", "1"}
		}
		actual := [2]string{values[string(p.payer)], values[string(p.payee)]}
		i.require(actual == expected, "payment %s is %s, and its keys have the values %q, expected %q", p.id, status, actual, expected)
		for _, result := range p.results {
			_, isUnknown := errors.AsType[*client.OutcomeUnknownError](result)
			i.require(isUnknown || (result == nil) == (status == client.StatusCommitted), "payment %s is %s, but its commit returned %v", p.id, status, result)
		}
	}
	i.waitUntilConverged()
}
