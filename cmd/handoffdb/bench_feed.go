package main

import (
	"errors"
	"time"

	"github.com/spf13/cobra"

	"github.com/handoffdb/handoffdb/internal/harness/bench"
	"github.com/handoffdb/handoffdb/internal/harness/localcluster"
)

func newBenchFeedCommand() *cobra.Command {
	var options bench.FeedOptions
	b := newBenchmark("feed", "Follow a part of a running cluster's feed, and compare it with the store", localcluster.DefaultPartitionCount, &options, bench.RunFeed)
	flags := b.Flags()
	flags.StringVar(&options.FeedName, "feed", "", "`name` of an existing feed of all keys")
	flags.DurationVar(&options.Duration, "duration", 30*time.Second, "length of the run, including the initial scan")
	flags.DurationVar(&options.SeriesInterval, "series-interval", time.Minute, "period of the time series; 0 records none")
	flags.IntVar(&options.Shard.Index, "shard-index", 0, "index of this process among those that share the feed")
	flags.IntVar(&options.Shard.Count, "shard-count", 1, "number of processes that share the feed")
	b.prepareOptions = func() error {
		if options.FeedName == "" || !hasClusterFlags() {
			return errors.New("--feed and one of --cluster and --endpoints are required")
		}
		return options.Shard.Validate()
	}
	return b.Command
}
