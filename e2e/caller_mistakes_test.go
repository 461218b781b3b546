package e2e

import "testing"

func TestTxnExecuteRefusesBlankStatementAndLineBreak(t *testing.T) {
	c := startCluster(t)
	c.commitRows(rows{"alice": "100"})
	for _, statement := range []string{"put alice 90\nput zoe 110", "put alice 90\r", "delete alice\r", "", " \t"} {
		c.requireCommandFailure("expected one statement on one line", "txn", "-e", "add zoe 10", "-e", statement)
	}
	c.requireRows(rows{"alice": "100"})
}
