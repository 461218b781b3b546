package main

import (
	"context"
	"encoding/hex"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/admin"
	"github.com/handoffdb/handoffdb/internal/admin/diagnosis"
)

func init() {
	var limit int
	command := &cobra.Command{
		Use:   "diagnose",
		Short: "Name what slows or stops transactions",
		Long: `Name what slows or stops transactions: an unavailable partition, an unreachable or
overloaded node, a slow or full disk, a slow network, an abandoned or slow lock holder,
a hot key, or a lagging replica. Then list the most contended keys, the blocked
transactions, the lock holders and the latest slow transactions.

The exit status is 0 whatever the findings.`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if limit < 1 || limit > api.MaxDiagnosticsLimit {
				return fmt.Errorf("--limit is %d, expected 1 to %d", limit, api.MaxDiagnosticsLimit)
			}
			return runWithAdmin(command, func(ctx context.Context, cluster *admin.Admin) error {
				report, err := cluster.Diagnose(ctx, limit)
				if err != nil {
					return err
				}
				return printResult(command, newDiagnosisSummary(report), func(output io.Writer) { printDiagnosis(output, report, limit) })
			})
		},
	}
	command.Flags().IntVar(&limit, "limit", 10, "maximum row count of each list")
	addRequestCommand(command)
}

func printDiagnosis(output io.Writer, report *diagnosis.Report, limit int) {
	printFindings(output, report, limit)
	details := report.Details
	if len(details.ContendedKeys) > 0 {
		fmt.Fprintln(output, "\nMost contended keys of the last 5 to 10 seconds:\nPARTITION\tWAITS\tMEAN WAIT\tREFUSALS\tKEY")
		for _, key := range details.ContendedKeys {
			fmt.Fprintf(output, "%d\t%d\t%v\t%d\t%s\n", key.PartitionId, key.WaitCount, diagnosis.GetMeanWait(key), key.RefusalCount, quoteIfNeeded(key.Key))
		}
	}
	if len(details.Waiters) > 0 {
		fmt.Fprintln(output, "\nBlocked transactions:")
		printTransactionTable(output, details.Waiters)
	}
	if len(details.Holders) > 0 {
		fmt.Fprintln(output, "\nTheir blockers, and idle lock holders:")
		printTransactionTable(output, details.Holders)
	}
	if len(details.SlowTransactions) > 0 {
		fmt.Fprintln(output, "\nLatest slow transactions:\nID\tPARTITION\tOUTCOME\tAGO\tTOTAL\tADMISSION\tQUEUE\tLOCK WAIT\tEXECUTION\tIDLE\tREPLICATION\tCLIENT\tLOCK KEY")
		for _, slow := range details.SlowTransactions {
			fmt.Fprintf(output, "%x\t%d\t%s\t", slow.Id, slow.PartitionId, slow.Outcome)
			for _, microseconds := range []int64{slow.AgeUs, slow.TotalUs, slow.AdmissionUs, slow.QueueUs, slow.LockWaitUs, slow.ExecutionUs, slow.IdleUs, slow.ReplicationUs} {
				fmt.Fprintf(output, "%v\t", diagnosis.ConvertMicroseconds(microseconds))
			}
			fmt.Fprintf(output, "%s\t%s\n", quoteUnlessEmpty([]byte(slow.Client)), quoteUnlessEmpty(slow.LockKey))
		}
	}
}

// printFindings prints up to limit findings of each kind.
func printFindings(output io.Writer, report *diagnosis.Report, limit int) {
	if len(report.Findings) == 0 {
		fmt.Fprintf(output, "The cluster is healthy: no problem found on %d node(s).\n", report.NodeCount)
	}
	counts := map[diagnosis.Kind]int{}
	for index, finding := range report.Findings {
		if counts[finding.Kind]++; counts[finding.Kind] <= limit {
			fmt.Fprintf(output, "%s: %s\n  %s\n", finding.Kind, finding.Summary, finding.Remedy)
		} else if index+1 == len(report.Findings) || report.Findings[index+1].Kind != finding.Kind {
			fmt.Fprintf(output, "%s: %d more, which --output json lists.\n", finding.Kind, counts[finding.Kind]-limit)
		}
	}
}

type diagnosisSummary struct {
	IsHealthy        bool                     `json:"healthy"`
	NodeCount        int                      `json:"node_count"`
	Findings         []findingSummary         `json:"findings"`
	ContendedKeys    []contendedKeySummary    `json:"contended_keys"`
	Blocked          []transactionSummary     `json:"blocked_transactions"`
	Holders          []transactionSummary     `json:"lock_holders"`
	SlowTransactions []slowTransactionSummary `json:"slow_transactions"`
}

type findingSummary struct {
	Kind          diagnosis.Kind `json:"kind"`
	Summary       jsonText       `json:"summary"`
	Remedy        string         `json:"remedy"`
	Node          uint64         `json:"node,omitempty"`
	Partitions    []uint64       `json:"partitions,omitempty"`
	TransactionID string         `json:"txn_id,omitempty"`
	Client        jsonText       `json:"client,omitempty"`
	IdleMs        int64          `json:"idle_ms,omitempty"`
	keyFields
}

type contendedKeySummary struct {
	Partition uint64 `json:"partition"`
	keyFields
	WaitCount    uint64  `json:"wait_count"`
	TotalWaitMs  float64 `json:"total_wait_ms"`
	RefusalCount uint64  `json:"refusal_count"`
}

type slowTransactionSummary struct {
	ID            string   `json:"txn_id"`
	Partition     uint64   `json:"partition"`
	Client        jsonText `json:"client,omitempty"`
	Outcome       string   `json:"outcome"`
	AgoMs         float64  `json:"ago_ms"`
	TotalMs       float64  `json:"total_ms"`
	AdmissionMs   float64  `json:"admission_ms"`
	QueueMs       float64  `json:"queue_ms"`
	LockWaitMs    float64  `json:"lock_wait_ms"`
	ExecutionMs   float64  `json:"execution_ms"`
	IdleMs        float64  `json:"idle_ms"`
	ReplicationMs float64  `json:"replication_ms"`
	// keyFields is the key of the longest lock wait.
	keyFields
}

func convertMicrosecondsToMs(microseconds int64) float64 { return float64(microseconds) / 1000 }

func newDiagnosisSummary(report *diagnosis.Report) diagnosisSummary {
	summary := diagnosisSummary{
		IsHealthy: len(report.Findings) == 0, NodeCount: report.NodeCount,
		Findings: []findingSummary{}, ContendedKeys: []contendedKeySummary{}, SlowTransactions: []slowTransactionSummary{},
		Blocked: newTransactionSummaries(report.Details.Waiters), Holders: newTransactionSummaries(report.Details.Holders),
	}
	for _, finding := range report.Findings {
		summary.Findings = append(summary.Findings, findingSummary{
			finding.Kind, jsonText(finding.Summary), finding.Remedy, finding.NodeID, finding.PartitionIDs,
			hex.EncodeToString(finding.Holder.GetId()), jsonText(finding.Holder.GetClient()), finding.Holder.GetIdleUs() / 1000, newKeyFields(finding.Key),
		})
	}
	for _, key := range report.Details.ContendedKeys {
		summary.ContendedKeys = append(summary.ContendedKeys, contendedKeySummary{
			key.PartitionId, newKeyFields(key.Key), key.WaitCount, convertMicrosecondsToMs(key.WaitUs), key.RefusalCount,
		})
	}
	for _, slow := range report.Details.SlowTransactions {
		summary.SlowTransactions = append(summary.SlowTransactions, slowTransactionSummary{
			ID: hex.EncodeToString(slow.Id), Partition: slow.PartitionId, Client: jsonText(slow.Client), Outcome: slow.Outcome,
			AgoMs: convertMicrosecondsToMs(slow.AgeUs), TotalMs: convertMicrosecondsToMs(slow.TotalUs),
			AdmissionMs: convertMicrosecondsToMs(slow.AdmissionUs), QueueMs: convertMicrosecondsToMs(slow.QueueUs),
			LockWaitMs: convertMicrosecondsToMs(slow.LockWaitUs), ExecutionMs: convertMicrosecondsToMs(slow.ExecutionUs),
			IdleMs: convertMicrosecondsToMs(slow.IdleUs), ReplicationMs: convertMicrosecondsToMs(slow.ReplicationUs), keyFields: newKeyFields(slow.LockKey),
		})
	}
	return summary
}
