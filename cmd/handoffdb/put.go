package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"

	"github.com/spf13/cobra"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/client"
)

func init() {
	var valuePath string
	valueFormat := argumentRaw
	command := &cobra.Command{
		Use:     "put KEY VALUE",
		Short:   "Set the value of a key",
		Example: "  handoffdb put --cluster D alice 100\n  handoffdb put --cluster D -- alice -5\n  handoffdb put --cluster D photo --value-file photo.png",
		Args:    cobra.RangeArgs(1, 2),
		RunE: func(command *cobra.Command, arguments []string) error {
			key, err := parseKey(arguments[0])
			if err != nil {
				return err
			}
			var value []byte
			switch hasValue := len(arguments) == 2; {
			case hasValue == (valuePath != ""):
				return errors.New("expected either VALUE or --value-file")
			case hasValue:
				if value, err = valueFormat.decodeArgument(arguments[1]); err != nil {
					return fmt.Errorf("--value-format %s: %w", valueFormat, err)
				}
			default:
				if value, err = readValueFile(command, valuePath); err != nil {
					return err
				}
			}
			return commitOperation(command, client.Put(key, value))
		},
	}
	command.Flags().StringVar(&valuePath, "value-file", "", "`file` that holds the value, or - for standard input")
	command.Flags().Var(&valueFormat, "value-format", "how VALUE is written: raw bytes, text as scan prints it, or base64")
	command.MarkFlagsMutuallyExclusive("value-file", "value-format")
	addRequestCommand(addKeyFormatFlag(command))
}

func readValueFile(command *cobra.Command, path string) ([]byte, error) {
	source := command.InOrStdin()
	if path != "-" {
		file, err := os.Open(path)
		if err != nil {
			return nil, err
		}
		defer file.Close()
		source = file
	}
	value, err := io.ReadAll(io.LimitReader(source, api.MaxValueBytes+1))
	if len(value) > api.MaxValueBytes {
		return nil, fmt.Errorf("--value-file %s exceeds the value limit of %d bytes", path, api.MaxValueBytes)
	}
	return value, err
}

// commitOperation commits operation in a transaction of its own, and prints the result.
func commitOperation(command *cobra.Command, operation client.Operation) error {
	return runTransaction(command, func(ctx context.Context, txn *client.Txn) error { return txn.Apply(ctx, operation) })
}

// runTransaction commits the statements of body, and prints the result.
func runTransaction(command *cobra.Command, body func(context.Context, *client.Txn) error, options ...client.TxnOption) error {
	return runWithClient(command, func(ctx context.Context, database *client.Client) error {
		var result reply
		err := database.Run(ctx, func(txn *client.Txn) error {
			defer func() {
				result = newCommitReply(txn)
				result.TransactionID = txn.ID().String()
			}()
			if err := body(ctx, txn); err != nil {
				return err
			}
			return txn.Commit(ctx)
		}, options...)
		if err != nil {
			return err
		}
		return printResult(command, result, func(output io.Writer) { fmt.Fprintln(output, "OK") })
	})
}
