package e2e

import (
	"bufio"
	"strings"
	"testing"
)

// A move does not end while a replica that stays is unreachable.
func TestDecommissionNamesNodeThatDelaysIt(t *testing.T) {
	c := startDirectCluster(t, 4)
	c.requireSuccess(c.Kill(3))
	command := c.newCommand("node", "decommission", "1")
	command.Stderr = nil
	output, err := command.StderrPipe()
	c.requireSuccess(err)
	c.requireSuccess(command.Start())
	lines := bufio.NewScanner(output)
	if !lines.Scan() || !strings.Contains(lines.Text(), "replicas left on node 1") || !strings.Contains(lines.Text(), "node 3 is unreachable") {
		t.Errorf("the command printed %q, expected the replicas of node 1 and the absence of node 3", lines.Text())
	}
	c.requireSuccess(c.Restart(3))
	c.requireSuccess(command.Wait())
}
