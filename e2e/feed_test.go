package e2e

import (
	"bytes"
	"encoding/json"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/handoffdb/handoffdb/client"
)

type feedLine struct {
	TransactionID string `json:"txn_id"`
	IsInitialScan bool   `json:"initial_scan"`
	Changes       []json.RawMessage
	Cursor        string
}

// readFeedUntilNow returns the lines that have changes, and the last cursor.
func (c *testCluster) readFeedUntilNow(arguments ...string) (lines []feedLine, cursor string) {
	for text := range strings.Lines(c.runCommand(append([]string{"feed", "read", "all", "--until", time.Now().Format(time.RFC3339Nano)}, arguments...)...)) {
		var line feedLine
		c.requireSuccess(json.Unmarshal([]byte(text), &line))
		if cursor = line.Cursor; cursor == "" {
			lines = append(lines, line)
		}
	}
	return lines, cursor
}

func TestFeedCommands(t *testing.T) {
	c := startCluster(t)
	c.runCommand("put", "earlier", "1")
	c.runCommand("feed", "create", "all", "", "")
	require.Contains(t, c.runCommand("feed", "list"), "active")
	c.requireSuccess(c.store.Apply(c.ctx, client.Add([]byte("alice"), -5), client.Put([]byte("zoe"), []byte("\xff"))))
	c.requireSuccess(c.store.Apply(c.ctx, client.Add([]byte("bob"), 7), client.Delete([]byte("earlier"))))
	c.runCommand("partition", "split", "b")

	lines, cursor := c.readFeedUntilNow()
	require.Len(t, lines, 2)
	require.Equal(t, `[{"key":"alice","kind":"add","delta":-5} {"key":"zoe","kind":"put","value_base64":"/w=="}]`, fmt.Sprintf("%s", lines[0].Changes))
	require.Equal(t, `[{"key":"bob","kind":"add","delta":7} {"key":"earlier","kind":"delete"}]`, fmt.Sprintf("%s", lines[1].Changes))

	const spilledRowCount = 500
	c.requireSuccess(c.store.Run(c.ctx, func(txn *client.Txn) (err error) {
		for index := 0; index < spilledRowCount && err == nil; index++ {
			err = txn.Put(c.ctx, fmt.Appendf(nil, "spilled/%d", index), bytes.Repeat([]byte("x"), 10_000))
		}
		return err
	}))
	c.switchLeaders(2)
	lines, _ = c.readFeedUntilNow("--cursor", cursor)
	require.Len(t, lines, 1)
	require.Len(t, lines[0].Changes, spilledRowCount)

	lines, _ = c.readFeedUntilNow("--initial-scan", "--end", "c")
	require.True(t, lines[0].IsInitialScan)
	require.Equal(t, `[{"key":"alice","kind":"put","value":"-5"} {"key":"bob","kind":"put","value":"7"}]`, fmt.Sprintf("%s", lines[0].Changes))

	c.checkCommands(
		commandCase{arguments: []string{"feed", "create", "all", "a", "b"}, isFailure: true},
		commandCase{arguments: []string{"feed", "read", "all", "--cursor", cursor[:len(cursor)-1]}, isFailure: true},
		commandCase{arguments: []string{"feed", "delete", "all"}, expected: "Deleted feed all.\n"},
		commandCase{arguments: []string{"feed", "read", "all"}, isFailure: true},
	)
	c.runCommand("feed", "create", "all", "", "")
	c.checkCommands(commandCase{arguments: []string{"feed", "read", "all", "--cursor", cursor}, isFailure: true})
}
