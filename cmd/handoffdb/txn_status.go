package main

import (
	"context"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/handoffdb/handoffdb/client"
)

func newTxnStatusCommand() *cobra.Command {
	var isInspecting bool
	command := &cobra.Command{
		Use:   "status ID",
		Short: "Report the definite outcome of a transaction",
		Long: `Report committed, aborted or expired. Expired means that the outcome is no longer
known: after the retention, a restore or an accepted loss. A transaction that is
still undecided is aborted, so that the answer is final.`,
		Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			id, err := client.ParseTransactionID(arguments[0])
			if err != nil {
				return err
			}
			return runWithClient(command, func(ctx context.Context, database *client.Client) error {
				query := database.GetStatusWithTimestamp
				if isInspecting {
					query = database.InspectWithTimestamp
				}
				status, timestamp, err := query(ctx, id)
				if err != nil {
					return err
				}
				result := map[string]string{"status": string(status)}
				if timestamp != 0 {
					result["timestamp"] = formatTimestamp(timestamp)
				}
				return printResult(command, result, func(output io.Writer) { fmt.Fprintln(output, status) })
			})
		},
	}
	command.Flags().BoolVar(&isInspecting, "inspect", false, "leave the transaction alone; the status may then be undecided or prepared")
	return defaultToJSON(command)
}
