package txn

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/protocol/logpb"
	"github.com/handoffdb/handoffdb/internal/txn/service/servicetest"
)

// leaderChanges are the events between two copies of a statement that keep its context.
var leaderChanges = map[string]func(*fixture){
	"same leader":     func(*fixture) {},
	"switch":          (*fixture).switchLeader,
	"declined switch": func(f *fixture) { f.declineSwitch(func() {}) },
}

// newQueueFixture stores the rows key0 to key9.
func newQueueFixture(t *testing.T) *fixture {
	f := newFixture(t)
	for index := range 10 {
		f.requireState(f.begin().commit(newPut(fmt.Sprint("key", index), "job")), committed)
	}
	return f
}

// beginDetached returns a transaction whose next request is the first statement of a gateway's caller.
func (f *fixture) beginDetached() *testTransaction {
	t := f.begin()
	t.header.Sequence = 1<<api.StatementNumberShift - 1
	return t
}

func (t *testTransaction) resend(statement *api.Statement) *servicetest.Call {
	t.header.Sequence--
	return t.execute(statement)
}

func (f *fixture) listKeys() (keys []string) {
	for _, row := range f.send(&api.Request{Body: &api.Request_Read{Read: &api.Read{Range: &api.RangeRead{}}}}).Response.GetResult().GetRows() {
		keys = append(keys, string(row.Key))
	}
	return keys
}

func newRangeDelete(start, end string, limit uint32) *api.Statement {
	return &api.Statement{Range: &api.RangeRead{Start: []byte(start), End: []byte(end), Limit: limit, Delete: true}}
}

func TestCopyOfLimitedDeleteDeletesNoFurtherRow(t *testing.T) {
	for name, changeLeader := range leaderChanges {
		for isReverse, expected := range map[bool][]string{false: {"key7", "key8", "key9"}, true: {"key0", "key1", "key2"}} {
			t.Run(fmt.Sprintf("%s, reverse %t", name, isReverse), func(t *testing.T) {
				f := newQueueFixture(t)
				consumer, statement := f.beginDetached(), newRangeDelete("key", "kez", 7)
				statement.Range.Reverse = isReverse
				resumeKey := consumer.execute(statement).Response.GetResult().GetResumeKey()
				require.NotEmpty(t, resumeKey)
				changeLeader(f)
				require.Equal(t, resumeKey, consumer.resend(statement).Response.GetResult().GetResumeKey())
				f.requireState(consumer.commit(), committed)
				require.Equal(t, expected, f.listKeys())
			})
		}
	}
}

func TestNextDeleteWithSameRangeDeletesNextPage(t *testing.T) {
	f := newQueueFixture(t)
	consumer := f.begin()
	consumer.execute(newRangeDelete("key", "kez", 4))
	consumer.execute(newRangeDelete("key", "kez", 4))
	f.requireState(consumer.commit(), committed)
	require.Equal(t, []string{"key8", "key9"}, f.listKeys())
}

func TestCopyOfStatementDoesNotUndoItsRangeDelete(t *testing.T) {
	for name, changeLeader := range leaderChanges {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			writer, statement := f.begin(), newRangeDelete("key", "kez", 0)
			statement.Mutations = []*api.Mutation{newPut("key1", "deleted")}
			writer.execute(statement)
			changeLeader(f)
			// The commit replaces the copy before that has read a page.
			f.submit(&api.Request{Body: &api.Request_Statement{Statement: statement}})
			f.requireState(writer.commit(), committed)
			require.Empty(t, f.listKeys())
		})
	}
}

func TestSplitOfDeletedPageAbortsOnlyUnansweredDetachedDelete(t *testing.T) {
	testCases := []struct {
		name       string
		splitKey   string
		isDetached bool
		send       func(*testTransaction) *servicetest.Call
		expected   api.TransactionState
	}{
		{"copy", "key2", true, func(t *testTransaction) *servicetest.Call { return t.resend(newRangeDelete("key", "key2", 4)) }, aborted},
		{"copy without the range", "key2", true, func(t *testTransaction) *servicetest.Call { return t.resend(&api.Statement{}) }, aborted},
		{"commit without the answer", "key2", true, func(t *testTransaction) *servicetest.Call { t.header.Epoch = 0; return t.commit() }, aborted},
		{"next page without the answer", "key2", true, func(t *testTransaction) *servicetest.Call {
			t.header.Epoch, t.header.Sequence = 0, 2<<api.StatementNumberShift-1
			return t.execute(newRangeDelete("key", "key2", 4))
		}, aborted},
		{"commit with the answer", "key2", true, func(t *testTransaction) *servicetest.Call { return t.commit() }, committed},
		{"copy after a split beyond the page", "key6", true, func(t *testTransaction) *servicetest.Call {
			t.resend(newRangeDelete("key", "key6", 4))
			return t.commit()
		}, committed},
		{"repetition by a Go client", "key2", false, func(t *testTransaction) *servicetest.Call {
			t.header.Epoch = 0
			t.execute(newRangeDelete("key", "key2", 0))
			return t.commit()
		}, committed},
	}
	for _, testCase := range testCases {
		t.Run(testCase.name, func(t *testing.T) {
			f := newQueueFixture(t)
			consumer := f.begin()
			if testCase.isDetached {
				consumer = f.beginDetached()
			}
			consumer.execute(newRangeDelete("key", "kez", 4))
			f.switchLeader()
			f.Partition.State.Partition.End = []byte(testCase.splitKey)
			f.requireState(testCase.send(consumer), testCase.expected)
		})
	}
}

// Expected to fail: a planned switch must abort no transaction. Executing the copy instead could exceed its limit.
func TestKnownIssueCopyOfDeleteAbortsAfterHandoffOfFormatVersion4(t *testing.T) {
	f := newQueueFixture(t)
	consumer, writer := f.beginDetached(), f.beginDetached()
	consumer.execute(newRangeDelete("key", "kez", 4))
	writer.putRow("other", "written")
	for _, c := range f.manager.transactions.Members() {
		c.effects = requestEffects{progress: logpb.RequestProgress_REQUEST_PROGRESS_UNKNOWN}
	}
	f.switchLeader()
	f.requireAbort(consumer.resend(newRangeDelete("key", "kez", 4)), api.AbortCause_ABORT_CAUSE_CONFLICT)
	writer.resend(&api.Statement{Mutations: []*api.Mutation{newPut("other", "written")}})
	f.requireState(writer.commit(), committed)
}

func TestCopyOfGoClientsDeleteContinuesAfterHandoffOfFormatVersion4(t *testing.T) {
	for key, expected := range map[string]api.TransactionState{"other": committed, "key1": aborted} {
		f := newQueueFixture(t)
		consumer, statement := f.begin(), newRangeDelete("key", "kez", 0)
		statement.Mutations = []*api.Mutation{newPut(key, "written")}
		consumer.execute(statement)
		for _, c := range f.manager.transactions.Members() {
			c.effects = requestEffects{progress: logpb.RequestProgress_REQUEST_PROGRESS_UNKNOWN}
		}
		f.switchLeader()
		consumer.resend(statement)
		if f.requireState(consumer.commit(), expected); expected == committed {
			require.Equal(t, []string{key}, f.listKeys())
		}
	}
}
