package main

import (
	"cmp"
	"context"

	"github.com/spf13/cobra"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/client"
)

func init() {
	addRequestCommand(addKeyFormatFlag(&cobra.Command{
		Use:   "delete-range START END",
		Short: "Remove all rows of a key range, in one transaction",
		Long: `Remove the rows from START up to, but excluding, END, in one transaction. An empty END is the
end of the key space. Writes to the range wait until it ends. A large range needs a longer --timeout.`,
		Example: `  handoffdb delete-range --cluster D alice/ledger/2025 alice/ledger/2026`,
		Args:    cobra.ExactArgs(2),
		RunE: func(command *cobra.Command, arguments []string) error {
			start, end, err := parseRange(arguments[0], arguments[1])
			if err != nil {
				return err
			}
			return runTransaction(command, func(ctx context.Context, txn *client.Txn) error {
				return txn.DeleteRange(ctx, start, end)
			}, client.WithTimeout(min(cmp.Or(requestTimeout, api.MaxTimeout), api.MaxTimeout)))
		},
	}))
}
