package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"strconv"
	"text/tabwriter"

	"github.com/spf13/cobra"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/client"
	"github.com/handoffdb/handoffdb/internal/harness/localcluster"
	"github.com/handoffdb/handoffdb/internal/security"
)

// The flags that commands share. A process runs one command, so all commands
// bind the same variables.
var (
	clusterDirectory     string
	endpoints            []string
	clusterIdentity      string
	certificateDirectory string
	outputFormat         = formatText
)

// format is the value of --output.
type format string

const (
	formatText format = "text"
	formatJSON format = "json"
)

func (f *format) String() string { return string(*f) }

func (f *format) Type() string { return "text|json" }

func (f *format) Set(value string) error {
	if format(value) != formatText && format(value) != formatJSON {
		return fmt.Errorf("expected %s or %s", formatText, formatJSON)
	}
	*f = format(value)
	return nil
}

// addClientFlags gives command and its subcommands --cluster, --endpoints,
// --cluster-identity, --certs-dir and --output.
func addClientFlags(command *cobra.Command) {
	flags := command.PersistentFlags()
	flags.StringVar(&clusterDirectory, "cluster", "", "`directory` of a cluster created by \"cluster start\"")
	flags.StringSliceVar(&endpoints, "endpoints", nil, "comma-separated `addresses` (host:port) of one or more nodes")
	flags.StringVar(&clusterIdentity, "cluster-identity", "", "refuse nodes whose cluster has another `identity` (default: that of the endpoints, which must agree)")
	flags.StringVar(&certificateDirectory, "certs-dir", "", "`directory` with ca.crt, tls.crt and tls.key, for mutual TLS")
	addOutputFlag(command)
}

// addOutputFlag gives command and its subcommands --output.
func addOutputFlag(command *cobra.Command) {
	command.PersistentFlags().Var(&outputFormat, "output", "output format")
}

// hasClusterFlags reports whether the user named a cluster.
func hasClusterFlags() bool { return clusterDirectory != "" || len(endpoints) > 0 }

// getClientConfig returns the cluster that the flags name. There is no default.
func getClientConfig() (config client.Config, err error) {
	switch {
	case !hasClusterFlags():
		return config, errors.New("no cluster given: pass --cluster DIRECTORY or --endpoints HOST:PORT")
	case clusterDirectory != "" && len(endpoints) > 0:
		return config, errors.New("--cluster and --endpoints exclude each other")
	case clusterDirectory != "":
		cluster, err := localcluster.Load(clusterDirectory)
		if err != nil {
			return config, err
		}
		config = cluster.GetClientConfig()
	default:
		for _, endpoint := range endpoints {
			if err := checkAddress(endpoint); err != nil {
				return config, fmt.Errorf("--endpoints: %w", err)
			}
		}
		config.Endpoints = endpoints
	}
	if clusterIdentity != "" {
		if config.ClusterIdentity, err = api.ParseClusterIdentity(clusterIdentity); err != nil {
			return config, fmt.Errorf("--cluster-identity: %w", err)
		}
	}
	if certificateDirectory != "" {
		config.TLS, err = security.LoadConfig(certificateDirectory)
	}
	return config, err
}

// checkAddress accepts an address that can be dialed.
func checkAddress(address string) error {
	host, port, err := net.SplitHostPort(address)
	if number, portErr := strconv.ParseUint(port, 10, 16); err != nil || portErr != nil || host == "" || number == 0 {
		return fmt.Errorf("address is %q, expected HOST:PORT", address)
	}
	return nil
}

// printResult prints value as one line of JSON with --output json, and otherwise
// calls printText with a writer that aligns tab-separated columns.
func printResult(command *cobra.Command, value any, printText func(io.Writer)) error {
	if outputFormat == formatJSON {
		return printJSON(command, value)
	}
	table := tabwriter.NewWriter(command.OutOrStdout(), 0, 0, 2, ' ', 0)
	printText(table)
	return table.Flush()
}

// printJSON prints value as one line of JSON.
func printJSON(command *cobra.Command, value any) error {
	return writeJSON(command.OutOrStdout(), value)
}

func writeJSON(output io.Writer, value any) error {
	encoder := json.NewEncoder(output)
	encoder.SetEscapeHTML(false)
	return encoder.Encode(value)
}

// requireFlags marks flags of command as required.
func requireFlags(command *cobra.Command, names ...string) {
	for _, name := range names {
		cobra.CheckErr(command.MarkFlagRequired(name))
	}
}
