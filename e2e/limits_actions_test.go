package e2e

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"iter"
	"maps"
	"math"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/client"
	"github.com/handoffdb/handoffdb/internal/transport"
)

// The large rows lie in [largeRowStart, largeRowEnd), on both sides of the split key "m".
var largeRowStart, largeRowEnd = []byte("l"), []byte("n")

// largeSuffix follows the integer of a large row. It is the longest that Add accepts.
var largeSuffix = bytes.Repeat([]byte(" "), api.MaxValueBytes-20)

func formatLargeValue(number int64) []byte { return api.FormatInteger(number, largeSuffix) }

// listLargeKeys returns the keys of the large rows with each of prefixes, "l" or "m".
func listLargeKeys(prefixes ...string) (keys [][]byte) {
	for _, prefix := range prefixes {
		for index := range *limitsRowCount {
			keys = append(keys, fmt.Appendf(nil, "%s%05d", prefix, index))
		}
	}
	return keys
}

func (r *limitsRun) drawPrefixes() []string {
	return [][]string{{"l"}, {"m"}, {"l", "m"}}[r.random.IntN(3)]
}

func (r *limitsRun) runTransaction(body func(*client.Txn) error) {
	r.t.Helper()
	r.requireSuccess(r.store.Run(r.ctx, body, client.WithTimeout(time.Hour)))
}

// requireRefusal checks that err is an InvalidError that names limit.
func (r *limitsRun) requireRefusal(err error, limit any) {
	r.t.Helper()
	if _, isInvalid := errors.AsType[*client.InvalidError](err); !isInvalid || !strings.Contains(err.Error(), fmt.Sprint(limit)) {
		r.t.Fatalf("error is %v, expected an InvalidError that names the limit %v", err, limit)
	}
}

func (r *limitsRun) requireLargeRows(scan func(context.Context, []byte, []byte) iter.Seq2[client.Row, error], expected map[string]int64) {
	r.t.Helper()
	rowCount := 0
	for row, err := range scan(r.ctx, largeRowStart, largeRowEnd) {
		r.requireSuccess(err)
		if number, exists := expected[string(row.Key)]; !exists || !bytes.Equal(row.Value, formatLargeValue(number)) {
			r.t.Fatalf("key %q has value %.24q, expected found = %t and number %d", row.Key, row.Value, exists, number)
		}
		rowCount++
	}
	if rowCount != len(expected) {
		r.t.Fatalf("the scan has %d rows, expected %d", rowCount, len(expected))
	}
}

// restoreLargeRows writes the missing large rows in one transaction.
func (r *limitsRun) restoreLargeRows() {
	missing := slices.DeleteFunc(listLargeKeys("l", "m"), func(key []byte) bool { return r.numbers[string(key)] != 0 })
	number := 1e6 + r.random.Int64N(1e6)
	r.runTransaction(func(txn *client.Txn) (err error) {
		for index := 0; index < len(missing) && err == nil; index++ {
			r.numbers[string(missing[index])] = number
			err = txn.Put(r.ctx, missing[index], formatLargeValue(number))
		}
		return err
	})
}

// rotateSnapshots keeps one or two snapshots open.
func (r *limitsRun) rotateSnapshots() {
	if len(r.snapshots) > 0 && r.random.IntN(2) == 0 {
		return
	}
	if len(r.snapshots) == 2 {
		r.closeOldestSnapshot()
	}
	snapshot, err := r.store.OpenSnapshot(r.ctx, nil, nil, client.WithTimeout(time.Hour))
	r.requireSuccess(err)
	r.snapshots = append(r.snapshots, expectedSnapshot{snapshot, maps.Clone(r.numbers)})
}

func (r *limitsRun) closeOldestSnapshot() {
	r.requireLargeRows(r.snapshots[0].Scan, r.snapshots[0].numbers)
	r.snapshots[0].Close()
	r.snapshots = r.snapshots[1:]
}

func (r *limitsRun) deleteLargeRows() {
	var deletes []client.Operation
	for _, key := range listLargeKeys(r.drawPrefixes()...) {
		deletes = append(deletes, client.Delete(key))
		delete(r.numbers, string(key))
	}
	r.requireSuccess(r.store.Apply(r.ctx, deletes...))
	r.requireLargeRows(r.store.Scan, r.numbers)
}

func (r *limitsRun) addToLargeRows() {
	const limitCount = 16
	keys := listLargeKeys(r.drawPrefixes()[0])
	r.random.Shuffle(len(keys), func(a, b int) { keys[a], keys[b] = keys[b], keys[a] })
	for _, delta := range []int64{3, -1} {
		var adds []client.Operation
		for _, key := range keys {
			adds = append(adds, client.Add(key, delta))
		}
		r.requireRefusal(r.store.Apply(r.ctx, adds...), "16 MiB")
		r.requireRefusal(r.store.Apply(r.ctx, adds[:limitCount+1]...), "16 MiB")
		r.requireSuccess(r.store.Apply(r.ctx, adds[:limitCount]...))
		for _, key := range keys[:limitCount] {
			r.numbers[string(key)] += delta
		}
	}
}

func (r *limitsRun) checkManyConditions() {
	const conditionCount = 60_000
	keys := listLargeKeys(r.drawPrefixes()[0])
	operations := []client.Operation{client.Add(keys[0], 1)}
	for range conditionCount {
		operations = append(operations, client.RequirePresent(keys[1+r.random.IntN(len(keys)-1)]))
	}
	r.requireSuccess(r.store.Apply(r.ctx, operations...))
	r.numbers[string(keys[0])]++
	err := r.store.Apply(r.ctx, append(operations, client.RequireAbsent(keys[len(keys)-1]))...)
	if failed, isFailed := errors.AsType[*client.ConditionError](err); !isFailed || !bytes.Equal(failed.Key, keys[len(keys)-1]) {
		r.t.Fatalf("Apply returned %v, expected a failed condition on key %q", err, keys[len(keys)-1])
	}
}

func (r *limitsRun) readRepeatedKeys() {
	const repeatCount = 32
	key := listLargeKeys(r.drawPrefixes()[0])[0]
	r.runTransaction(func(txn *client.Txn) error {
		values, err := txn.GetMany(r.ctx, slices.Repeat([][]byte{key}, repeatCount)...)
		for index, value := range values {
			if !bytes.Equal(value.Value, formatLargeValue(r.numbers[string(key)])) {
				return fmt.Errorf("read %d of key %q has value %.24q, expected number %d", index, key, value.Value, r.numbers[string(key)])
			}
		}
		return err
	})
}

// upgradeManyLocks holds more key bytes than a peer message, through a switch and a prepare.
func (r *limitsRun) upgradeManyLocks() {
	// A multiple of batchKeyCount reaches the escalation threshold, so that no shared lock
	// is held at that moment.
	const batchCount, batchKeyCount = 400, 23
	txn, value := r.store.Begin(), []byte(strconv.Itoa(r.random.Int()))
	defer txn.Rollback()
	for batchIndex := range batchCount {
		var keys [][]byte
		for index := range batchKeyCount {
			keys = append(keys, fmt.Appendf(nil, "a%0*d", api.MaxKeyBytes-1, batchIndex*batchKeyCount+index))
		}
		_, err := txn.GetMany(r.ctx, keys...)
		r.requireSuccess(err)
		_, err = txn.GetManyForUpdate(r.ctx, keys...)
		r.requireSuccess(err)
	}
	r.switchLeaders(1 + r.random.Uint64N(3))
	r.requireSuccess(txn.Commit(r.ctx, client.Put([]byte("b"), value), client.Put([]byte("x"), value)))
	r.requireSuccess(r.store.Apply(r.ctx, client.RequireEqual([]byte("b"), value), client.RequireEqual([]byte("x"), value)))
}

// queueLargeCommits lets commits of almost the largest size wait for one lock.
func (r *limitsRun) queueLargeCommits() {
	const commitCount = 16
	key, filler := []byte("queue"), make([]byte, api.MaxValueBytes)
	holder := r.begin(r.store, rows{string(key): "0"})
	var results []<-chan error
	for range commitCount {
		results = append(results, startTask(func() error {
			return r.store.Apply(r.ctx, client.Add(key, 1), client.Put([]byte("r1"), filler), client.Put([]byte("r2"), filler), client.Put([]byte("r3"), filler))
		}))
	}
	r.requireWaiter(holder.ID(), results[0])
	r.requireSuccess(holder.Commit(r.ctx))
	for _, result := range results {
		r.requireSuccess(<-result)
	}
	r.requireSuccess(r.store.Apply(r.ctx, client.RequireEqual(key, []byte(strconv.Itoa(commitCount)))))
}

func (r *limitsRun) sendBoundarySizes() {
	key, value := bytes.Repeat([]byte("k"), api.MaxKeyBytes), bytes.Repeat([]byte{byte(r.random.Int())}, api.MaxValueBytes)
	r.requireSuccess(r.store.Put(r.ctx, key, value))
	r.requireRefusal(r.store.Put(r.ctx, append(key, 'k'), nil), api.MaxKeyBytes)
	r.requireRefusal(r.store.Put(r.ctx, key, append(value, 0)), api.MaxValueBytes)
	r.requireSuccess(r.store.Apply(r.ctx, client.RequireEqual(key, value)))

	// Each operation counts 40 bytes and its key of 8.
	const maxOperationBytes = api.MaxRequestBytes - 64<<10
	var deletes []client.Operation
	prefix := []string{"d", "y"}[r.random.IntN(2)]
	for index := range maxOperationBytes/48 + 1 {
		deletes = append(deletes, client.Delete(fmt.Appendf(nil, "%s%07d", prefix, index)))
	}
	r.requireSuccess(r.store.Put(r.ctx, []byte(prefix+"0000001"), value))
	r.requireRefusal(r.store.Apply(r.ctx, deletes...), maxOperationBytes)
	r.requireSuccess(r.store.Apply(r.ctx, deletes[1:]...))
	r.requireSuccess(r.store.Apply(r.ctx, client.RequireAbsent([]byte(prefix+"0000001"))))

	r.requireRefusal(r.store.Begin(client.WithTimeout(api.MaxTimeout+1)).Put(r.ctx, key, nil), api.MaxTimeout)
	r.requireSuccess(r.store.Run(r.ctx, func(txn *client.Txn) error { return txn.Delete(r.ctx, key) }, client.WithTimeout(api.MaxTimeout)))
	_, err := r.store.OpenSnapshot(r.ctx, nil, nil, client.WithTimeout(api.MaxTimeout+1))
	r.requireRefusal(err, api.MaxTimeout)
	snapshot, err := r.store.OpenSnapshot(r.ctx, nil, nil, client.WithTimeout(api.MaxTimeout))
	r.requireSuccess(err)
	snapshot.Close()
}

// sendBoundarySums adds up to and beyond both ends of the 64-bit range, and to a value
// whose suffix is one byte too long.
func (r *limitsRun) sendBoundarySums() {
	key := []byte([]string{"sum", "balance"}[r.random.IntN(2)])
	for _, bound := range []struct{ sum, delta int64 }{{math.MaxInt64, 1}, {math.MinInt64, -1}} {
		r.requireSuccess(r.store.Put(r.ctx, key, formatLargeValue(bound.sum-bound.delta)))
		r.requireSuccess(r.store.Apply(r.ctx, client.Add(key, bound.delta)))
		r.requireRefusal(r.store.Apply(r.ctx, client.Add(key, bound.delta)), "overflows")
		r.requireSuccess(r.store.Apply(r.ctx, client.RequireEqual(key, formatLargeValue(bound.sum))))
	}
	r.requireSuccess(r.store.Put(r.ctx, key, append(formatLargeValue(1), ' ')))
	r.requireRefusal(r.store.Apply(r.ctx, client.Add(key, 1)), "too long")
}

// callLeader sends requests to partition 1 without the checks of package client, and
// returns the first response.
func (r *limitsRun) callLeader(requests ...*api.Request) *api.Response {
	for {
		route := r.locatePartition(1)
		conn, err := transport.Dial(r.ctx, r.Nodes[route.LeaderId-1].Address, transport.DialOptions{ClusterID: r.ID})
		r.requireSuccess(err)
		for index, request := range requests {
			request.Id, request.PartitionId, request.RangeGeneration = uint64(index+1), 1, route.Partition.RangeGeneration
			conn.Send(request)
			conn.Flush()
		}
		response := &api.Response{}
		r.requireSuccess(errors.Join(conn.Receive(response), conn.Close()))
		if code := response.GetError().GetCode(); code != api.ErrorCode_ERROR_CODE_NOT_LEADER && code != api.ErrorCode_ERROR_CODE_OVERLOADED {
			return response
		}
	}
}

func (r *limitsRun) sendBoundaryCounts() {
	listIDs := func(count int) (ids [][]byte) {
		for range count {
			id := api.NewTransactionID(time.Now().UnixNano(), r.random.Uint64(), 1)
			ids = append(ids, id[:])
		}
		return ids
	}
	newCommit := func(conditionCount, participantCount int) *api.Request {
		commit := &api.Commit{Header: &api.TransactionHeader{Id: listIDs(1)[0], Sequence: 1, TimeoutMs: 60_000}}
		commit.Conditions = slices.Repeat([]*api.Condition{{Kind: api.ConditionKind_CONDITION_KIND_PRESENT, Key: listLargeKeys("l")[0]}}, conditionCount)
		for index := range uint64(participantCount) {
			commit.Participants = append(commit.Participants, 1+index)
		}
		return &api.Request{Body: &api.Request_Commit{Commit: commit}}
	}
	newRequestsByLimit := []struct {
		limit      int
		newRequest func(count int) *api.Request
	}{
		{1 << 17, func(count int) *api.Request { return newCommit(count, 1) }},
		{api.MaxParticipants, func(count int) *api.Request { return newCommit(0, count) }},
		{api.MaxPageRows, func(count int) *api.Request {
			return &api.Request{Body: &api.Request_Read{Read: &api.Read{Keys: slices.Repeat(listLargeKeys("l")[:1], count)}}}
		}},
		{api.MaxReleaseIDs, func(count int) *api.Request {
			return &api.Request{Body: &api.Request_Release{Release: &api.Release{FencedIds: listIDs(count)}}}
		}},
	}
	accepted := []*api.Request{
		{Body: &api.Request_KeepAlive{KeepAlive: &api.KeepAlive{TransactionIds: listIDs(api.MaxRequestBytes/(api.TransactionIDBytes+2) - 2)}}},
		{Body: &api.Request_ListTransactions{ListTransactions: &api.ListTransactions{Limit: math.MaxUint32}}},
	}
	for _, limited := range newRequestsByLimit {
		accepted = append(accepted, limited.newRequest(limited.limit))
		actual := r.callLeader(limited.newRequest(limited.limit + 1)).GetError()
		if actual.GetCode() != api.ErrorCode_ERROR_CODE_INVALID || !strings.Contains(actual.Message, strconv.Itoa(limited.limit)) {
			r.t.Fatalf("error is {%v}, expected a refusal that names the limit %d", actual, limited.limit)
		}
	}
	for _, request := range accepted {
		if actual := r.callLeader(request).GetError(); actual != nil {
			r.t.Fatalf("%T at its limit has error {%v}", request.Body, actual)
		}
	}
}

// openAllSnapshots reaches the limit of partition 1, at which a further snapshot is refused.
func (r *limitsRun) openAllSnapshots() {
	const maxSnapshotCount = 1024
	opened := make([]*client.Snapshot, maxSnapshotCount-len(r.snapshots))
	var results []<-chan error
	for index := range opened {
		results = append(results, startTask(func() (err error) {
			opened[index], err = r.store.OpenSnapshot(r.ctx, nil, largeRowStart)
			return err
		}))
	}
	for _, result := range results {
		r.requireSuccess(<-result)
	}
	ctx, cancel := context.WithTimeout(r.ctx, stallTimeout)
	defer cancel()
	_, err := r.store.OpenSnapshot(ctx, nil, largeRowStart)
	if !errors.As(err, new(*client.OverloadedError)) || !strings.Contains(err.Error(), "1024 open snapshots") {
		r.t.Fatalf("snapshot %d returned %v, expected an OverloadedError that names the limit", maxSnapshotCount+1, err)
	}
	for _, snapshot := range opened {
		snapshot.Close()
	}
}
