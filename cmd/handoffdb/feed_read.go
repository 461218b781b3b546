package main

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"iter"
	"time"

	"github.com/spf13/cobra"

	"github.com/handoffdb/handoffdb/client"
)

func newFeedReadCommand() *cobra.Command {
	var options client.FeedOptions
	var start, end, until string
	command := &cobra.Command{
		Use:   "read NAME",
		Short: "Print a feed's transactions as JSON lines, in timestamp order",
		Long: `Print one JSON line for each transaction since the feed's creation, and wait for further ones.
A line with "resolved" follows all commits up to that time, and has the cursor from which to
continue. --timeout limits how long the cluster may make no progress.`,
		Example: `  handoffdb feed read --cluster D accounts --initial-scan`,
		Args:    cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) (err error) {
			if options.Start, options.End, err = parseRange(start, end); err != nil {
				return err
			}
			if command.Flags().Changed("until") {
				if options.Until, err = parseTimestamp(until); err != nil {
					return fmt.Errorf("--until: %w", err)
				}
			}
			return runConnected(command, client.Connect, func(_ context.Context, database *client.Client) error {
				ctx, cancel := context.WithCancel(command.Context())
				defer cancel()
				printer := feedPrinter{output: bufio.NewWriterSize(command.OutOrStdout(), 64<<10)}
				return printer.printEvents(database.ReadFeed(ctx, arguments[0], options), cancel)
			})
		},
	}
	flags := command.Flags()
	flags.StringVar(&options.Cursor, "cursor", "", "continue after the line that had this `cursor`")
	flags.StringVar(&until, "until", "", "exit once this RFC 3339 `time` is resolved")
	flags.BoolVar(&options.HasInitialScan, "initial-scan", false, "without a cursor, print the current rows and then the later commits")
	flags.StringVar(&start, "start", "", "first `key` to read (default: the feed's)")
	flags.StringVar(&end, "end", "", "`key` before which to stop (default: the feed's)")
	return addKeyFormatFlag(command)
}

// parseTimestamp converts an RFC 3339 time.
func parseTimestamp(text string) (int64, error) {
	parsed, err := time.Parse(time.RFC3339, text)
	if timestamp := parsed.UnixNano(); err == nil && timestamp > 0 && time.Unix(0, timestamp).Equal(parsed) {
		return timestamp, nil
	}
	return 0, fmt.Errorf("time is %q, expected one such as 2030-01-31T00:00:00+08:00, from 1970 to 2262", text)
}

type changeFields struct {
	keyFields
	Kind string `json:"kind"`
	valueFields
	Delta     *int64    `json:"delta,omitempty"`
	End       *jsonText `json:"end,omitempty"`
	EndBase64 []byte    `json:"end_base64,omitempty"`
}

func newChangeFields(change client.Change) changeFields {
	fields := changeFields{Kind: change.Kind.String()}
	switch fields.Key, fields.KeyBase64 = encodeBytes(change.Key); change.Kind {
	case client.ChangePut:
		fields.Value, fields.ValueBase64 = encodeBytes(change.Value)
	case client.ChangeAdd:
		fields.Delta = &change.Delta
	case client.ChangeDeleteRange:
		fields.End, fields.EndBase64 = encodeBytes(change.End)
	}
	return fields
}

// feedPrinter streams a feed, so that a transaction of any size is one line.
type feedPrinter struct {
	output      *bufio.Writer
	hasOpenLine bool
}

// printEvents calls cancel if it waits longer than --timeout for an event.
func (p *feedPrinter) printEvents(events iter.Seq2[client.FeedEvent, error], cancel func()) error {
	startTimer := func() (stop func() (isInTime bool)) {
		if requestTimeout == 0 {
			return func() bool { return true }
		}
		return time.AfterFunc(requestTimeout, cancel).Stop
	}
	stopTimer := startTimer()
	defer func() { stopTimer() }()
	for event, err := range events {
		if !stopTimer() {
			err = fmt.Errorf("the feed has made no progress for %v; see --timeout and \"handoffdb diagnose\"", requestTimeout)
		}
		if err != nil {
			return errors.Join(err, p.output.Flush())
		}
		if err := p.printEvent(event); err != nil {
			return err
		}
		stopTimer = startTimer()
	}
	return nil
}

// printEvent relies on the output to repeat its first error.
func (p *feedPrinter) printEvent(event client.FeedEvent) (err error) {
	separator := ""
	switch timestamp := formatTimestamp(event.Timestamp); {
	case event.Kind == client.FeedResolved:
		fmt.Fprintf(p.output, `{"resolved":%q,"cursor":%q}`+"\n", timestamp, event.Cursor)
		return p.output.Flush()
	case event.Kind == client.FeedRows:
		fmt.Fprintf(p.output, `{"initial_scan":true,"timestamp":%q,"changes":[`, timestamp)
	case p.hasOpenLine:
		separator = ","
	default:
		fmt.Fprintf(p.output, `{"txn_id":%q,"timestamp":%q,"changes":[`, event.TransactionID, timestamp)
	}
	for _, change := range event.Changes {
		_, err = fmt.Fprintf(p.output, "%s%s", separator, encodeReplyPart(newChangeFields(change)))
		separator = ","
	}
	if p.hasOpenLine = event.IsPartial; !p.hasOpenLine {
		_, err = p.output.WriteString("]}\n")
	}
	return err
}
