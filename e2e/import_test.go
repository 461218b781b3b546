package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/handoffdb/handoffdb/api"
)

func (c *testCluster) writeInputFile(name, content string) string {
	path := filepath.Join(c.t.TempDir(), name)
	c.requireSuccess(os.WriteFile(path, []byte(content), 0o600))
	return path
}

func TestExportImportsByteForByte(t *testing.T) {
	source := startCluster(t)
	expected := rows{"\x00": "", "a\r\nb": " 1\r\n", "key": "value", "z\xff": strings.Repeat("\x00", api.MaxValueBytes), `"q",`: "=1+1"}
	for index := range 3000 {
		expected[getAccountKey(index)] = fmt.Sprint(index)
	}
	source.commitRows(expected)
	for _, name := range []string{"rows.jsonl", "rows.csv"} {
		path := filepath.Join(t.TempDir(), name)
		source.runCommand("export", path)
		target := startOtherCluster(t)
		target.runCommand("import", path, "--shard", "1/2")
		require.Less(t, len(target.scanAll()), len(expected))
		target.runCommand("import", path, "--shard", "2/2")
		target.requireRows(expected)
		target.requireSuccess(target.store.Delete(target.ctx, []byte(getAccountKey(7))))
		target.runCommand("import", path)
		target.requireRows(expected)
	}
}

func TestPartsOfExportShareOneInstant(t *testing.T) {
	c := startCluster(t)
	c.commitRows(rows{"alice": "1", "zoe": "2"})
	parts := strings.Fields(c.runCommand("export-plan", "create"))
	require.Len(t, parts, 2)
	c.commitRows(rows{"alice": "0", "zoe": "3"})
	c.splitAt("y")
	require.Equal(t, `{"key":"alice","value":"1"}`+"\n", c.runCommand("export", "-", "--part", parts[0]))
	require.Equal(t, "key,value,encoding\nzoe,2,\n", c.runCommand("export", "-", "--part", parts[1], "--format", "csv"))
	c.requireCommandFailure("expected a line", "export", "-", "--part", parts[0][1:])
	c.runCommand("export-plan", "delete", parts[0])
	path := c.writeInputFile("earlier.jsonl", "earlier")
	c.requireCommandFailure("expired", "export", path, "--part", parts[1])
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	require.Equal(t, "earlier", string(content))
}

func TestExportThroughSymbolicLinkIsAtomic(t *testing.T) {
	c := startCluster(t)
	c.commitRows(rows{"alice": "1"})
	part := strings.Fields(c.runCommand("export-plan", "create"))[0]
	c.runCommand("export-plan", "delete", part)
	path := c.writeInputFile("earlier.jsonl", "earlier")
	link := path + ".link"
	require.NoError(t, os.Symlink(path, link))
	requireContent := func(expected string) {
		content, err := os.ReadFile(path)
		require.NoError(t, err)
		require.Equal(t, expected, string(content))
	}
	c.requireCommandFailure("expired", "export", link, "--part", part)
	requireContent("earlier")
	c.runCommand("export", link)
	requireContent(`{"key":"alice","value":"1"}` + "\n")
}

func TestExportWithoutMajorityEndsAfterTimeout(t *testing.T) {
	c := startCluster(t)
	c.commitRows(rows{"alice": "1"})
	part := strings.Fields(c.runCommand("export-plan", "create"))[0]
	require.Equal(t, `{"key":"alice","value":"1"}`+"\n", c.runCommand("export", "-", "--timeout", "1m"))
	c.switchLeaders(3)
	c.requireSuccess(c.Kill(2))
	c.requireSuccess(c.Kill(3))
	c.requireCommandFailure("no progress for 1s", "export", "-", "--timeout", "1s")
	c.requireCommandFailure("no progress for 1s", "export", "-", "--timeout", "1s", "--part", part)
}

func TestImportRefusesBadRowsAndOtherValues(t *testing.T) {
	c := startCluster(t)
	c.commitRows(rows{"alice": "1"})
	c.requireCommandFailure("line 3: row has 1 fields", "import", c.writeInputFile("bad.csv", "key,value\nzoe,1\nbob\n"))
	c.requireCommandFailure(`line 3: key "zoe" already has`, "import", c.writeInputFile("twice.csv", "key,value\nzoe,1\nzoe,2\n"))
	path := c.writeInputFile("other.csv", "key,value\nbob,1\nalice,2\nalice,2\n")
	c.requireCommandFailure(`key "alice" already has`, "import", path)
	c.requireRows(rows{"alice": "1"})
	c.runCommand("import", path, "--overwrite", "--from-line", "3")
	c.requireRows(rows{"alice": "2"})
}
