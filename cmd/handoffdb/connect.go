package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os/signal"
	"strconv"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/client"
	"github.com/handoffdb/handoffdb/internal/admin"
)

// defaultRequestTimeout outlasts a failover and the locks of a vanished client.
const defaultRequestTimeout = 30 * time.Second

// requestTimeout is the value of --timeout.
var requestTimeout time.Duration

// requestPriority is the value of --priority, or "" without that flag.
var requestPriority client.Priority

// addRequestCommand adds command to the root, with the client flags, --timeout and --priority.
func addRequestCommand(command *cobra.Command) {
	addRequestFlags(command)
	rootCommand.AddCommand(command)
}

func addRequestFlags(command *cobra.Command) {
	addClientFlags(command)
	command.PersistentFlags().DurationVar(&requestTimeout, "timeout", defaultRequestTimeout, "how long to wait for the cluster; 0 is unlimited")
	addPriorityFlag(command, client.PriorityNormal)
	command.PersistentPreRunE = func(command *cobra.Command, _ []string) error {
		command.SetContext(client.WithPriority(command.Context(), cmp.Or(requestPriority, client.PriorityNormal)))
		if requestTimeout < 0 {
			return fmt.Errorf("--timeout is %v, expected at least 0", requestTimeout)
		}
		return nil
	}
}

// addPriorityFlag only documents defaultPriority, which command must apply.
func addPriorityFlag(command *cobra.Command, defaultPriority client.Priority) {
	command.PersistentFlags().Func("priority", fmt.Sprintf("`normal|batch`: batch work yields to other transactions (default %s)", defaultPriority), func(text string) (err error) {
		requestPriority, err = api.ParsePriority(text)
		return err
	})
}

// limitToRequestTimeout applies --timeout to ctx.
func limitToRequestTimeout(ctx context.Context) (context.Context, context.CancelFunc) {
	if requestTimeout == 0 {
		return context.WithCancel(ctx)
	}
	return context.WithTimeout(ctx, requestTimeout)
}

const copyTimeoutHelp = "\n\nCopying replicas takes time, so only an explicit --timeout limits the wait.\nThe change continues if the command ends early."

// getCopyContext returns the context in which to wait for replicas to be copied.
// ctx has the request timeout.
func getCopyContext(ctx context.Context, command *cobra.Command) context.Context {
	if command.Flags().Changed("timeout") {
		return ctx
	}
	return command.Context()
}

// runConnected connects to the cluster that the flags name and calls action, both
// within --timeout.
func runConnected[Connection io.Closer](command *cobra.Command, connect func(context.Context, client.Config) (Connection, error), action func(context.Context, Connection) error) error {
	// A closed output must fail the write instead, so that action releases its locks and snapshots.
	signal.Ignore(syscall.SIGPIPE)
	config, err := getClientConfig()
	if err != nil {
		return err
	}
	// Only --timeout limits a scan.
	config.RenewSnapshots = true
	ctx, cancel := limitToRequestTimeout(command.Context())
	defer cancel()
	connection, err := connect(ctx, config)
	if err != nil {
		return err
	}
	defer connection.Close()
	return action(ctx, connection)
}

// runWithClient is runConnected for a data command, whose JSON output reports a
// failure too.
func runWithClient(command *cobra.Command, action func(context.Context, *client.Client) error) error {
	err := runConnected(command, client.Connect, action)
	if err != nil && outputFormat == formatJSON {
		return errors.Join(err, printJSON(command, newFailedReply(err)))
	}
	return err
}

func runWithAdmin(command *cobra.Command, action func(context.Context, *admin.Admin) error) error {
	return runConnected(command, admin.Connect, action)
}

// defaultToJSON makes command print JSON unless --output is given.
func defaultToJSON(command *cobra.Command) *cobra.Command {
	command.PreRun = func(command *cobra.Command, _ []string) {
		if !command.Flags().Changed("output") {
			outputFormat = formatJSON
		}
	}
	command.Long += "\n\nThe output is JSON unless --output text is given."
	return command
}

// parseID parses the ID of a node or partition, as kind says.
func parseID(kind, text string) (uint64, error) {
	id, err := strconv.ParseUint(text, 10, 64)
	if err != nil || id == 0 {
		return 0, fmt.Errorf("%s ID is %q, expected a positive integer", kind, text)
	}
	return id, nil
}
