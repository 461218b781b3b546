package e2e

import (
	"encoding/json"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kfake"
	"github.com/twmb/franz-go/pkg/kgo"

	"github.com/handoffdb/handoffdb/client"
)

func TestKafkaSinkContinuesFromItsCursor(t *testing.T) {
	broker := kfake.MustCluster(kfake.SeedTopics(1, "ledger"))
	defer broker.Close()
	c := startCluster(t)
	c.runCommand("feed", "create", "all", "", "")
	c.commitRows(rows{"alice": "10"})
	copyUntilNow := func() {
		c.runCommand("feed", "kafka", "all", "--initial-scan", "--brokers", strings.Join(broker.ListenAddrs(), ","), "--topic", "ledger", "--until", time.Now().Format(time.RFC3339Nano))
	}
	copyUntilNow()
	c.requireSuccess(c.store.Apply(c.ctx, client.Add([]byte("alice"), -5), client.Add([]byte("zoe"), 5)))
	copyUntilNow()
	var deletion struct {
		TransactionID string `json:"txn_id"`
		Timestamp     string
	}
	c.requireSuccess(json.Unmarshal([]byte(c.runCommand("delete", "zoe", "--output", "json")), &deletion))
	copyUntilNow()

	consumer, err := kgo.NewClient(kgo.SeedBrokers(broker.ListenAddrs()...), kgo.ConsumeTopics("ledger"), kgo.FetchIsolationLevel(kgo.ReadCommitted()))
	c.requireSuccess(err)
	defer consumer.Close()
	var values []string
	for len(values) < 4 {
		fetches := consumer.PollFetches(c.ctx)
		c.requireSuccess(fetches.Err())
		fetches.EachRecord(func(record *kgo.Record) { values = append(values, string(record.Value)) })
	}
	require.Regexp(t, `^{"initial_scan":true,.*"key":"alice","kind":"put","value":"10"}$`, values[0])
	require.Contains(t, values[1], `"key":"alice","kind":"add","delta":-5}`)
	require.Contains(t, values[2], `"key":"zoe","kind":"add","delta":5}`)
	require.Equal(t, []string{fmt.Sprintf(`{"txn_id":%q,"timestamp":%q,"key":"zoe","kind":"delete"}`, deletion.TransactionID, deletion.Timestamp)}, values[3:])
}
