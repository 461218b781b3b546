package main

import (
	"context"
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/client"
)

func init() {
	command := &cobra.Command{Use: "feed", Short: "Follow the committed changes of a key range"}
	command.AddCommand(newFeedCreateCommand(), newFeedListCommand(), newFeedDeleteCommand(), newFeedReadCommand(), newFeedKafkaCommand())
	addRequestCommand(command)
}

type feedFields struct {
	Name string `json:"name"`
	rangeFields
	State             client.FeedState `json:"state"`
	StartTimestamp    string           `json:"start_timestamp,omitempty"`
	RetentionSeconds  float64          `json:"retention_seconds"`
	MaxPartitionBytes uint64           `json:"max_partition_bytes"`
}

func newFeedFields(feed client.Feed) feedFields {
	fields := feedFields{
		Name: feed.Name, rangeFields: newRangeFields(&api.Descriptor{Start: feed.Start, End: feed.End}), State: feed.State,
		RetentionSeconds: feed.Retention.Seconds(), MaxPartitionBytes: feed.MaxPartitionBytes,
	}
	if feed.StartTimestamp != 0 {
		fields.StartTimestamp = formatTimestamp(feed.StartTimestamp)
	}
	return fields
}

// formatTimestamp returns RFC 3339 of a fixed width, which sorts like the timestamps. As a JSON number it would lose digits.
func formatTimestamp(timestamp int64) string {
	return time.Unix(0, timestamp).UTC().Format("2006-01-02T15:04:05.000000000Z")
}

// parseRange returns the keys that two arguments name.
func parseRange(startArgument, endArgument string) (start, end []byte, err error) {
	if start, err = parseKey(startArgument); err == nil {
		end, err = parseKey(endArgument)
	}
	return start, end, err
}

func newFeedCreateCommand() *cobra.Command {
	var config client.FeedConfig
	var maxMebibytes uint32
	command := &cobra.Command{
		Use:   "create NAME START END",
		Short: "Start to log the changes of a key range",
		Long: `Start to log the changes of the keys from START up to, but excluding, END. An empty END is
the end of the key space. Repeating the command completes or keeps the same feed.`,
		Example: `  handoffdb feed create --cluster D accounts account/ account0`,
		Args:    cobra.ExactArgs(3),
		RunE: func(command *cobra.Command, arguments []string) (err error) {
			if config.Retention == 0 || maxMebibytes == 0 {
				return fmt.Errorf("--retention is %v and --max-partition-mib is %d, expected both above 0", config.Retention, maxMebibytes)
			}
			config.Name, config.MaxPartitionBytes = arguments[0], uint64(maxMebibytes)<<20
			if config.Start, config.End, err = parseRange(arguments[1], arguments[2]); err != nil {
				return err
			}
			return runWithClient(command, func(ctx context.Context, database *client.Client) error {
				feed, err := database.CreateFeed(ctx, config)
				if err != nil {
					return err
				}
				return printResult(command, newFeedFields(feed), func(output io.Writer) {
					fmt.Fprintf(output, "Feed %s has the commits after %s.\n", feed.Name, formatTimestamp(feed.StartTimestamp))
				})
			})
		},
	}
	command.Flags().DurationVar(&config.Retention, "retention", client.DefaultFeedRetention, "how long a change can be read")
	command.Flags().Uint32Var(&maxMebibytes, "max-partition-mib", client.DefaultFeedPartitionBytes>>20, "`size` beyond which a partition deletes its oldest changes")
	return addKeyFormatFlag(command)
}

func newFeedListCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "list",
		Short: "List the feeds",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			return runWithClient(command, func(ctx context.Context, database *client.Client) error {
				feeds, err := database.ListFeeds(ctx)
				if err != nil {
					return err
				}
				list := []feedFields{}
				for _, feed := range feeds {
					list = append(list, newFeedFields(feed))
				}
				return printResult(command, map[string]any{"feeds": list}, func(output io.Writer) {
					fmt.Fprintln(output, "NAME\tSTART\tEND\tSTATE\tCREATED\tRETENTION\tMIB PER PARTITION")
					for index, feed := range feeds {
						fmt.Fprintf(output, "%s\t%s\t%s\t%s\t%s\t%v\t%d\n", feed.Name, quoteIfNeeded(feed.Start), quoteIfNeeded(feed.End),
							feed.State, list[index].StartTimestamp, feed.Retention, feed.MaxPartitionBytes>>20)
					}
				})
			})
		},
	}
}

func newFeedDeleteCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "delete NAME",
		Short: "End a feed and its readers, and free its changes",
		Args:  cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			return runWithClient(command, func(ctx context.Context, database *client.Client) error {
				if err := database.DeleteFeed(ctx, arguments[0]); err != nil {
					return err
				}
				return printResult(command, reply{OK: true}, func(output io.Writer) { fmt.Fprintf(output, "Deleted feed %s.\n", arguments[0]) })
			})
		},
	}
}
