package unsaferecovery

import (
	"context"
	"fmt"
	"slices"

	"github.com/handoffdb/handoffdb/api"
)

// RepeatReport returns a plan without partitions, whose transactions and spans are those of the losses that
// earlier runs have accepted. It reads the retained outcomes, and so omits what only a discarded replica,
// an ancestor's clock or a prepared record has shown.
func (r *Runner) RepeatReport(ctx context.Context) (*Plan, error) {
	s, err := r.admin.SurveyCluster(ctx)
	if err != nil {
		return nil, err
	}
	plan, reader, selection := newPlan(s, nil), r.newRecordReader(), recordSelection{}
	partitions := slices.DeleteFunc(s.ListPartitions(), func(partition *api.Descriptor) bool { return partition.Id == api.MetadataPartitionID })
	for _, partition := range partitions {
		if period := partition.LossPeriod; period != nil {
			plan.earlierLosses = append(plan.earlierLosses, partition)
			reader.clocks[partition.Id], selection.maxTimestamp = period.SurvivingClock, max(selection.maxTimestamp, period.ResumedClock)
		}
	}
	// An interrupted run may have left another partition with a replaced ID.
	for _, partition := range plan.earlierLosses {
		for _, id := range partition.ReplacedIds {
			reader.clocks[id] = 0
		}
	}
	if len(plan.earlierLosses) == 0 {
		return plan, nil
	}
	current := r.Progress.startStage("reading the outcomes of the partitions", len(partitions))
	return plan, runParallel(ctx, current, scansPerNode*len(s.Nodes), partitions, func(partition *api.Descriptor) error {
		nodeIDs := listRecordHolders(s, partition.Id)
		if len(nodeIDs) == 0 {
			return fmt.Errorf("list the transactions of partition %d: no replica answers", partition.Id)
		}
		return reader.visitPages(ctx, partition.Id, nodeIDs[len(nodeIDs)-1], selection, func(page *api.IncompleteTransactions) {
			for _, record := range page.GetTransactions() {
				if plan.precedesEarlierLoss(record) {
					plan.ensureTransaction(record).States[partition.Id] = record.State
				}
			}
			plan.purgedBefore = max(plan.purgedBefore, page.GetPurgedBefore())
		})
	})
}

// precedesEarlierLoss reports whether a participant of record may have voted for it before its unsafe recovery.
func (p *Plan) precedesEarlierLoss(record *api.IncompleteTransaction) bool {
	return slices.ContainsFunc(record.Participants, func(id uint64) bool {
		switch partition := p.survey.Partitions[id]; {
		case partition == nil || slices.ContainsFunc(p.earlierLosses, func(other *api.Descriptor) bool { return slices.Contains(other.ReplacedIds, id) }):
			return true
		case partition.LossPeriod == nil:
			return false
		case record.State == api.CommittedState:
			return record.Timestamp <= partition.LossPeriod.ResumedClock
		default:
			return record.State == api.DiscardedState || api.FindLossCount(record, id) < partition.GetLossCount()
		}
	})
}

// ListEarlierLosses returns, for a plan from RepeatReport, the partitions that have resumed with a loss.
func (p *Plan) ListEarlierLosses() []*api.Descriptor { return p.earlierLosses }

// listEarlierLossSpans returns the periods that RepeatReport does not cover.
func (p *Plan) listEarlierLossSpans() (spans []UnlistedSpan) {
	for _, partition := range p.earlierLosses {
		period := partition.LossPeriod
		if p.mayHavePurgedCommitAfter(period.SurvivingClock) {
			spans = append(spans, UnlistedSpan{partition, convertBound(period.SurvivingClock), convertBound(p.purgedBefore), ReasonExpired})
		}
		spans = append(spans, UnlistedSpan{Partition: partition, CommittedAfter: convertBound(period.ResumedClock), Reason: ReasonInterrupted})
	}
	return spans
}
