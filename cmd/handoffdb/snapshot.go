package main

import (
	"context"
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	"github.com/handoffdb/handoffdb/client"
)

func init() {
	command := &cobra.Command{Use: "snapshot", Short: "Keep the state at one time readable under a name"}
	command.AddCommand(newSnapshotCreateCommand(), newSnapshotListCommand(), newSnapshotDeleteCommand())
	addRequestCommand(command)
}

type snapshotFields struct {
	Name             string `json:"name"`
	State            string `json:"state"`
	Timestamp        string `json:"timestamp"`
	SurvivesFullDisk bool   `json:"survives_full_disk"`
}

func newSnapshotFields(snapshot client.NamedSnapshot) snapshotFields {
	fields := snapshotFields{snapshot.Name, "creating", formatTimestamp(snapshot.At.UnixNano()), snapshot.SurvivesFullDisk}
	if snapshot.IsComplete {
		fields.State = "active"
	} else if snapshot.IsDeleting {
		fields.State = "deleting"
	}
	return fields
}

func newSnapshotCreateCommand() *cobra.Command {
	var config client.NamedSnapshotConfig
	var at timestampFlag
	command := &cobra.Command{
		Use:   "create NAME",
		Short: "Take a snapshot of all keys, now or at a future time",
		Long: `Take a snapshot of all keys, which "scan --snapshot NAME" reads. With --at it has exactly
the commits whose timestamp is not later, and the command may be repeated.

From its time until "snapshot delete", every write also stores the row that it replaces.
A partition that has refused writes for lack of disk space for a minute ends the snapshot.`,
		Example: `  handoffdb snapshot create --cluster D day-2030-01-31 --at 2030-02-01T00:00:00Z`,
		Args:    cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			config.Name = arguments[0]
			if command.Flags().Changed("at") {
				config.At = time.Unix(0, int64(at))
			}
			return runWithClient(command, func(ctx context.Context, database *client.Client) error {
				snapshot, err := database.CreateNamedSnapshot(ctx, config)
				if err != nil {
					return err
				}
				fields := newSnapshotFields(snapshot)
				return printResult(command, fields, func(output io.Writer) {
					fmt.Fprintf(output, "Snapshot %s has the commits up to %s. Delete it when it has been read.\n", fields.Name, fields.Timestamp)
				})
			})
		},
	}
	command.Flags().Var(&at, "at", "future time of the snapshot; by default now")
	command.Flags().BoolVar(&config.SurvivesFullDisk, "survive-full-disk", false, "keep the snapshot even if writes then fail for lack of disk space")
	return command
}

func newSnapshotListCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "list",
		Short: "List the named snapshots",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			return runWithClient(command, func(ctx context.Context, database *client.Client) error {
				snapshots, err := database.ListNamedSnapshots(ctx)
				if err != nil {
					return err
				}
				list := []snapshotFields{}
				for _, snapshot := range snapshots {
					list = append(list, newSnapshotFields(snapshot))
				}
				return printResult(command, map[string]any{"snapshots": list}, func(output io.Writer) {
					fmt.Fprintln(output, "NAME\tSTATE\tTIMESTAMP")
					for _, fields := range list {
						fmt.Fprintf(output, "%s\t%s\t%s\n", fields.Name, fields.State, fields.Timestamp)
					}
				})
			})
		},
	}
}

func newSnapshotDeleteCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "delete NAME",
		Short: "End a named snapshot, and free the rows that it retains",
		Args:  cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			return runWithClient(command, func(ctx context.Context, database *client.Client) error {
				if err := database.DeleteNamedSnapshot(ctx, arguments[0]); err != nil {
					return err
				}
				return printResult(command, reply{OK: true}, func(output io.Writer) { fmt.Fprintf(output, "Deleted snapshot %s.\n", arguments[0]) })
			})
		},
	}
}
