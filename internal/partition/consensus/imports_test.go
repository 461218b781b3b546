package consensus

import (
	"os/exec"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// The simulator inspects messages on the wire.
func TestNoOtherPackageRunsRaft(t *testing.T) {
	const module, library = "github.com/handoffdb/handoffdb/", "go.etcd.io/raft/v3"
	const format = `{{range .Imports}}{{$.ImportPath}} {{.}}{{"\n"}}{{end}}`
	output, err := exec.CommandContext(t.Context(), "go", "list", "-f", format, module+"...").Output()
	require.NoError(t, err)
	importers := map[string][]string{}
	for line := range strings.Lines(string(output)) {
		importer, imported, _ := strings.Cut(strings.TrimPrefix(strings.TrimSpace(line), module), " ")
		if strings.HasPrefix(imported, library) && importer != "internal/harness/sim" {
			importers[imported] = append(importers[imported], importer)
		}
	}
	require.Equal(t, map[string][]string{
		library:             {"internal/partition/consensus"},
		library + "/raftpb": {"internal/partition/consensus"},
	}, importers)
}
