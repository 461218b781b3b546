package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/client"
)

// maxAbortRecords bounds the aborts that one process traces, at one status request
// per partition each, and those that a report lists.
const maxAbortRecords = 1000

// The values of AbortRecord.Attribution.
const (
	attributionSwitch   = "switch"
	attributionFailover = "failover"
	attributionUnknown  = "unknown"
)

// The values of PartitionEvidence.Takeover.
const (
	takeoverEarlier  = "earlier"
	takeoverPlanned  = "planned"
	takeoverFailover = "failover"
	takeoverUnknown  = "unknown"
)

// AbortRecord describes an attempt that aborted for another cause than a conflict.
type AbortRecord struct {
	Time                time.Time           `json:"time"`
	AttemptMilliseconds float64             `json:"attempt_ms"`
	TransactionID       string              `json:"transaction_id"`
	Cause               string              `json:"cause"`
	Attribution         string              `json:"attribution"`
	Partitions          []PartitionEvidence `json:"partitions"`
}

// PartitionEvidence is what a partition's leader reported just after an abort.
type PartitionEvidence struct {
	PartitionID uint64 `json:"partition_id"`
	LeaderID    uint64 `json:"leader_id"`
	Term        uint64 `json:"term"`
	// Takeover relates the start of Term to the attempt.
	Takeover string `json:"takeover"`
	Error    string `json:"error,omitempty"`
}

// AbortFigures holds the traced aborts of a run.
type AbortFigures struct {
	// FailoverAborts are the only aborts besides conflicts that SwitchAborts excludes.
	FailoverAborts uint64        `json:"failover_aborts"`
	AbortRecords   []AbortRecord `json:"abort_records,omitempty"`
}

// addAbortFigures keeps the records that count against a switch in preference to
// those of failovers.
func (f *AbortFigures) addAbortFigures(other AbortFigures) {
	f.FailoverAborts += other.FailoverAborts
	records := slices.Concat(f.AbortRecords, other.AbortRecords)
	getRank := func(record AbortRecord) int {
		return slices.Index([]string{attributionSwitch, attributionUnknown, attributionFailover}, record.Attribution)
	}
	slices.SortFunc(records, func(a, b AbortRecord) int { return cmp.Or(getRank(a)-getRank(b), a.Time.Compare(b.Time)) })
	f.AbortRecords = records[:min(len(records), maxAbortRecords)]
}

// period is a closed interval of this process's clock.
type period struct{ startTime, endTime time.Time }

// abortTracer asks the cluster why attempts aborted. It is safe for concurrent use.
type abortTracer struct {
	harness *Harness
	queries sync.WaitGroup

	mutex      sync.Mutex
	traceCount int
	figures    AbortFigures
}

// traceAttempt takes the result of an attempt on keys that has just ended. It does
// not block.
func (t *abortTracer) traceAttempt(ctx context.Context, startTime time.Time, err error, keys ...[]byte) {
	aborted, isAborted := errors.AsType[*client.AbortedError](err)
	if !isAborted || errors.Is(err, client.ErrConflict) {
		return
	}
	attempt := period{startTime, time.Now()}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.traceCount++; t.traceCount > maxAbortRecords {
		return
	}
	t.queries.Go(func() {
		record := t.buildRecord(context.WithoutCancel(ctx), aborted, attempt, keys)
		t.mutex.Lock()
		defer t.mutex.Unlock()
		t.figures.AbortRecords = append(t.figures.AbortRecords, record)
		if record.Attribution == attributionFailover {
			t.figures.FailoverAborts++
		}
	})
}

// waitForFigures returns the figures once all queries have ended. No attempt may be
// in progress.
func (t *abortTracer) waitForFigures() (figures AbortFigures) {
	t.queries.Wait()
	figures.addAbortFigures(t.figures)
	return figures
}

func (t *abortTracer) buildRecord(ctx context.Context, aborted *client.AbortedError, attempt period, keys [][]byte) AbortRecord {
	ctx, cancel := context.WithTimeout(ctx, operationTimeout)
	defer cancel()
	record := AbortRecord{
		Time: attempt.endTime.UTC(), AttemptMilliseconds: convertToMilliseconds(attempt.endTime.Sub(attempt.startTime)),
		TransactionID: aborted.TransactionID.String(), Cause: aborted.Cause.Error(),
	}
	for _, key := range keys {
		evidence := t.fetchEvidence(ctx, key, attempt)
		if evidence.Error != "" {
			// The leader may have handed on between the two requests.
			evidence = t.fetchEvidence(ctx, key, attempt)
		}
		if !slices.ContainsFunc(record.Partitions, func(other PartitionEvidence) bool { return other.PartitionID == evidence.PartitionID }) {
			record.Partitions = append(record.Partitions, evidence)
		}
	}
	record.Attribution = attributeAbort(aborted.Cause, record.Partitions)
	return record
}

func (t *abortTracer) fetchEvidence(ctx context.Context, key []byte, attempt period) PartitionEvidence {
	route, err := t.harness.admin.LocateKey(ctx, key)
	evidence := PartitionEvidence{PartitionID: route.GetPartition().GetId(), LeaderID: route.GetLeaderId(), Term: route.GetTerm(), Takeover: takeoverUnknown}
	if err == nil {
		evidence.Takeover, err = t.fetchTakeover(ctx, route, attempt)
	}
	if err != nil {
		evidence.Error = err.Error()
	}
	return evidence
}

// fetchTakeover asks the leader of route how its term began.
func (t *abortTracer) fetchTakeover(ctx context.Context, route *api.Route, attempt period) (string, error) {
	sendTime := time.Now()
	status, err := t.harness.admin.QueryNodeStatus(ctx, route.LeaderId, &api.GetNodeStatus{LeadersOnly: true})
	if err != nil {
		return takeoverUnknown, err
	}
	for _, replica := range status.Replicas {
		if replica.Route.Partition.Id == route.Partition.Id && replica.Route.Term == route.Term && replica.Takeover != nil {
			return classifyTakeover(replica.Takeover, period{sendTime, time.Now()}, attempt), nil
		}
	}
	return takeoverUnknown, fmt.Errorf("node %d no longer serves term %d", route.LeaderId, route.Term)
}

// classifyTakeover relates a takeover to an attempt. The node measured its age at
// some time during query, so no clocks need to agree.
func classifyTakeover(takeover *api.Takeover, query, attempt period) string {
	// The winner of a failover hands on at once if it is degraded or drained.
	if takeover.Kind == api.TakeoverKind_TAKEOVER_KIND_PLANNED && takeover.FailoverAgeUs > 0 &&
		classifyTakeover(&api.Takeover{AgeUs: takeover.FailoverAgeUs, IsFailover: true}, query, attempt) == takeoverFailover {
		return takeoverFailover
	}
	age := time.Duration(takeover.AgeUs) * time.Microsecond
	earliestTime, latestTime := query.startTime.Add(-age), query.endTime.Add(-age)
	isLater := earliestTime.After(attempt.endTime)
	switch {
	case latestTime.Before(attempt.startTime):
		return takeoverEarlier
	case !isLater && !takeover.IsFailover:
		return takeoverPlanned
	case !isLater && earliestTime.After(attempt.startTime):
		return takeoverFailover
	case query.endTime.Add(-time.Duration(takeover.PreviousLeaderAgeUs) * time.Microsecond).Before(attempt.startTime):
		// No switch lies between the previous leader and this one, so none fell into the attempt.
		return takeoverEarlier
	}
	return takeoverUnknown
}

// attributeAbort blames a failover only if it can have cause, and if no partition
// of the attempt can have switched instead.
func attributeAbort(cause error, partitions []PartitionEvidence) string {
	hasTakeover := func(takeover string) bool {
		return slices.ContainsFunc(partitions, func(evidence PartitionEvidence) bool { return evidence.Takeover == takeover })
	}
	switch {
	case hasTakeover(takeoverPlanned) && hasTakeover(takeoverFailover):
		return attributionUnknown
	case hasTakeover(takeoverPlanned):
		return attributionSwitch
	case hasTakeover(takeoverFailover) && !hasTakeover(takeoverUnknown) && (errors.Is(cause, client.ErrContextLost) || errors.Is(cause, client.ErrSettled)):
		return attributionFailover
	}
	return attributionUnknown
}
