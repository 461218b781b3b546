package storage

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/disk/engine"
	"github.com/handoffdb/handoffdb/internal/protocol/changes"
	"github.com/handoffdb/handoffdb/internal/protocol/logpb"
)

// listLargeCommitCommands commits keyCount intents, and then resolves and overwrites them in a random order.
// It also returns each change, as its transaction's timestamp and its key.
func listLargeCommitCommands(random *rand.Rand, keyCount int) (commands []*logpb.Command, expected []string) {
	newPut := func(index int) *api.Mutation {
		return &api.Mutation{Key: fmt.Appendf(nil, "key%02d", index), Value: []byte("1")}
	}
	addCommit := func(timestamp int64, write *api.Mutation) {
		id := api.NewTransactionID(timestamp, 1, 1)
		commands = append(commands, &logpb.Command{Body: &logpb.Command_Commit{Commit: &logpb.TransactionRecord{Id: id[:], Timestamp: timestamp, Writes: []*api.Mutation{write}}}})
	}
	id, catalog := api.NewTransactionID(20, 1, 1), &api.FeedCatalog{Version: 1, Feeds: []*api.Feed{{Id: 7}}}
	spill := &logpb.TransactionRecord{Id: id[:]}
	for index := range keyCount {
		spill.Writes, expected = append(spill.Writes, newPut(index)), append(expected, fmt.Sprintf("20 %s", newPut(index).Key))
	}
	commands = []*logpb.Command{
		{Body: &logpb.Command_SyncFeeds{SyncFeeds: &api.SyncFeeds{Catalog: catalog, MinClock: 10}}}, {Body: &logpb.Command_Spill{Spill: spill}},
	}
	addCommit(20, newPut(random.IntN(keyCount)))
	for timestamp := int64(21); timestamp < 21+int64(keyCount); timestamp++ {
		write := newPut(random.IntN(keyCount))
		addCommit(timestamp, write)
		expected = append(expected, fmt.Sprintf("%d %s", timestamp, write.Key))
		commands = append(commands, &logpb.Command{Body: &logpb.Command_ResolveIntentBytes{ResolveIntentBytes: 1}})
	}
	return commands, expected
}

func listPageChanges(t *testing.T, page *api.ChangePage) (described []string) {
	for encoded := page.Records; len(encoded) > 0; {
		record, remainder, err := changes.DecodeRecord(encoded)
		require.NoError(t, err)
		for encoded = remainder; len(record.Body) > 0; {
			var change changes.Change
			change, record.Body, err = changes.DecodeChange(record.Body)
			require.NoError(t, err)
			described = append(described, fmt.Sprintf("%d %s", record.Timestamp, change.Key))
		}
	}
	return described
}

// A deposed leader can answer after its successor, from an earlier state.
func TestReaderGetsEachIntentOnceFromReplicasAtAnyIndex(t *testing.T) {
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 0))
		commands, expected := listLargeCommitCommands(random, 20)
		var sources [2]engine.Reader
		var replicas [2]*Partition
		var appliedCounts [2]int
		for index := range replicas {
			sources[index], _, replicas[index] = newTestPartition(1 << 20)
		}
		var actual []string
		for position := changes.NewPositionAfter(10).Encode(); position.Timestamp <= 40; {
			index := random.IntN(len(replicas))
			p, count := replicas[index], &appliedCounts[index]
			for endCount := min(max(*count+random.IntN(4), 1), len(commands)); *count < endCount; *count++ {
				applyCommand(p, commands[*count])
			}
			query := &api.ChangeQuery{Position: position, MaxBytes: uint32(changes.MaxHeaderBytes + random.IntN(40)), RequiresProgress: true}
			page := p.Changes.OpenRead(7, query, p.GetCommittedTimestamp(), p.ListCommittedIntents()).ReadPage(sources[index])
			actual, position = append(actual, listPageChanges(t, page)...), page.NextPosition
		}
		require.ElementsMatch(t, expected, actual, "seed %d", seed)
		require.Equal(t, expected[20:], actual[20:], "seed %d", seed)
	}
}
