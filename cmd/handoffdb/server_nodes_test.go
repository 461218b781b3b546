package main

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestDescribeNodesReadsFile(t *testing.T) {
	testCases := []struct {
		name, content string
		// expectedError is empty if the file lists node 1 in zone east, and node 2.
		expectedError string
	}{
		{"plain", "1=db1:7400@east\n2=db2:7400\n", ""},
		{"BOM, CRLF and blanks", "\uFEFF2=db2:7400 \r\n\r\n 1=db1:7400@east", ""},
		{"commas on one line", "1=db1:7400@east,2=db2:7400\n", "expected ID=HOST:PORT"},
		{"trailing comma", "1=db1:7400@east,\n2=db2:7400\n", "expected ID=HOST:PORT"},
		{"empty", "\n", "lists no nodes"},
	}
	for _, testCase := range testCases {
		t.Run(testCase.name, func(t *testing.T) {
			flags := serverFlags{nodeID: 1, initialNodesPath: filepath.Join(t.TempDir(), "nodes.txt")}
			if err := os.WriteFile(flags.initialNodesPath, []byte(testCase.content), 0o600); err != nil {
				t.Fatal(err)
			}
			self, founders, err := flags.describeNodes()
			if testCase.expectedError != "" {
				if err == nil || !strings.Contains(err.Error(), testCase.expectedError) {
					t.Errorf("describeNodes of %q = %v, expected error %q", testCase.content, err, testCase.expectedError)
				}
			} else if err != nil || self.Zone != "east" || len(founders) != 2 {
				t.Errorf("describeNodes of %q = %v, %v, %v, expected zone east and 2 founders", testCase.content, self, founders, err)
			}
		})
	}
}
