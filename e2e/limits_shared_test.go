package e2e

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"math"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/api/gateway"
	"github.com/handoffdb/handoffdb/client"
)

// These actions of TestRequestsAtLimitsNeverCrashOrStallNodes reach the limits that clients
// share. A loop's memory exceeds that test's cap, so TestAdmittedTransactionsCannotOutgrowMemoryLimit
// lowers it. TestLeakedConnectionsDoNotStopNodes and package gateway reach the remaining ones.

// runConcurrently calls task with each index below count, in at most parallelism goroutines.
func (r *limitsRun) runConcurrently(count, parallelism int, task func(index int) error) {
	r.t.Helper()
	var group errgroup.Group
	group.SetLimit(parallelism)
	for index := range count {
		group.Go(func() error { return task(index) })
	}
	r.requireSuccess(group.Wait())
}

func (r *limitsRun) requireNoCapacity(err error, limit string) {
	r.t.Helper()
	if !errors.Is(err, client.ErrNoCapacity) || !strings.Contains(err.Error(), limit) {
		r.t.Fatalf("error is %v, expected ErrNoCapacity with the limit %q", err, limit)
	}
}

// openAllLargeTransactions reaches the limit of partition 1.
func (r *limitsRun) openAllLargeTransactions() {
	const maxCount, spillBytes = 1024, 256 << 10
	opened, value := make([]*client.Txn, maxCount+1), make([]byte, spillBytes)
	open := func(index int) error {
		opened[index] = r.store.Begin(client.WithTimeout(api.MaxTimeout))
		return errors.Join(opened[index].Put(r.ctx, fmt.Appendf(nil, "e%04d", index), value), opened[index].Flush(r.ctx))
	}
	r.runConcurrently(maxCount, 8, func(index int) error {
		err := open(index)
		// The commits of earlier actions count until their rows are moved.
		for errors.Is(err, client.ErrNoCapacity) || errors.As(err, new(*client.OverloadedError)) {
			err = open(index)
		}
		return err
	})
	r.requireNoCapacity(open(maxCount), "1024 large transactions")
	r.requireSuccess(opened[0].Commit(r.ctx))
	for _, txn := range opened {
		txn.Rollback()
	}
	r.requireSuccess(r.store.Apply(r.ctx, client.RequireEqual([]byte("e0000"), value), client.RequireAbsent([]byte("e0001"))))
}

// abandonManyLocks sends statements that lock long keys and then wait for a held one, each
// without awaiting the previous. Package client would end the transaction after the first.
// They give up their locks while they wait for an older holder. TestLocksOfAbandonedRequestsAreLimited
// reaches the limit with a younger one, which a real leader would abort too soon.
func (r *limitsRun) abandonManyLocks() {
	// The locks of five statements would exceed 16 MiB.
	const statementCount, keyCount = 6, 900
	holder := r.begin(r.store, rows{"held": "1"})
	defer holder.Rollback()
	id := api.NewTransactionID(time.Now().UnixNano(), r.random.Uint64(), 1)
	var requests []*api.Request
	for sequence := range uint64(statementCount) {
		statement := &api.Statement{Header: &api.TransactionHeader{Id: id[:], Priority: math.MaxInt64, Sequence: sequence + 1, TimeoutMs: 60_000, Started: true}}
		for index := range keyCount {
			statement.Mutations = append(statement.Mutations, &api.Mutation{Key: fmt.Appendf(nil, "f%d%0*d", sequence, api.MaxKeyBytes-2, index)})
		}
		statement.Mutations = append(statement.Mutations, &api.Mutation{Key: []byte("held")})
		requests = append(requests, &api.Request{Body: &api.Request_Statement{Statement: statement}})
	}
	requests[statementCount-1].TimeoutMs = 3000
	if actual := r.callLeader(requests...); string(actual.BusyKey.GetKey()) != "held" {
		r.t.Fatalf("the response is {%v}, expected a wait for the held key within the limit of locks", actual)
	}
}

// readLargeRowsConcurrently asks for more than the memory for results, and for more scans
// than one connection of a gateway may run.
func (r *limitsRun) readLargeRowsConcurrently() {
	const readCount, scanCount = 160, 80
	key := listLargeKeys(r.drawPrefixes()[0])[0]
	target, expected := gateway.NewGatewayClient(r.dialGateway(1+r.random.Uint64N(3))), formatLargeValue(r.numbers[string(key)])
	scanKey := func() ([]byte, error) {
		stream, err := target.Scan(r.ctx, &gateway.ScanRequest{Range: &gateway.Range{Start: key, End: api.GetKeySuccessor(key)}})
		var value []byte
		for err == nil {
			var page *gateway.ScanResponse
			if page, err = stream.Recv(); len(page.GetRows()) > 0 {
				value = page.Rows[0].Value
			}
		}
		if errors.Is(err, io.EOF) {
			err = nil
		}
		return value, err
	}
	r.runConcurrently(readCount+scanCount, -1, func(index int) (err error) {
		var actual []byte
		switch {
		case index < scanCount:
			actual, err = scanKey()
		case index%2 == 0:
			actual, _, err = r.store.Get(r.ctx, key)
		default:
			var response *gateway.GetResponse
			response, err = target.Get(r.ctx, &gateway.GetRequest{Key: key})
			actual = response.GetValue()
		}
		if err == nil && !bytes.Equal(actual, expected) {
			err = fmt.Errorf("read %d of key %q has value %.24q, expected %.24q", index, key, actual, expected)
		}
		return err
	})
}
