package datadir

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestOpenChecksIdentity(t *testing.T) {
	testCases := []struct {
		name, file, content string
		// expectedError is empty if Open succeeds.
		expectedError string
	}{
		{"unrelated file", "lost+found", "", ""},
		{"same node", identityFile, `{"format_version":1,"cluster_id":"wallet","node_id":2}`, ""},
		{"other node", identityFile, `{"format_version":1,"cluster_id":"wallet","node_id":3}`, "belongs to node 3"},
		{"other cluster", identityFile, `{"format_version":1,"cluster_id":"ledger","node_id":2}`, `of cluster "ledger"`},
		{"unknown version", identityFile, `{"format_version":99,"cluster_id":"wallet","node_id":2}`, "format version is 99"},
		{"truncated identity", identityFile, `{"format_`, "is damaged"},
		{"data without identity", filepath.Join(logDirectory, "segment"), "", "owner is unknown"},
	}
	for _, testCase := range testCases {
		t.Run(testCase.name, func(t *testing.T) {
			path := t.TempDir()
			file := filepath.Join(path, testCase.file)
			if err := errors.Join(os.MkdirAll(filepath.Dir(file), 0o700), os.WriteFile(file, []byte(testCase.content), 0o600)); err != nil {
				t.Fatal(err)
			}
			directory, err := Open(path, "wallet", 2)
			if err == nil {
				defer directory.Close()
			}
			if (err == nil) != (testCase.expectedError == "") || err != nil && !strings.Contains(err.Error(), testCase.expectedError) {
				t.Errorf("Open = %v, expected error %q", err, testCase.expectedError)
			}
		})
	}
}

func TestOpenRecordsIdentity(t *testing.T) {
	path := filepath.Join(t.TempDir(), "new", "node")
	directory, err := Open(path, "wallet", 2)
	if err != nil {
		t.Fatal(err)
	}
	directory.Close()
	if _, err := Open(path, "wallet", 3); err == nil {
		t.Error("Open as node 3 succeeded on the directory of node 2")
	}
}
