package main

import (
	"github.com/spf13/cobra"

	"github.com/handoffdb/handoffdb/client"
)

func init() {
	addRequestCommand(addKeyFormatFlag(&cobra.Command{
		Use:   "delete KEY",
		Short: "Remove a key, if it exists",
		Args:  cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			key, err := parseKey(arguments[0])
			if err != nil {
				return err
			}
			return commitOperation(command, client.Delete(key))
		},
	}))
}
