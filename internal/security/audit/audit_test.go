package audit

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/handoffdb/handoffdb/internal/security"
)

func TestFloodOfDenialsIsCountedAndHidesNoOtherCaller(t *testing.T) {
	directory := t.TempDir()
	log := NewLog(directory, func(record string, err error) { t.Errorf("record %s: %v", record, err) })
	reason := errors.New(strings.Repeat("line\n", 1000))
	for range maxDenialCount + 100_000 {
		log.RecordDenial(&security.Caller{Name: "flood"}, "127.0.0.1:1", "read", reason)
	}
	log.RecordDenial(&security.Caller{Name: "other"}, "127.0.0.1:2", "drain", reason)
	log.Flush()
	content, err := os.ReadFile(filepath.Join(directory, "denied.log"))
	require.NoError(t, err)
	require.Less(t, len(content), maxDenialCount<<10)
	lines := strings.Split(strings.TrimSpace(string(content)), "\n")
	require.Len(t, lines, maxDenialCount+2)
	require.Contains(t, lines[maxDenialCount], `"caller":{"name":"other"},"remote":"127.0.0.1:2","request":"drain"`)
	require.Contains(t, lines[maxDenialCount+1], `"caller":{"name":"flood"},"count":100000`)
}

func TestUnwritableRecordIsReported(t *testing.T) {
	path, records := filepath.Join(t.TempDir(), "file"), make(chan string, 1)
	require.NoError(t, os.WriteFile(path, nil, 0o600))
	NewLog(path, func(record string, _ error) { records <- record }).RecordRequest(&security.Caller{Name: "operator"}, "127.0.0.1:1", "drain")
	require.Contains(t, <-records, "operator")
}
