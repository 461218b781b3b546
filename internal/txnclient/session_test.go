package txnclient

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/base/platform/platformtest"
	"github.com/handoffdb/handoffdb/internal/router"
	"github.com/handoffdb/handoffdb/internal/txn/lease"
)

// runSession calls body with a Session whose route cache holds one partition on the nodes 1 to 3.
func runSession(t *testing.T, body func(t *testing.T, script *platformtest.Script, session *Session, span *api.Descriptor)) {
	synctest.Test(t, func(t *testing.T) {
		whole := platformtest.NewRoute(1, 1, "", "")
		script := platformtest.NewScript(t, whole)
		routes, err := router.Connect(script.GetContext(), platformtest.Endpoints, nil, "")
		require.NoError(t, err)
		defer routes.Close()
		body(t, script, NewSession(Cluster{script, routes, t.Context()}), whole.Partition)
	})
}

// takeRound sleeps for a round, and returns its recipients. A dedicated connection is marked by "+".
func takeRound(script *platformtest.Script) (recipients []string) {
	script.TakeRenewals()
	time.Sleep(RenewalInterval)
	for _, renewal := range script.TakeRenewals() {
		recipients = append(recipients, renewal.Address[:2]+map[bool]string{true: "+"}[renewal.UsesDedicatedConnection])
	}
	return recipients
}

func TestShortTransactionsCauseNoRenewal(t *testing.T) {
	runSession(t, func(t *testing.T, script *platformtest.Script, session *Session, span *api.Descriptor) {
		for range 100 {
			entry := session.RegisterTransaction(session.AllocateNumber(), span, time.Hour)
			time.Sleep(firstRenewalAge - time.Millisecond)
			entry.EndRenewals()
		}
		time.Sleep(firstRenewalAge + time.Millisecond)
		require.Empty(t, script.TakeRenewals())
		require.True(t, session.IsIdle())
	})
}

func TestDedicatedConnectionIsOnlyForBusyClient(t *testing.T) {
	runSession(t, func(t *testing.T, script *platformtest.Script, session *Session, span *api.Descriptor) {
		session.RegisterTransaction(session.AllocateNumber(), span, time.Minute)
		time.Sleep(firstRenewalAge - time.Millisecond)
		require.Equal(t, []string{"n1", "n2", "n3"}, takeRound(script))
		for range busyRegistrationCount {
			session.RegisterTransaction(session.AllocateNumber(), span, time.Minute)
		}
		require.Equal(t, []string{"n1+", "n2+", "n3+"}, takeRound(script))
		time.Sleep(time.Minute)
		require.Empty(t, takeRound(script), "after the deadlines")
	})
}

func TestRenewalReachesNodesOfAllChildren(t *testing.T) {
	runSession(t, func(t *testing.T, script *platformtest.Script, session *Session, span *api.Descriptor) {
		const partCount = 20
		var parts []*api.Route
		for index := range uint64(partCount) {
			parts = append(parts, platformtest.NewRoute(index+1, partCount, fmt.Sprintf("%02d", index), fmt.Sprintf("%02d", index+1)))
		}
		last := parts[partCount-1].Partition
		parts[0].Partition.Start, last.End, last.Voters = nil, nil, []uint64{4, 5, 6}
		script.SetRoutes(parts...)
		script.Expect(platformtest.Step{Request: "n1 p1 locate", Response: &api.Response{Route: parts[0]}})
		_, err := session.cluster.Router.Call(t.Context(), router.NewLocateRequest(1), 0)
		require.NoError(t, err)
		session.RegisterTransaction(session.AllocateNumber(), span, time.Hour)
		time.Sleep(firstRenewalAge + time.Millisecond)
		require.Equal(t, []string{"n1", "n2", "n3", "n4", "n5", "n6"}, slices.Sorted(slices.Values(takeRound(script))))
	})
}

func TestRenewalNamesAllDrivenTransactionsWithinItsLimit(t *testing.T) {
	for _, count := range []uint64{1, api.MaxLeaseRanges, 60000} {
		var registrations []*Registration
		for index := range count {
			entry := &Registration{number: 1 + 3*index + index/100*1000}
			registrations = append(registrations, entry, entry)
		}
		renewal, table := &api.RenewLease{SessionId: 1, Sequence: 1, RangeBounds: encodeRanges(registrations)}, &lease.Table{}
		require.NoError(t, renewal.Validate())
		table.RenewLease(renewal, "", 0)
		for _, entry := range registrations {
			_, isNamed := table.GetRenewalAge(lease.Key{SessionID: 1, Number: entry.number}, 0)
			require.True(t, isNamed)
		}
		_, isGapNamed := table.GetRenewalAge(lease.Key{SessionID: 1, Number: 2}, 0)
		require.Equal(t, count > api.MaxLeaseRanges, isGapNamed)
	}
}

// lateSleeper delays the task of a Session, as a long run queue does.
type lateSleeper struct{ *platformtest.Script }

func (p lateSleeper) Sleep(ctx context.Context, duration time.Duration) error {
	return p.Script.Sleep(ctx, duration+5*time.Second)
}

func TestRequestsRenewLeaseWhileTaskIsLate(t *testing.T) {
	runSession(t, func(t *testing.T, script *platformtest.Script, session *Session, span *api.Descriptor) {
		session.cluster.Platform = lateSleeper{script}
		for range api.MaxLeaseRanges {
			session.RegisterTransaction(session.AllocateNumber(), span, time.Minute)
		}
		time.Sleep(6 * time.Second)
		script.TakeRenewals()
		session.AllocateNumber()
		for range 100 {
			time.Sleep(RenewalInterval / 50)
			session.RenewIfOverdue(script.GetMonotonicTime())
		}
		renewals := script.TakeRenewals()
		require.Len(t, renewals, 2*3)
		require.Equal(t, []uint64{1, api.MaxLeaseRanges + 1}, renewals[0].RangeBounds)
	})
}
