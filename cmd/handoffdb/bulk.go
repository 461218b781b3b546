package main

import (
	"cmp"
	"context"
	"fmt"
	"os/signal"
	"strconv"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"github.com/handoffdb/handoffdb/client"
	"github.com/handoffdb/handoffdb/internal/admin"
	"github.com/handoffdb/handoffdb/internal/util/interruptible"
)

const (
	defaultParallelism = 16
	// maxParallelism bounds the open files, and the memory at a few GB.
	maxParallelism   = 1000
	progressInterval = time.Second
	// minReportedIdleDuration exceeds a failover.
	minReportedIdleDuration = 5 * time.Second
)

type parallelismFlag int

func (f *parallelismFlag) String() string { return strconv.Itoa(int(*f)) }

func (f *parallelismFlag) Type() string { return "int" }

func (f *parallelismFlag) Set(value string) error {
	count, err := strconv.Atoi(value)
	if *f = parallelismFlag(count); err != nil || count < 1 || count > maxParallelism {
		return fmt.Errorf("expected 1 to %d", maxParallelism)
	}
	return nil
}

func addParallelismFlag(command *cobra.Command, parallelism *int) {
	*parallelism = defaultParallelism
	command.Flags().Var((*parallelismFlag)(parallelism), "parallelism", "`count` of files or write batches in progress at once")
}

// rangeFlags are --start and --end, which default to the whole key space.
type rangeFlags struct{ start, end string }

func (f *rangeFlags) register(command *cobra.Command) {
	command.Flags().StringVar(&f.start, "start", "", "first `key` of the range")
	command.Flags().StringVar(&f.end, "end", "", "`key` before which the range ends")
	addKeyFormatFlag(command)
}

func (f *rangeFlags) parseBounds() (start, end []byte, err error) { return parseRange(f.start, f.end) }

// startProgressReports prints progress to standard error until stop is called.
func startProgressReports(command *cobra.Command, progress fmt.Stringer) (stop func()) {
	stops := make(chan struct{})
	go func() {
		previous, changeTime := "", time.Now()
		for {
			select {
			case <-stops:
				return
			case <-time.After(progressInterval):
			}
			if text := progress.String(); text != previous {
				previous, changeTime = text, time.Now()
			}
			command.PrintErrln(previous + describeWait(command.Context(), time.Since(changeTime)))
		}
	}()
	return func() { stops <- struct{}{} }
}

// describeWait returns the end of a progress line that has been the same for idleDuration.
func describeWait(ctx context.Context, idleDuration time.Duration) string {
	if path := interruptible.FindBlockedPath(ctx); path != "" {
		return fmt.Sprintf("; waiting for %q", path)
	} else if idleDuration >= minReportedIdleDuration {
		return fmt.Sprintf(`; no progress for %v, see "handoffdb diagnose"`, idleDuration.Round(time.Second))
	}
	return ""
}

// connectWithinTimeout bounds only the connection, since a bulk command can take hours.
func connectWithinTimeout[Connection any](ctx context.Context, connect func(context.Context, client.Config) (Connection, error)) (connection Connection, err error) {
	config, err := getClientConfig()
	if err != nil {
		return connection, err
	}
	config.RenewSnapshots = true
	ctx, cancel := context.WithTimeout(ctx, defaultRequestTimeout)
	defer cancel()
	return connect(ctx, config)
}

// runBulkAction calls action, by default as batch work, without a timeout.
func runBulkAction(ctx context.Context, action func(context.Context, *client.Client, *admin.Admin) error) error {
	// A closed output must fail the write instead, so that action releases its snapshots.
	signal.Ignore(syscall.SIGPIPE)
	cluster, err := connectWithinTimeout(ctx, admin.Connect)
	if err != nil {
		return err
	}
	defer cluster.Close()
	database, err := connectWithinTimeout(ctx, client.Connect)
	if err != nil {
		return err
	}
	defer database.Close()
	return action(client.WithPriority(ctx, cmp.Or(requestPriority, client.PriorityBatch)), database, cluster)
}
