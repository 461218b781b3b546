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

// feedReadFlags selects the part of a feed that a command reads.
type feedReadFlags struct {
	hasInitialScan    bool
	start, end, until string
}

func (f *feedReadFlags) addFlags(command *cobra.Command) *cobra.Command {
	flags := command.Flags()
	flags.StringVar(&f.until, "until", "", "exit once this RFC 3339 `time` is resolved")
	flags.BoolVar(&f.hasInitialScan, "initial-scan", false, "without a cursor, begin with the current rows and continue with the later commits")
	flags.StringVar(&f.start, "start", "", "first `key` to read (default: the feed's)")
	flags.StringVar(&f.end, "end", "", "`key` before which to stop (default: the feed's)")
	return addKeyFormatFlag(command)
}

func (f *feedReadFlags) parseOptions(command *cobra.Command) (options client.FeedOptions, err error) {
	options.HasInitialScan = f.hasInitialScan
	if options.Start, options.End, err = parseRange(f.start, f.end); err != nil || !command.Flags().Changed("until") {
		return options, err
	}
	if options.Until, err = parseTimestamp(f.until); err != nil {
		return options, fmt.Errorf("--until: %w", err)
	}
	return options, nil
}

// readFeedWithTimeout is ReadFeed, and fails after --timeout without progress.
func readFeedWithTimeout(ctx context.Context, database *client.Client, name string, options client.FeedOptions) iter.Seq2[client.FeedEvent, error] {
	return limitProgressWait(ctx, "feed", requestTimeout, func(ctx context.Context) iter.Seq2[client.FeedEvent, error] {
		return database.ReadFeed(ctx, name, options)
	})
}

func newFeedReadCommand() *cobra.Command {
	var readFlags feedReadFlags
	var cursor string
	command := &cobra.Command{
		Use:   "read NAME",
		Short: "Print a feed's transactions as JSON lines, in timestamp order",
		Long: `Print one JSON line for each transaction since the feed's creation, and wait for further ones.
A line with "resolved" follows all commits up to that time, and has the cursor from which to
continue. --timeout limits how long the cluster may make no progress.`,
		Example: `  handoffdb feed read --cluster D accounts --initial-scan`,
		Args:    cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			options, err := readFlags.parseOptions(command)
			if err != nil {
				return err
			}
			options.Cursor = cursor
			return runConnected(command, client.Connect, func(_ context.Context, database *client.Client) error {
				printer := feedPrinter{output: bufio.NewWriterSize(command.OutOrStdout(), 64<<10)}
				return printer.printEvents(readFeedWithTimeout(command.Context(), database, arguments[0], options))
			})
		},
	}
	command.Flags().StringVar(&cursor, "cursor", "", "continue after the line that had this `cursor`")
	return readFlags.addFlags(command)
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

func (p *feedPrinter) printEvents(events iter.Seq2[client.FeedEvent, error]) error {
	for event, err := range events {
		if err != nil {
			return errors.Join(err, p.output.Flush())
		}
		if err := p.printEvent(event); err != nil {
			return err
		}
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
