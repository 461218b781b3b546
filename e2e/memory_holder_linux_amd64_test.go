package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestStoppedNodeLeavesNoSecondProcess(t *testing.T) {
	c := startCluster(t)
	childLists, err := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/children", c.Nodes[2].PID))
	c.requireSuccess(err)
	var childIDs []string
	for _, childList := range childLists {
		content, _ := os.ReadFile(childList) // The thread may have ended.
		childIDs = append(childIDs, strings.Fields(string(content))...)
	}
	require.Len(t, childIDs, 1)
	// A second writer of its pipe keeps the process from ending by itself, as a stop signal does across an exec.
	pipe, err := os.OpenFile("/proc/"+childIDs[0]+"/fd/0", os.O_WRONLY, 0)
	c.requireSuccess(err)
	defer pipe.Close()
	c.requireSuccess(c.Terminate(3))
	require.NoDirExists(t, "/proc/"+childIDs[0])
}
