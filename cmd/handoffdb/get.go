package main

import (
	"context"
	"fmt"
	"os"

	"github.com/spf13/cobra"

	"github.com/handoffdb/handoffdb/client"
)

func init() {
	addRequestCommand(defaultToJSON(addKeyFormatFlag(&cobra.Command{
		Use:   "get KEY",
		Short: "Read the latest committed value of a key",
		Long:  "Read the latest committed value of KEY. An absent key is not an error.",
		Args:  cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			key, err := parseKey(arguments[0])
			if err != nil {
				return err
			}
			return runWithClient(command, func(ctx context.Context, database *client.Client) error {
				value, found, err := database.Get(ctx, key)
				if err != nil {
					return err
				}
				return printValue(command, value, found)
			})
		},
	})))
}

// printValue prints a value unchanged in text format, unless a terminal reads it.
func printValue(command *cobra.Command, value []byte, found bool) error {
	if outputFormat == formatJSON {
		return printJSON(command, newReadReply(value, found))
	}
	if !found {
		command.PrintErrln("key not found")
		return nil
	}
	if info, err := os.Stdout.Stat(); err == nil && info.Mode()&os.ModeCharDevice != 0 {
		value = []byte(quoteIfNeeded(value))
	}
	_, err := fmt.Fprintf(command.OutOrStdout(), "%s\n", value)
	return err
}
