package main

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"os/signal"
	"strconv"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/handoffdb/handoffdb/internal/server"
	"github.com/handoffdb/handoffdb/internal/util/logqueue"
)

// minEpochVariable carries server.Config.MinEpoch through restartProcess.
const minEpochVariable = "HANDOFFDB_MIN_EPOCH"

func init() {
	var flags serverFlags
	command := &cobra.Command{
		Use:   "server --cluster-id NAME --node-id ID --data-dir DIRECTORY [flags]",
		Short: "Run one node",
		Long: `Run one node in the foreground, logging to standard error.

The founding nodes of a cluster all get the same --cluster-id, --initial-nodes
and split keys, and wait for "cluster init". A later node gets --join and an
unused --node-id instead. A node restarts with the same flags. On an empty disk
it founds nothing: it waits until it finds its cluster, and copies its replicas.

SIGTERM hands the node's leaders to other nodes and then exits, SIGINT exits at
once, and SIGHUP reloads --certs-dir.`,
		Example: `  handoffdb server --cluster-id wallet --node-id 1 --data-dir /var/lib/handoffdb \
    --listen :7400 --certs-dir /etc/handoffdb/certs \
    --initial-nodes 1=db1:7400@east,2=db2:7400@west,3=db3:7400@north`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			config, err := flags.buildConfig()
			if err != nil {
				return err
			}
			config.MinEpoch, _ = strconv.ParseUint(os.Getenv(minEpochVariable), 10, 64) // It is 0 if unset.
			log := logqueue.NewWriter(os.Stderr)
			defer log.Flush()
			config.FlushLog = log.Flush
			handler := slog.NewTextHandler(log, &slog.HandlerOptions{Level: flags.logLevel, ReplaceAttr: omitStackTrace})
			config.Logger = slog.New(handler).With("node", config.Node.Node.Id)
			return runServer(command.Context(), config)
		},
	}
	flags.register(command)
	rootCommand.AddCommand(command)
}

func runServer(ctx context.Context, config server.Config) error {
	// A node outlives the reader of its log.
	signal.Ignore(syscall.SIGPIPE)
	reloads := make(chan os.Signal, 1)
	signal.Notify(reloads, syscall.SIGHUP)
	config.ReloadSignals = reloads
	running, err := server.Start(ctx, config)
	if err != nil && errors.Is(err, context.Cause(ctx)) {
		config.Logger.Info("stopping", "cause", err)
		return nil
	} else if err != nil {
		return err
	}
	select {
	case err := <-running.GetConflicts():
		superseded, isSuperseded := errors.AsType[*server.SupersededError](err)
		if closeErr := running.Close(); closeErr != nil || !isSuperseded {
			return errors.Join(err, closeErr)
		}
		config.Logger.Warn("restarting", "cause", err)
		config.FlushLog()
		return restartProcess(superseded.MinEpoch)
	case <-ctx.Done():
		if errors.Is(context.Cause(ctx), signalError{syscall.SIGTERM}) {
			running.Drain()
		}
		config.Logger.Info("stopping", "cause", context.Cause(ctx))
		return running.Close()
	}
}

// restartProcess runs the command again under the same process ID, so that it needs no supervisor.
func restartProcess(minEpoch uint64) error {
	executable, err := os.Executable()
	if err = errors.Join(err, os.Setenv(minEpochVariable, strconv.FormatUint(minEpoch, 10))); err == nil {
		err = syscall.Exec(executable, os.Args, os.Environ())
	}
	return fmt.Errorf("restart: %w", err)
}

// omitStackTrace logs only the message of an error. The handler's own format includes the stack
// traces of Pebble's errors.
func omitStackTrace(_ []string, attribute slog.Attr) slog.Attr {
	if err, isError := attribute.Value.Any().(error); isError {
		return slog.String(attribute.Key, fmt.Sprint(err))
	}
	return attribute
}
