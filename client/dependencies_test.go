package client_test

import (
	"os"
	"os/exec"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestClientLinksNoStorageEngine(t *testing.T) {
	output, err := exec.CommandContext(t.Context(), "go", "list", "-deps", "-f", "{{with .Module}}{{if not .Main}}{{.Path}}{{end}}{{end}}", ".").Output()
	require.NoError(t, err)
	allowed := []string{"github.com/google/btree", "github.com/planetscale/vtprotobuf", "golang.org/x/sys", "google.golang.org/protobuf"}
	require.Subset(t, allowed, slices.Compact(strings.Fields(string(output))))
}

func TestClientBuildsWithoutCgo(t *testing.T) {
	for _, system := range []string{"linux", "darwin", "windows"} {
		build := exec.CommandContext(t.Context(), "go", "build", ".")
		build.Env = append(os.Environ(), "CGO_ENABLED=0", "GOOS="+system)
		output, err := build.CombinedOutput()
		require.NoError(t, err, "GOOS=%s: %s", system, output)
	}
}
