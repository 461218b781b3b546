package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"github.com/handoffdb/handoffdb/client"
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
policy requires. Once an endpoint has answered, only an explicit --timeout
limits the wait.`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if !isCaughtUp {
				return errors.New("missing condition: pass --caught-up")
			}
			reportTime := time.Now()
			report := func(reason error) {
				if time.Since(reportTime) >= waitProgressInterval {
					reportTime = time.Now()
					command.PrintErrf("waiting: %v\n", reason)
				}
			}
			connect := func(ctx context.Context, config client.Config) (*admin.Admin, error) {
				return connectAfterStart(ctx, config, report)
			}
			return runConnected(command, connect, func(ctx context.Context, cluster *admin.Admin) error {
				if err := cluster.WaitUntilCaughtUp(getCopyContext(ctx, command), report); err != nil {
					return err
				}
				return printResult(command, map[string]bool{"ok": true}, func(output io.Writer) { fmt.Fprintln(output, "All replicas have caught up.") })
			})
		},
	}
	command.Flags().BoolVar(&isCaughtUp, "caught-up", false, "wait until all replicas have caught up")
	return command
}

// connectAfterStart repeats admin.Connect while an endpoint refuses or closes connections, as a starting node does.
func connectAfterStart(ctx context.Context, config client.Config, report func(reason error)) (*admin.Admin, error) {
	const retryDelay = 200 * time.Millisecond
	for {
		cluster, err := admin.Connect(ctx, config)
		if !errors.Is(err, syscall.ECONNREFUSED) && !errors.Is(err, syscall.ECONNRESET) && !errors.Is(err, syscall.EPIPE) && !errors.Is(err, io.EOF) {
			return cluster, err
		}
		report(err)
		select {
		case <-ctx.Done():
			return nil, err
		case <-time.After(retryDelay):
		}
	}
}
