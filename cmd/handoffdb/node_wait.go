package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	"github.com/handoffdb/handoffdb/internal/admin"
)

// waitProgressInterval separates the lines of "node wait" on standard error.
const waitProgressInterval = 5 * time.Second

func newNodeWaitCommand() *cobra.Command {
	var isCaughtUp bool
	command := &cobra.Command{
		Use:   "wait --caught-up",
		Short: "Wait until the next node or zone may be stopped",
		Long: `Wait until every node answers, reaches its peers and has a working disk with
space, every replica has caught up and votes, and the replicas are where the
policy requires. Only an explicit --timeout limits the wait.`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if !isCaughtUp {
				return errors.New("missing condition: pass --caught-up")
			}
			return runWithAdmin(command, func(ctx context.Context, cluster *admin.Admin) error {
				reportTime := time.Now()
				err := cluster.WaitUntilCaughtUp(getCopyContext(ctx, command), func(reason error) {
					if time.Since(reportTime) >= waitProgressInterval {
						reportTime = time.Now()
						command.PrintErrf("waiting: %v\n", reason)
					}
				})
				if err != nil {
					return err
				}
				return printResult(command, map[string]bool{"ok": true}, func(output io.Writer) { fmt.Fprintln(output, "All replicas have caught up.") })
			})
		},
	}
	command.Flags().BoolVar(&isCaughtUp, "caught-up", false, "wait until all replicas have caught up")
	return command
}
