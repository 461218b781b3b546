package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/client"
	"github.com/handoffdb/handoffdb/internal/admin"
	"github.com/handoffdb/handoffdb/internal/admin/backup"
	"github.com/handoffdb/handoffdb/internal/util/splitkeys"
)

type backupAction func(context.Context, backup.Options) (backup.Summary, error)

func init() {
	command := &cobra.Command{Use: "backup", Short: "Back up or continuously archive a running cluster, and restore it"}
	addClientFlags(command)
	command.AddCommand(
		newBackupCommand("create DIRECTORY", "Created", &backup.Options{}, createBackup, "Write a consistent copy of all rows to an empty directory",
			"It takes no locks, and includes every commit acknowledged before it began."),
		newArchiveCommand(), newKeygenCommand(), newRestoreCommand(), newRestoreStatusCommand(), newAbandonCommand(),
		newVerifyBackupCommand(), newBackupSplitKeysCommand(),
	)
	rootCommand.AddCommand(command)
}

// timestampFlag is an RFC 3339 time, or 0.
type timestampFlag int64

func (f *timestampFlag) String() string { return "" }

func (f *timestampFlag) Type() string { return "RFC3339" }

func (f *timestampFlag) Set(value string) error {
	timestamp, err := parseTimestamp(value)
	*f = timestampFlag(timestamp)
	return err
}

func addArchiveReadFlags(command *cobra.Command, options *backup.Options) *cobra.Command {
	command.Flags().Var((*timestampFlag)(&options.Timestamp), "as-of", "instant of an archive (default: the latest restorable one)")
	command.Flags().StringVar(&options.KeyPath, "key-file", "", "`file` with the secret key of an encrypted archive")
	return command
}

func newBackupCommand(use, pastTense string, options *backup.Options, action backupAction, summary, details string) *cobra.Command {
	command := &cobra.Command{
		Use:   use,
		Short: summary,
		Long:  summary + ".\n" + details,
		Args:  cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			options.Directory, options.Progress = arguments[0], &backup.Progress{}
			startTime, stopReports := time.Now(), startProgressReports(command, options.Progress)
			summary, err := action(command.Context(), *options)
			if stopReports(); err != nil {
				return err
			}
			return printBackupSummary(command, pastTense+" "+options.Directory, summary, time.Since(startTime))
		},
	}
	addParallelismFlag(command, &options.Parallelism)
	return command
}

func printBackupSummary(command *cobra.Command, title string, summary backup.Summary, duration time.Duration) error {
	result := map[string]any{
		"ok": true, "checksum": summary.Checksum, "creation_time": summary.CreationTime, "cluster_identity": summary.ClusterIdentity,
		"file_count": len(summary.Files), "row_count": summary.RowCount, "bytes": summary.ByteCount, "seconds": duration.Seconds(),
	}
	instant := summary.CreationTime.Format(time.RFC3339)
	if summary.LastTimestamp != 0 {
		instant = formatTimestamp(summary.CreationTime.UnixNano())
		result["as_of"], result["base_timestamp"], result["restorable_timestamp"] = instant, formatTimestamp(summary.FirstTimestamp), formatTimestamp(summary.LastTimestamp)
	}
	return printResult(command, result, func(output io.Writer) {
		fmt.Fprintf(output, "%s: %d rows as of %s, %.1f MB in %d files, in %.2f s.\n", title,
			summary.RowCount, instant, float64(summary.ByteCount)/1e6, len(summary.Files), duration.Seconds())
		if summary.LastTimestamp != 0 {
			fmt.Fprintf(output, "Its base copy restores any instant from %s to %s.\n", result["base_timestamp"], result["restorable_timestamp"])
		}
	})
}

func createBackup(ctx context.Context, options backup.Options) (summary backup.Summary, err error) {
	err = runBulkAction(ctx, func(ctx context.Context, database *client.Client, cluster *admin.Admin) error {
		summary, err = backup.Create(ctx, database, cluster, options)
		return err
	})
	return summary, err
}

func newVerifyBackupCommand() *cobra.Command {
	options := &backup.Options{}
	return addArchiveReadFlags(newBackupCommand("verify DEST", "Verified", options, backup.Verify,
		"Check that a backup or an archive is complete and undamaged", "It needs no cluster."), options)
}

func newBackupSplitKeysCommand() *cobra.Command {
	options := &backup.Options{Progress: &backup.Progress{}}
	command := &cobra.Command{
		Use:   "split-keys DEST",
		Short: "Print the split keys of a backup or an archive, for --split-keys-file",
		Long:  "Print the split keys of a backup or an archive. A cluster that is founded with them\nas its --split-keys-file restores on all its nodes at once. The command needs no cluster.",
		Args:  cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			options.Directory = arguments[0]
			stopReports := startProgressReports(command, options.Progress)
			keys, err := backup.ListSplitKeys(command.Context(), *options)
			if stopReports(); err == nil {
				_, err = command.OutOrStdout().Write(splitkeys.Encode(keys))
			}
			return err
		},
	}
	addParallelismFlag(command, &options.Parallelism)
	return addArchiveReadFlags(command, options)
}

func newRestoreCommand() *cobra.Command {
	var command *cobra.Command
	var keepsPartitions bool
	var bounds rangeFlags
	var prefix string
	restore := func(ctx context.Context, options backup.Options) (summary backup.Summary, err error) {
		selection, copiesRange := &api.RangeCopy{}, command.Flags().Changed("to-prefix")
		if selection.Start, selection.End, err = bounds.parseBounds(); err == nil {
			selection.Prefix, err = parseKey(prefix)
		}
		if err != nil {
			return summary, err
		} else if !copiesRange && bounds != (rangeFlags{}) {
			return summary, errors.New("--start and --end need --to-prefix")
		}
		err = runBulkAction(ctx, func(ctx context.Context, database *client.Client, cluster *admin.Admin) error {
			if copiesRange {
				summary, err = backup.CopyRange(ctx, backup.Connections{Cluster: cluster, Database: database}, selection, options)
			} else {
				summary, err = backup.Restore(ctx, cluster, !keepsPartitions, options)
			}
			return err
		})
		return summary, err
	}
	options := &backup.Options{}
	command = newBackupCommand("restore DEST", "Restored", options, restore, "Verify a backup or an archive, and write it into an empty cluster",
		"The cluster refuses applications until the restore is complete. With --to-prefix, the rows\n"+
			"from --start to --end are instead added to a live cluster. After an interruption, run it again.")
	command.Flags().BoolVar(&keepsPartitions, "no-split", false, "do not split the cluster at the backup's split keys")
	command.Flags().BoolVar(&options.ReadsLocally, "local", false, "read an archive in this process, instead of on the nodes")
	command.Flags().StringVar(&prefix, "to-prefix", "", "restore into a live cluster, with this `prefix` before each key")
	bounds.register(command)
	return addArchiveReadFlags(command, options)
}
