package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/spf13/cobra"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/admin"
	"github.com/handoffdb/handoffdb/internal/admin/unsaferecovery"
)

func newRecoverCommand() *cobra.Command {
	var lostNodes []string
	var isConfirmed, acceptsLoss, repeatsReport bool
	command := &cobra.Command{
		Use:   "recover",
		Short: "Resume the partitions that have permanently lost their majority",
		Long: "Report the partitions that cannot serve because disks or nodes are lost, and the transactions\n" +
			"that may be incomplete. With --confirm or --accept-loss, resume them from the best surviving\n" +
			"replica. The lost disks and nodes must never be started again.\n\n" +
			"The partitions resume first. The report then reads all retained outcomes, so only an explicit\n" +
			"--timeout limits it.",
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			var lostNodeIDs []uint64
			for _, text := range lostNodes {
				id, err := parseID("node", text)
				if err != nil {
					return err
				}
				lostNodeIDs = append(lostNodeIDs, id)
			}
			return runWithAdmin(command, func(ctx context.Context, cluster *admin.Admin) error {
				ctx = getCopyContext(ctx, command)
				runner := unsaferecovery.NewRunner(cluster)
				stopReports := sync.OnceFunc(startProgressReports(command, &runner.Progress))
				defer stopReports()
				if repeatsReport {
					plan, err := runner.RepeatReport(ctx)
					if stopReports(); err != nil {
						return err
					}
					report := newRecoveryReport(plan, false)
					return printResult(command, report, report.printEarlierLosses)
				}
				plan, err := runner.PlanRecovery(ctx, lostNodeIDs)
				if err != nil {
					return err
				}
				shouldResume, readRecords := acceptsLoss || isConfirmed && !plan.HasLoss(), runner.ListIncompleteTransactions
				if shouldResume {
					readRecords = runner.PrepareReport
				}
				switch err = readRecords(ctx, plan); {
				case err != nil:
					return err
				case shouldResume:
					err = runner.RecoverPartitions(ctx, plan)
				case isConfirmed:
					err = errors.New("nothing was changed: acknowledged commits may be lost, which needs --accept-loss")
				default:
					err = plan.CheckComplete()
				}
				if stopReports(); err != nil && len(plan.Partitions) == 0 {
					return err
				}
				// A resumed partition is in no later plan, so the report follows a failure too.
				report := newRecoveryReport(plan, shouldResume && err == nil)
				return errors.Join(printResult(command, report, report.print), err)
			})
		},
	}
	command.Flags().StringSliceVar(&lostNodes, "lost-nodes", nil, "comma-separated `IDs` of nodes that will never return")
	command.Flags().BoolVar(&isConfirmed, "confirm", false, "resume the partitions, unless the replicas show that acknowledged commits may be lost")
	command.Flags().BoolVar(&acceptsLoss, "accept-loss", false, "resume the partitions, although acknowledged commits may be lost")
	command.Flags().BoolVar(&repeatsReport, "report", false, "change nothing, and list the incomplete transactions of the losses that were accepted earlier")
	for _, name := range []string{"lost-nodes", "confirm", "accept-loss"} {
		command.MarkFlagsMutuallyExclusive("report", name)
	}
	return command
}

type recoveryReport struct {
	IsRecovered  bool                    `json:"recovered"`
	Partitions   []recoveredPartition    `json:"partitions"`
	Transactions []incompleteTransaction `json:"incomplete_transactions"`
	// UnlistedSpans bound the incomplete transactions that are not listed.
	UnlistedSpans []unlistedSpan `json:"unlisted_spans"`

	plan           *unsaferecovery.Plan
	mayHaveResumed bool
}

type unlistedSpan struct {
	rangeFields
	CommittedAfter time.Time `json:"committed_after,omitzero"`
	StartedBefore  time.Time `json:"started_before,omitzero"`
	Reason         string    `json:"reason"`

	partition *api.Descriptor
}

type recoveredPartition struct {
	ID         uint64 `json:"id"`
	IsMetadata bool   `json:"metadata,omitempty"`
	rangeFields
	HasLoss    bool     `json:"may_lose_commits"`
	LostVoters []uint64 `json:"lost_voters,omitempty"`
	// CommittedAfter bounds the commits that are lost without being listed.
	CommittedAfter    time.Time `json:"committed_after,omitzero"`
	UnconfirmedVoters []uint64  `json:"unconfirmed_voters,omitempty"`
	SourceID          uint64    `json:"source_node,omitempty"`
	IsEmpty           bool      `json:"empty,omitempty"`
}

type incompleteTransaction struct {
	ID           string            `json:"txn_id"`
	Participants []uint64          `json:"partitions"`
	States       map[uint64]string `json:"states"`
}

func newRecoveryReport(plan *unsaferecovery.Plan, isRecovered bool) recoveryReport {
	report := recoveryReport{
		IsRecovered: isRecovered, Partitions: []recoveredPartition{}, Transactions: []incompleteTransaction{}, UnlistedSpans: []unlistedSpan{},
		plan: plan, mayHaveResumed: plan.MayHaveResumed(),
	}
	for _, span := range plan.ListUnlistedSpans() {
		report.UnlistedSpans = append(report.UnlistedSpans, unlistedSpan{newRangeFields(span.Partition), span.CommittedAfter, span.StartedBefore, span.Reason, span.Partition})
	}
	for _, p := range plan.Partitions {
		id := p.Partition.Id
		if p.HasProvisionalID() {
			id = 0
		}
		report.Partitions = append(report.Partitions, recoveredPartition{
			id, id == api.MetadataPartitionID, newRangeFields(p.Partition), p.HasLoss(), p.LostVoters, p.GetLossStartTime(), p.UnconfirmedVoters, p.SourceID, p.IsEmpty,
		})
	}
	for _, partition := range plan.ListEarlierLosses() {
		entry := recoveredPartition{ID: partition.Id, rangeFields: newRangeFields(partition), HasLoss: true}
		if clock := partition.LossPeriod.SurvivingClock; clock != 0 {
			entry.CommittedAfter = time.Unix(0, clock).UTC()
		}
		report.Partitions = append(report.Partitions, entry)
	}
	for _, transaction := range slices.Concat(plan.ListTransactions(), plan.ListUnconfirmedCommits()) {
		report.Transactions = append(report.Transactions, incompleteTransaction{transaction.ID.String(), transaction.Participants, transaction.States})
	}
	return report
}

func (r recoveryReport) print(output io.Writer) {
	if len(r.Partitions) == 0 {
		fmt.Fprintln(output, "No partition needs recovery. For one that waits for a node, name that node in --lost-nodes.")
		return
	}
	fmt.Fprintln(output, "PARTITION\tSTART\tEND\tRESUMES FROM\tACKNOWLEDGED COMMITS")
	for _, p := range r.plan.Partitions {
		name, source := fmt.Sprint(p.Partition.Id), fmt.Sprint("node ", p.SourceID)
		if p.Partition.Id == api.MetadataPartitionID {
			name = "metadata"
		} else if p.HasProvisionalID() {
			name = "new"
		}
		if p.SourceID == 0 {
			source = "its majority"
		} else if p.IsEmpty {
			source = "nothing (empty)"
		}
		fmt.Fprintf(output, "%s\t%s\t%s\t%s\t%s\n", name, quoteIfNeeded(p.Partition.Start), quoteIfNeeded(p.Partition.End), source, describeCommits(p))
	}
	if slices.ContainsFunc(r.Partitions, func(p recoveredPartition) bool { return len(p.UnconfirmedVoters) > 0 }) {
		fmt.Fprintln(output, "\nOnly the lost nodes could have confirmed that the disks of restarted nodes are current. If one of those was\n"+
			"restored from a copy or a volume snapshot, the commits since then may be lost, and \"txn status\" can call them aborted.")
	}
	r.printTransactions(output)
	if slices.ContainsFunc(r.Partitions, func(p recoveredPartition) bool { return p.IsMetadata && (p.HasLoss || len(p.UnconfirmedVoters) > 0) }) {
		fmt.Fprintln(output, "\nThe metadata partition may lose the start of an archive, or a change of its flags. If the cluster has an archive,\n"+
			"repeat \"handoffdb backup archive start\" with all its flags after the recovery.")
	}
	switch {
	case r.IsRecovered:
		fmt.Fprintln(output, "\nThese partitions serve again. Never start the lost disks or nodes.")
	case r.mayHaveResumed:
		fmt.Fprintln(output, "\nSome of these partitions may already serve again. Never start the lost disks or nodes. Keep this output, repeat the command with the same flags, and then run it with --report.")
	case r.plan.HasLoss():
		fmt.Fprintln(output, "\nPut the lost disks back if you can, unless an earlier run has resumed a partition without them. Otherwise repeat the command with --accept-loss.")
	default:
		fmt.Fprintln(output, "\nTo resume these partitions, repeat the command with --confirm.")
	}
}

func (r recoveryReport) printEarlierLosses(output io.Writer) {
	if len(r.Partitions) == 0 {
		fmt.Fprintln(output, "No partition has a record of an accepted loss.")
		return
	}
	fmt.Fprintln(output, "PARTITION\tSTART\tEND\tCOMMITS MAY BE LOST AFTER")
	for index, partition := range r.plan.ListEarlierLosses() {
		fmt.Fprintf(output, "%d\t%s\t%s\t%s\n", partition.Id, quoteIfNeeded(partition.Start), quoteIfNeeded(partition.End), formatTimeBound(r.Partitions[index].CommittedAfter))
	}
	r.printTransactions(output)
}

func (r recoveryReport) printTransactions(output io.Writer) {
	if len(r.Transactions) > 0 {
		fmt.Fprintln(output, "\nPOSSIBLY INCOMPLETE TRANSACTION\tPARTITIONS\tSURVIVING RECORDS")
	}
	for _, transaction := range r.Transactions {
		var records []string
		for _, id := range slices.Sorted(maps.Keys(transaction.States)) {
			records = append(records, fmt.Sprintf("%s on %d", transaction.States[id], id))
		}
		fmt.Fprintf(output, "%s\t%s\t%s\n", transaction.ID, joinIDs(transaction.Participants), strings.Join(records, ", "))
	}
	if len(r.UnlistedSpans) > 0 {
		fmt.Fprintln(output, "\nIncomplete transactions in these ranges and periods could not be listed:\nSTART\tEND\tCOMMITTED AFTER\tSTARTED BEFORE\tREASON")
	}
	for _, span := range r.UnlistedSpans {
		fmt.Fprintf(output, "%s\t%s\t%s\t%s\t%s\n",
			quoteIfNeeded(span.partition.Start), quoteIfNeeded(span.partition.End), formatTimeBound(span.CommittedAfter), formatTimeBound(span.StartedBefore), span.Reason)
	}
	if len(r.UnlistedSpans) > 0 {
		fmt.Fprintln(output, "If the cluster has an archive, that holds those transactions, apart from its lag. See \"handoffdb backup archive --help\".")
	}
}

// describeCommits says what is known of the acknowledged commits of a partition.
func describeCommits(p *unsaferecovery.PartitionRecovery) string {
	switch startTime := p.GetLossStartTime(); {
	case !startTime.IsZero():
		return fmt.Sprintf("may be lost with nodes %s, after %s", joinIDs(p.LostVoters), formatTimeBound(startTime))
	case p.HasLoss():
		return "may be lost with nodes " + joinIDs(p.LostVoters)
	case len(p.UnconfirmedVoters) > 0:
		return fmt.Sprintf("kept, unless a disk of nodes %s is old", joinIDs(p.UnconfirmedVoters))
	}
	return "all kept"
}

func formatTimeBound(bound time.Time) string {
	if bound.IsZero() {
		return "any time"
	}
	return bound.Format(time.RFC3339Nano)
}
