package main

import (
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"github.com/handoffdb/handoffdb/internal/harness/localcluster"
	"github.com/handoffdb/handoffdb/internal/util/splitkeys"
)

// splitKeyFlags are the flags that divide the key space of a new cluster.
type splitKeyFlags struct {
	partitionCount int
	keys           []string
	path           string
}

func (f *splitKeyFlags) register(command *cobra.Command) {
	flags := command.Flags()
	flags.IntVar(&f.partitionCount, "partitions", localcluster.DefaultPartitionCount, "partition count of a new cluster, unless split keys are given")
	flags.StringSliceVar(&f.keys, "split-keys", nil, "comma-separated `keys` at which the partitions of a new cluster begin")
	flags.StringVar(&f.path, "split-keys-file", "", "`file` with one split key per line, plain or as a quoted Go string")
	command.MarkFlagsMutuallyExclusive("split-keys", "split-keys-file")
}

// getKeys returns the split keys in order.
func (f *splitKeyFlags) getKeys() (keys []string, err error) {
	if keys = f.keys; f.path != "" {
		if keys, err = splitkeys.ReadFile(f.path); err != nil {
			return nil, err
		}
	} else if len(keys) == 0 {
		return splitkeys.Generate(f.partitionCount)
	}
	for _, key := range f.keys {
		// The list's own quotes are gone, so an escape would be taken literally.
		if key != strings.TrimSpace(key) || strings.Contains(key, `\`) {
			return nil, fmt.Errorf("--split-keys: key %.80q has outer white space or a backslash: remove it, or quote the key in --split-keys-file", key)
		}
	}
	return splitkeys.Sort(keys)
}
