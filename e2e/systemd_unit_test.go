package e2e

import (
	"os"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// ProtectSystem=strict makes every other path read-only. The prefix "-" lets a node start without the path.
func TestSystemdUnitLetsNodeWriteDocumentedArchiveDirectories(t *testing.T) {
	unit, err := os.ReadFile("../deploy/handoffdb.service")
	require.NoError(t, err)
	manual, err := os.ReadFile("../docs/archive.md")
	require.NoError(t, err)
	setting := regexp.MustCompile(`(?m)^ReadWritePaths=(.*)$`).FindSubmatch(unit)
	require.NotNil(t, setting, "the unit has no ReadWritePaths")
	sentence := regexp.MustCompile(`lets a node write below [^;]*`).Find(manual)
	var expected []string
	for _, path := range regexp.MustCompile(`/[\w/]+`).FindAll(sentence, -1) {
		expected = append(expected, "-"+string(path))
	}
	require.Equal(t, expected, strings.Fields(string(setting[1])))
}
