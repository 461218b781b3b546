package main

import (
	"context"
	"encoding/hex"
	"fmt"
	"io"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/admin"
	"github.com/handoffdb/handoffdb/internal/admin/diagnosis"
)

// transactionSummary describes a transaction on one partition.
type transactionSummary struct {
	ID         string   `json:"txn_id"`
	Partition  uint64   `json:"partition"`
	State      string   `json:"state"`
	AgeMs      int64    `json:"age_ms"`
	LockCount  uint32   `json:"lock_count"`
	WriteBytes uint64   `json:"write_bytes"`
	Blockers   []string `json:"blockers"`
	Client     jsonText `json:"client,omitempty"`
	IdleMs     int64    `json:"idle_ms"`
	// WaitMs and keyFields describe the current lock wait.
	WaitMs int64 `json:"wait_ms"`
	keyFields
}

func newTxnListCommand() *cobra.Command {
	var limit uint32
	command := &cobra.Command{
		Use:   "list",
		Short: "List the open transactions and what blocks them",
		Long: `List the open transactions, oldest first, with one row per partition that each has
touched. "txn status ID" aborts one.`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if limit == 0 {
				return fmt.Errorf("--limit is %d, expected at least 1", limit)
			}
			return runWithAdmin(command, func(ctx context.Context, cluster *admin.Admin) error {
				transactions, err := cluster.ListTransactions(ctx, limit)
				if err != nil {
					return err
				}
				return printResult(command, map[string]any{"transactions": newTransactionSummaries(transactions)}, func(output io.Writer) {
					printTransactionTable(output, transactions)
				})
			})
		},
	}
	command.Flags().Uint32Var(&limit, "limit", 100, "maximum transaction count per partition")
	return command
}

func newTransactionSummaries(transactions []*api.TransactionInfo) []transactionSummary {
	summaries := []transactionSummary{}
	for _, info := range transactions {
		var id api.TransactionID
		copy(id[:], info.Id)
		summary := transactionSummary{
			id.String(), info.PartitionId, info.State, time.Since(time.Unix(0, id.StartTime())).Milliseconds(),
			info.LockCount, info.WriteBytes, []string{}, jsonText(info.Client), info.IdleUs / 1000, info.WaitUs / 1000, newKeyFields(info.AwaitedKey),
		}
		for _, blockerID := range info.BlockerIds {
			summary.Blockers = append(summary.Blockers, hex.EncodeToString(blockerID))
		}
		summaries = append(summaries, summary)
	}
	return summaries
}

func printTransactionTable(output io.Writer, transactions []*api.TransactionInfo) {
	fmt.Fprintln(output, "ID\tPARTITION\tSTATE\tAGE\tLOCKS\tWRITE BYTES\tIDLE\tCLIENT\tWAIT\tFOR KEY\tBLOCKED BY")
	for index, s := range newTransactionSummaries(transactions) {
		info := transactions[index]
		fmt.Fprintf(output, "%s\t%d\t%s\t%v\t%d\t%d\t%v\t%s\t%v\t%s\t%s\n",
			s.ID, s.Partition, s.State, time.Duration(s.AgeMs)*time.Millisecond, s.LockCount, s.WriteBytes, diagnosis.ConvertMicroseconds(info.IdleUs),
			quoteUnlessEmpty([]byte(info.Client)), diagnosis.ConvertMicroseconds(info.WaitUs), quoteUnlessEmpty(info.AwaitedKey), strings.Join(s.Blockers, ","))
	}
}
