package txn

import (
	"fmt"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"github.com/handoffdb/handoffdb/api"
)

// A statement marker or a settling status query stores a record for the retention, and frees
// no space. On an exhausted disk, a transaction's first such record therefore needs a token of
// its loop's budget. Without one, the request is refused and the transaction stays undecided.
// Later records need none, so a transaction that has begun can always end.

// The budget of a loop. At about 20 bytes per transaction, it stores less than 2 MiB.
const (
	exhaustedRecordBurst         = 4096
	exhaustedRecordsPerRetention = 1 << 16
)

func (m *Manager) needsRecordToken() bool {
	shortage := m.getDiskShortage()
	return shortage.State == api.DiskState_DISK_STATE_EXHAUSTED && !shortage.IsTemporary
}

func (r *Resources) takeRecordToken() bool {
	if r.exhaustedRecords == nil {
		r.exhaustedRecords = rate.NewLimiter(rate.Every(r.Settings.Retention/exhaustedRecordsPerRetention), exhaustedRecordBurst)
	}
	return r.exhaustedRecords.AllowN(time.Unix(0, int64(r.Loop.Now())), 1)
}

func (m *Manager) newBudgetRefusal() *api.Response {
	shortage := m.getDiskShortage()
	return m.newShedResponse(fmt.Sprintf("node %d has too little disk space, so partition %d records few transactions other than deletes", shortage.NodeID, m.id), diskFullRetryDelay)
}

// refuseIfMarkerExceedsBudget answers the first statement of c, and reports true, if its marker may not be logged.
func (m *Manager) refuseIfMarkerExceedsBudget(c *context) (isRefused bool) {
	if !m.needsRecordToken() || hasOnlyDeletes(c.call.GetRequest().GetStatement().Mutations) || m.takeRecordToken() {
		return false
	}
	refusal := m.newBudgetRefusal()
	refusal.Error.DiskFull = true
	m.respond(c, refusal)
	m.removeIfEmpty(c)
	return true
}

// hasOnlyDeletes is false for no mutations.
func hasOnlyDeletes(mutations []*api.Mutation) bool {
	isOtherKind := func(mutation *api.Mutation) bool { return mutation.Kind != api.MutationKind_MUTATION_KIND_DELETE }
	return len(mutations) > 0 && !slices.ContainsFunc(mutations, isOtherKind)
}

// refuseIfStatusExceedsBudget answers call, and reports true, if the abort of a transaction without
// a context or record may not be logged. The refusal lacks DiskFull, so every client repeats its
// query. A prepared sender holds locks, and is exempt.
func (m *Manager) refuseIfStatusExceedsBudget(call Call, status *api.Status) (isRefused bool) {
	if status.Prepared || !m.needsRecordToken() || m.hasStatementMarker(api.TransactionID(status.TransactionId)) || m.takeRecordToken() {
		return false
	}
	call.Respond(m.newBudgetRefusal())
	return true
}

// removeIfEmpty removes c, which may be nil, if its refused request has left nothing in it. The
// context would otherwise expire, and a resent commit would then log that abort.
func (m *Manager) removeIfEmpty(c *context) {
	if c != nil && c.state == stateOpen && c.call == nil && c.GetLockCount()+c.writes.byteCount+c.spilledBytes == 0 {
		m.removeContext(c)
	}
}
