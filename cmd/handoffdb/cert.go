package main

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/handoffdb/handoffdb/internal/security"
	"github.com/handoffdb/handoffdb/internal/util/keytext"
)

func init() {
	var authorityDirectory, role string
	var hosts, readPrefixes, writePrefixes []string

	authorityCommand := newCertificateCommand("ca", "Create a certificate authority: ca.crt and ca.key",
		security.DefaultAuthorityLifetime, security.CreateAuthority)

	nodeCommand := newCertificateCommand("node", "Create the certificate directory of a node",
		security.DefaultLifetime, func(options security.Options) error {
			return security.CreateCertificate(authorityDirectory, security.RoleNode, hosts, options)
		})
	nodeCommand.Flags().StringSliceVar(&hosts, "hosts", nil, "comma-separated DNS `names` and IP addresses by which the node is reached")
	requireFlags(nodeCommand, "hosts")

	clientCommand := newCertificateCommand("client", "Create the certificate directory of an application, reader or administrator",
		security.DefaultLifetime, func(options security.Options) error {
			if !slices.Contains(security.ClientRoles, security.Role(role)) {
				return fmt.Errorf("--role is %q, expected one of %q", role, security.ClientRoles)
			}
			if len(readPrefixes)+len(writePrefixes) > 0 {
				readable, readErr := parsePrefixes("--read-prefix", readPrefixes)
				writable, writeErr := parsePrefixes("--write-prefix", writePrefixes)
				if err := cmp.Or(readErr, writeErr); err != nil {
					return err
				}
				options.Prefixes = &security.Prefixes{Read: readable, Write: writable}
			}
			return security.CreateCertificate(authorityDirectory, security.Role(role), nil, options)
		})
	clientCommand.Flags().StringVar(&role, "role", string(security.RoleApplication), "application, reader or admin")
	clientCommand.Flags().StringArrayVar(&readPrefixes, "read-prefix", nil, "restrict the certificate, and let it read the keys with this `prefix`; repeatable, requires --name")
	clientCommand.Flags().StringArrayVar(&writePrefixes, "write-prefix", nil, "restrict the certificate, and let it write the keys with this `prefix`; repeatable, requires --name")

	for _, signed := range []*cobra.Command{nodeCommand, clientCommand} {
		signed.Flags().StringVar(&authorityDirectory, "ca-dir", "", "`directory` created by \"cert ca\"")
		requireFlags(signed, "ca-dir")
	}
	command := &cobra.Command{
		Use:   "cert",
		Short: "Create and revoke certificates for mutual TLS",
		Example: `  handoffdb cert ca --dir ca
  handoffdb cert node --ca-dir ca --dir node1 --hosts db1.example.com
  handoffdb cert client --ca-dir ca --dir operator --role admin`,
	}
	addOutputFlag(command)
	command.AddCommand(authorityCommand, nodeCommand, clientCommand, newRevokeCommand())
	rootCommand.AddCommand(command)
}

// parsePrefixes refuses an empty argument, so that an unset shell variable does not grant all keys.
func parsePrefixes(flag string, texts []string) (prefixes [][]byte, err error) {
	for _, text := range texts {
		if text == "" {
			return nil, fmt.Errorf(`%s is empty, expected a prefix, or '""' for all keys`, flag)
		}
		prefix, err := keytext.Parse(text)
		if err != nil {
			return nil, fmt.Errorf("%s: %w", flag, err)
		}
		prefixes = append(prefixes, prefix)
	}
	return prefixes, nil
}

func newCertificateCommand(name, summary string, lifetime time.Duration, create func(security.Options) error) *cobra.Command {
	var options security.Options
	command := &cobra.Command{
		Use:   name + " --dir DIRECTORY",
		Short: summary,
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if options.Lifetime == 0 {
				return errors.New("--lifetime is 0, expected a positive duration")
			}
			if err := create(options); err != nil {
				return err
			}
			return printResult(command, map[string]string{"dir": options.Directory}, func(output io.Writer) {
				fmt.Fprintf(output, "Wrote a certificate and its key to %s.\n", options.Directory)
			})
		},
	}
	flags := command.Flags()
	flags.StringVar(&options.Directory, "dir", "", "output `directory`")
	flags.StringVar(&options.Name, "name", "", "common name of the certificate")
	flags.DurationVar(&options.Lifetime, "lifetime", lifetime, "time until the certificate expires")
	flags.BoolVar(&options.Overwrite, "overwrite", false, "replace existing files")
	requireFlags(command, "dir")
	return command
}
