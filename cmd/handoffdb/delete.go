package main

import (
	"github.com/spf13/cobra"

	"github.com/handoffdb/handoffdb/client"
)

func init() {
	addRequestCommand(&cobra.Command{
		Use:   "delete KEY",
		Short: "Remove a key, if it exists",
		Args:  cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			return commitOperation(command, client.Delete([]byte(arguments[0])))
		},
	})
}
