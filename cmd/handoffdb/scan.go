package main

import (
	"bufio"
	"context"
	"fmt"
	"iter"

	"github.com/spf13/cobra"

	"github.com/handoffdb/handoffdb/client"
)

func init() {
	var limit uint64
	command := &cobra.Command{
		Use:   "scan START END",
		Short: "List the rows of a key range",
		Long: `List the rows from START up to, but excluding, END, as of one instant and without
locks. An empty END is the end of the key space.`,
		Example: `  handoffdb scan --cluster D account/ account0` + "\n" + `  handoffdb scan --cluster D "" "" --limit 10`,
		Args:    cobra.ExactArgs(2),
		RunE: func(command *cobra.Command, arguments []string) error {
			start, err := parseKey(arguments[0])
			if err != nil {
				return err
			}
			end, err := parseKey(arguments[1])
			if err != nil {
				return err
			}
			return runWithClient(command, func(ctx context.Context, database *client.Client) error {
				return printRows(command, database.ScanWithLimit(ctx, start, end, limit))
			})
		},
	}
	command.Flags().Uint64Var(&limit, "limit", 0, "maximum row count; 0 is unlimited")
	addRequestCommand(addKeyFormatFlag(command))
}

// printRows streams rows in text format, and collects them for JSON.
func printRows(command *cobra.Command, rows iter.Seq2[client.Row, error]) error {
	if outputFormat == formatJSON {
		result, err := newScanReply(rows)
		if err != nil {
			return err
		}
		return printJSON(command, result)
	}
	output := bufio.NewWriter(command.OutOrStdout())
	defer output.Flush()
	for row, err := range rows {
		if err != nil {
			return err
		}
		if _, err := fmt.Fprintf(output, "%s\t%s\n", quoteIfNeeded(row.Key), quoteIfNeeded(row.Value)); err != nil {
			return err
		}
	}
	return output.Flush()
}
