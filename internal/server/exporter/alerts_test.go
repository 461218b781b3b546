package exporter

import (
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAlertsFireAndResolve(t *testing.T) {
	if _, err := exec.LookPath("promtool"); err != nil {
		t.Skip("needs promtool, from Debian's prometheus package")
	}
	output, err := exec.CommandContext(t.Context(), "promtool", "test", "rules", "testdata/region_alerts.yml", "testdata/snapshot_alerts.yml", "testdata/archive_alerts.yml").CombinedOutput()
	require.NoError(t, err, "%s", output)
}
