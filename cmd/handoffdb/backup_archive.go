package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"sync/atomic"
	"time"

	"github.com/spf13/cobra"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/client"
	"github.com/handoffdb/handoffdb/internal/admin"
	"github.com/handoffdb/handoffdb/internal/admin/backup/archive"
	"github.com/handoffdb/handoffdb/internal/admin/backup/archiver"
)

func newArchiveCommand() *cobra.Command {
	command := &cobra.Command{Use: "archive", Short: "Make the nodes write a base copy and every later commit to a directory or to S3"}
	showStatus := func(context.Context, *archiver.Controller, *client.Client) error { return nil }
	command.AddCommand(newArchiveStartCommand(), newArchiveSubcommand("status", "Show how far the archive can be restored", new(string), showStatus), newArchiveStopCommand())
	return command
}

// newArchiveSubcommand returns a command that prints the status after action.
func newArchiveSubcommand(name, summary string, keyPath *string, action func(context.Context, *archiver.Controller, *client.Client) error) *cobra.Command {
	return &cobra.Command{
		Use: name + " DEST", Short: summary, Long: summary + ".\nDEST is a directory that all nodes share, or s3://BUCKET/PREFIX[?endpoint=URL&region=NAME].",
		Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			location, err := archive.NewLocation(arguments[0], *keyPath)
			if err != nil {
				return err
			}
			return runBulkAction(command.Context(), func(ctx context.Context, database *client.Client, cluster *admin.Admin) error {
				// Only the nodes move data, and a status must not wait behind payments.
				ctx = client.WithPriority(ctx, client.PriorityNormal)
				var progress archiveProgress
				controller := &archiver.Controller{Cluster: cluster, Location: location, ReportStatus: progress.Store}
				stopReports := startProgressReports(command, &progress)
				err := action(ctx, controller, database)
				if stopReports(); err != nil {
					return err
				}
				status, err := controller.GetStatus(ctx)
				if err != nil {
					return err
				}
				fields := newArchiveFields(status)
				return printResult(command, fields, func(output io.Writer) { fmt.Fprintf(output, "Archive %s: %s.\n", fields.Destination, fields) })
			})
		},
	}
}

func newArchiveStartCommand() *cobra.Command {
	var command *cobra.Command
	var keyPath string
	var baseInterval, retention time.Duration
	var takesNewBase bool
	configure := func(record *api.ArchiveRecord) {
		if !record.IsRunning || command.Flags().Changed("base-interval") {
			record.BaseInterval = int64(baseInterval)
		}
		if command.Flags().Changed("keep") {
			record.HistoryRetention = int64(retention)
		}
	}
	command = newArchiveSubcommand("start", "Start the archive, and wait until it can be restored. It continues without the command", &keyPath,
		func(ctx context.Context, controller *archiver.Controller, database *client.Client) error {
			if baseInterval < 0 || retention < 0 {
				return fmt.Errorf("--base-interval is %v and --keep is %v, expected at least 0", baseInterval, retention)
			}
			err := controller.Start(ctx, configure)
			if err == nil && takesNewBase {
				err = controller.StartBase(ctx)
			}
			if err != nil {
				return err
			}
			if err := controller.WaitForBase(ctx, database); err != nil {
				return fmt.Errorf("the base copy is not complete yet; run the command again to wait for it: %w", err)
			}
			return nil
		})
	flags := command.Flags()
	flags.StringVar(&keyPath, "key-file", "", "encrypt with the public key of this `file`")
	flags.DurationVar(&baseInterval, "base-interval", 24*time.Hour, "time between base copies, which bounds the replay of a restore; 0 is unlimited")
	flags.DurationVar(&retention, "keep", 0, "delete what no restore of this past period needs; 0 keeps everything")
	flags.BoolVar(&takesNewBase, "new-base", false, "take a base copy now, if the archive is already running")
	return command
}

func newArchiveStopCommand() *cobra.Command {
	var isForced bool
	command := newArchiveSubcommand("stop", "Archive the commits so far, and stop. The archive stays restorable", new(string),
		func(ctx context.Context, controller *archiver.Controller, database *client.Client) error {
			status, err := controller.GetStatus(ctx)
			if err != nil {
				return err
			}
			if isForced {
				return controller.Stop(ctx, false)
			}
			if status.Record.IsRunning {
				if err := controller.WaitForCommits(ctx, database); err != nil {
					return fmt.Errorf("the archive lacks recent commits, and is still running; see --force: %w", err)
				}
			}
			if err := controller.Stop(ctx, true); err != nil {
				return err
			}
			return controller.DeleteFeed(ctx)
		})
	command.Flags().BoolVar(&isForced, "force", false, "stop at once, without the commits that are not archived yet")
	return command
}

// archiveFields is the output of "backup archive".
type archiveFields struct {
	OK          bool   `json:"ok"`
	Destination string `json:"destination"`
	// State is starting, running or stopped.
	State               string   `json:"state"`
	IsEncrypted         bool     `json:"encrypted"`
	RestorableTimestamp string   `json:"restorable_timestamp,omitempty"`
	LagSeconds          *float64 `json:"lag_seconds,omitempty"`
	BaseTimestamp       string   `json:"base_timestamp,omitempty"`
	IsCopyingBase       bool     `json:"copying_base"`
	ShardCount          int      `json:"shard_count"`
	CopiedShardCount    int      `json:"copied_shard_count"`
	CopiedPieceCount    uint64   `json:"copied_partition_count"`
	BaseIntervalSeconds float64  `json:"base_interval_seconds"`
	KeepSeconds         float64  `json:"keep_seconds"`
	Error               string   `json:"error,omitempty"`
}

func newArchiveFields(status *admin.BackupStatus) archiveFields {
	record := status.Record
	fields := archiveFields{
		OK: true, Destination: record.Location.Destination, State: "starting", IsEncrypted: record.Location.PublicKey != "", ShardCount: len(status.Shards),
		BaseIntervalSeconds: time.Duration(record.BaseInterval).Seconds(), KeepSeconds: time.Duration(record.HistoryRetention).Seconds(),
	}
	if base := status.GetLastBase(); base != nil {
		fields.State, fields.BaseTimestamp, fields.RestorableTimestamp = "running", formatTimestamp(base.Timestamp), formatTimestamp(status.GetRestorable().Timestamp)
	}
	for _, shard := range status.Shards {
		if fields.CopiedPieceCount += shard.CopiedPieceCount; shard.BaseTimestamp != 0 {
			fields.CopiedShardCount++
		}
	}
	if record.IsRunning {
		fields.LagSeconds, fields.IsCopyingBase, fields.Error = new(status.GetLag().Seconds()), !status.HasCurrentBase(), status.GetError()
	} else {
		fields.State = "stopped"
	}
	return fields
}

func (f archiveFields) String() string {
	text := f.State
	if f.RestorableTimestamp != "" {
		text += fmt.Sprintf("; restorable up to %s; last base copy at %s", f.RestorableTimestamp, f.BaseTimestamp)
	}
	if f.LagSeconds != nil {
		text += fmt.Sprintf("; lag %.1f s", *f.LagSeconds)
	}
	if f.IsCopyingBase {
		text += fmt.Sprintf("; copied %d partitions, and %d of %d shards", f.CopiedPieceCount, f.CopiedShardCount, f.ShardCount)
	}
	if f.Error != "" {
		text += "; last error: " + quoteIfNeeded([]byte(f.Error))
	}
	return text
}

type archiveProgress struct {
	atomic.Pointer[admin.BackupStatus]
}

func (p *archiveProgress) String() string {
	if status := p.Load(); status != nil {
		return newArchiveFields(status).String()
	}
	return "waiting for the cluster"
}

func newKeygenCommand() *cobra.Command {
	return &cobra.Command{
		Use: "keygen FILE", Short: "Create a key file for an encrypted archive, and print its public key", Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			content, publicKey, err := archive.GenerateKey()
			if err != nil {
				return err
			}
			file, err := os.OpenFile(arguments[0], os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
			if err != nil {
				return err
			}
			_, err = file.WriteString(content)
			if err := errors.Join(err, file.Sync(), file.Close()); err != nil {
				return err
			}
			return printResult(command, map[string]any{"ok": true, "public_key": publicKey}, func(output io.Writer) { fmt.Fprintln(output, publicKey) })
		},
	}
}
