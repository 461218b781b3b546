package main

import (
	"fmt"
	"io"
	"math/big"
	"strings"

	"github.com/spf13/cobra"

	"github.com/handoffdb/handoffdb/internal/security"
)

func newRevokeCommand() *cobra.Command {
	var authorityDirectory string
	var certificatePaths, serialTexts []string
	command := &cobra.Command{
		Use:   "revoke --ca-dir DIRECTORY {--cert FILE | --serial NUMBER}...",
		Short: "Add certificates to the authority's revocation list, ca.crl",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			for _, path := range certificatePaths {
				serialNumber, err := security.ReadSerialNumber(authorityDirectory, path)
				if err != nil {
					return err
				}
				serialTexts = append(serialTexts, security.FormatSerialNumber(serialNumber))
			}
			var serialNumbers []*big.Int
			for _, text := range serialTexts {
				serialNumber, err := security.ParseSerialNumber(text)
				if err != nil {
					return err
				}
				serialNumbers = append(serialNumbers, serialNumber)
			}
			path, err := security.RevokeCertificates(authorityDirectory, serialNumbers)
			if err != nil {
				return err
			}
			return printResult(command, map[string]any{"file": path, "serial_numbers": serialTexts}, func(output io.Writer) {
				fmt.Fprintf(output, "Added %s to %s.\nTo enforce it, copy that file to the certificate directory of every node, and send the node SIGHUP.\n",
					strings.Join(serialTexts, ", "), path)
			})
		},
	}
	flags := command.Flags()
	flags.StringVar(&authorityDirectory, "ca-dir", "", "`directory` created by \"cert ca\"")
	flags.StringArrayVar(&certificatePaths, "cert", nil, "tls.crt `file` of a certificate; repeatable")
	flags.StringArrayVar(&serialTexts, "serial", nil, "hexadecimal serial `number` of a certificate; repeatable")
	requireFlags(command, "ca-dir")
	command.MarkFlagsOneRequired("cert", "serial")
	return command
}
