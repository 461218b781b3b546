package main

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"iter"

	"github.com/spf13/cobra"

	"github.com/handoffdb/handoffdb/client"
)

func init() {
	var limit uint64
	var isReversed, readsFollowers bool
	var snapshotName string
	command := &cobra.Command{
		Use:   "scan START END",
		Short: "List the rows of a key range",
		Long: `List the rows from START up to, but excluding, END, as of one instant and without
locks. An empty END is the end of the key space.`,
		Example: `  handoffdb scan --cluster D account/ account0` + "\n" + `  handoffdb scan --cluster D "" "" --limit 10`,
		Args:    cobra.ExactArgs(2),
		RunE: func(command *cobra.Command, arguments []string) error {
			start, end, err := parseRange(arguments[0], arguments[1])
			if err != nil {
				return err
			}
			var options []client.TxnOption
			if readsFollowers {
				if !command.Flags().Changed("snapshot") {
					return errors.New("--from-followers needs --snapshot")
				}
				options = append(options, client.WithFollowerReads())
			}
			printer := rowPrinter{output: bufio.NewWriterSize(command.OutOrStdout(), 64<<10)}
			err = runConnected(command, client.Connect, func(ctx context.Context, database *client.Client) error {
				if command.Flags().Changed("snapshot") {
					snapshot, err := database.OpenNamedSnapshot(ctx, snapshotName, start, end, options...)
					if err != nil {
						return err
					}
					if isReversed {
						return printer.printRows(snapshot.ScanReverse(ctx, start, end), limit)
					}
					return printer.printRows(snapshot.Scan(ctx, start, end), limit)
				}
				if isReversed {
					return printer.printRows(database.ScanReverse(ctx, start, end, limit), limit)
				}
				return printer.printRows(database.ScanWithLimit(ctx, start, end, limit), limit)
			})
			return errors.Join(err, printer.printEnd(err))
		},
	}
	command.Flags().Uint64Var(&limit, "limit", 0, "maximum row count; 0 is unlimited")
	command.Flags().BoolVar(&isReversed, "reverse", false, "list the rows in descending order, from the last one before END")
	command.Flags().StringVar(&snapshotName, "snapshot", "", "read the named snapshot `NAME`, and wait until its time")
	command.Flags().BoolVar(&readsFollowers, "from-followers", false, "with --snapshot, read from followers where they have the rows")
	addRequestCommand(addKeyFormatFlag(command))
}

// rowPrinter streams the result of a scan. As JSON that is a reply whose rows come first.
type rowPrinter struct {
	output      *bufio.Writer
	hasOpenList bool
}

// printRows stops after limit rows, unless that is 0.
func (p *rowPrinter) printRows(rows iter.Seq2[client.Row, error], limit uint64) error {
	var rowCount uint64
	for row, err := range rows {
		if err != nil {
			return err
		}
		if err := p.printRow(row); err != nil {
			return err
		}
		if rowCount++; rowCount == limit {
			break
		}
	}
	return nil
}

func (p *rowPrinter) printRow(row client.Row) error {
	if outputFormat != formatJSON {
		_, err := fmt.Fprintf(p.output, "%s\t%s\n", quoteIfNeeded(row.Key), quoteIfNeeded(row.Value))
		return err
	}
	separator := ","
	if !p.hasOpenList {
		separator, p.hasOpenList = `{"rows":[`, true
	}
	_, err := fmt.Fprintf(p.output, "%s%s", separator, encodeReplyPart(newRowFields(row)))
	return err
}

// printEnd completes the output of a scan that has ended with scanErr.
func (p *rowPrinter) printEnd(scanErr error) error {
	result := reply{OK: true, Rows: []rowFields{}}
	if scanErr != nil {
		result = newFailedReply(scanErr)
	}
	if p.hasOpenList {
		result.Rows = nil
		fmt.Fprintf(p.output, "],%s\n", encodeReplyPart(result)[len("{"):])
	} else if outputFormat == formatJSON {
		fmt.Fprintf(p.output, "%s\n", encodeReplyPart(result))
	}
	return p.output.Flush()
}

func encodeReplyPart[Part reply | rowFields | changeFields | kafkaRecordFields](part Part) []byte {
	var encoded bytes.Buffer
	_ = writeJSON(&encoded, part) // These types always encode.
	return bytes.TrimSpace(encoded.Bytes())
}
