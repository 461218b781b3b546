package e2e

import (
	"bytes"
	"context"
	"flag"
	"fmt"
	"io/fs"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/handoffdb/handoffdb/client"
	"github.com/handoffdb/handoffdb/internal/harness/localcluster"
)

var (
	damageSeed       = flag.Uint64("damage.seed", 1, "seed of the files and offsets that TestDamagedFiles damages")
	damageRoundCount = flag.Int("damage.round-count", 1, "how often TestDamagedFiles applies each damage to each kind of file")
)

// fileDamages return the new content of a file, or nil to delete it.
var fileDamages = map[string]func(random *rand.Rand, content []byte) []byte{
	"deletion":   func(*rand.Rand, []byte) []byte { return nil },
	"truncation": func(random *rand.Rand, content []byte) []byte { return content[:drawUsedOffset(random, content)] },
	"bit flip": func(random *rand.Rand, content []byte) []byte {
		if content = bytes.Clone(content); len(content) > 0 {
			content[drawUsedOffset(random, content)] ^= 1 << random.IntN(8)
		}
		return content
	},
}

// drawUsedOffset returns an offset before the trailing zeros of content. Half of the results
// are near that end, where footers and the last records are.
func drawUsedOffset(random *rand.Rand, content []byte) int {
	usedBytes := max(len(bytes.TrimRight(content, "\x00")), 1)
	return usedBytes - 1 - random.IntN(min(usedBytes, []int{64, 8 << 10, usedBytes, usedBytes}[random.IntN(4)]))
}

// directoryFiles holds the content of a data directory, by relative path.
type directoryFiles map[string][]byte

// readDataDirectory omits the reserve, which is large and has no content.
func (c *testCluster) readDataDirectory(nodeID uint64) directoryFiles {
	files, root := directoryFiles{}, os.DirFS(c.getDataDirectory(nodeID))
	c.requireSuccess(fs.WalkDir(root, ".", func(path string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() && path != "reserve" {
			files[path], err = fs.ReadFile(root, path)
		}
		return err
	}))
	return files
}

func (c *testCluster) listDataFiles(nodeID uint64, pattern string) []string {
	paths, err := fs.Glob(os.DirFS(c.getDataDirectory(nodeID)), pattern)
	c.requireSuccess(err)
	return paths
}

func (c *testCluster) waitForDataFile(nodeID uint64, pattern string) {
	c.waitUntil(pattern+" exists", func() bool { return len(c.listDataFiles(nodeID, pattern)) > 0 })
}

// writeDataFile deletes the file if content is nil.
func (c *testCluster) writeDataFile(nodeID uint64, path string, content []byte) {
	if path = filepath.Join(c.getDataDirectory(nodeID), path); content == nil {
		c.requireSuccess(os.RemoveAll(path))
	} else {
		c.requireSuccess(os.WriteFile(path, content, 0o600))
	}
}

func (c *testCluster) restoreDataDirectory(nodeID uint64, files directoryFiles) {
	actual := c.readDataDirectory(nodeID)
	for _, path := range slices.AppendSeq(slices.Collect(maps.Keys(actual)), maps.Keys(files)) {
		if actual[path] == nil || files[path] == nil || !bytes.Equal(actual[path], files[path]) {
			c.writeDataFile(nodeID, path, files[path])
			actual[path] = files[path]
		}
	}
}

// commitInBatches commits writes in transactions of a few rows.
func (c *testCluster) commitInBatches(writes rows) {
	for keys := range slices.Chunk(slices.Sorted(maps.Keys(writes)), 3) {
		batch := rows{}
		for _, key := range keys {
			batch[key] = writes[key]
		}
		c.commitRows(batch)
	}
}

// startAndScan starts the only node, requires it to serve expected or to exit, and kills it.
// If it has exited, the result is its output.
func (c *testCluster) startAndScan(expected rows) (output string, hasExited bool) {
	c.requireSuccess(os.Truncate(c.GetLogPath(1), 0))
	if hasExited = c.Restart(1) != nil; !hasExited {
		ctx, cancel := context.WithCancel(c.ctx)
		var actual rows
		scan := startTask(func() error {
			store, err := client.Connect(ctx, c.GetClientConfig())
			if err != nil {
				return err
			}
			defer store.Close()
			actual, err = collectRows(store.Scan(ctx, nil, nil))
			return err
		})
		isStopped := func() bool {
			pid, err := c.GetPID(1)
			return err == nil && pid == 0
		}
		c.waitUntil("the scan or the node ends", func() bool { return len(scan) > 0 || isStopped() })
		cancel()
		if err := <-scan; err != nil {
			c.waitUntil(fmt.Sprintf("the node exits after the scan's error %q", err), isStopped)
			hasExited = true
		} else {
			c.requireEqualRows(actual, expected)
		}
	}
	c.requireSuccess(c.Kill(1))
	content, err := os.ReadFile(c.GetLogPath(1))
	c.requireSuccess(err)
	return string(content), hasExited
}

// checkDamage requires the node to serve expected, or else to name the file at path, and to
// serve once that has its original content again.
func (c *testCluster) checkDamage(path string, original []byte, isFoundAtStart bool, expected rows) {
	damaged := c.readDataDirectory(1)
	output, hasExited := c.startAndScan(expected)
	if !hasExited {
		return
	}
	// The value of a marker is lost with its name. The engine calls a file with a bad block by its number.
	name := regexp.MustCompile(`^marker\.[^.]+|^[^.]+`).FindString(filepath.Base(path))
	if !strings.Contains(output, name) || strings.Contains(output, "panic") {
		c.t.Errorf("the node exited with %.2000q, expected an error that names %s", output, name)
	}
	if isFoundAtStart && !maps.EqualFunc(c.readDataDirectory(1), damaged, bytes.Equal) {
		c.t.Errorf("the refusal %q changed the data directory", output)
	}
	c.writeDataFile(1, path, original)
	if output, hasExited := c.startAndScan(expected); hasExited {
		c.t.Errorf("with the original file the node exited: %s", output)
	}
}

// startSoleNodeWithRows returns a killed node whose rows are in tables, blob files and its log.
// No peer can repair it.
func startSoleNodeWithRows(t *testing.T) (*testCluster, rows) {
	t.Parallel()
	options := localcluster.Options{NodeCount: 1, SplitKeys: []string{"m"}, ServerArguments: []string{"--cache-size=256MiB"}}
	c := startLocalCluster(t.Context(), t, testTimeout, options)
	t.Cleanup(func() { c.requireSuccess(c.Stop()) })
	c.store = c.connect(false)
	expected := generateRows("large", 18<<20)
	for index := range 30 {
		expected[fmt.Sprint("flushed", index)], expected[fmt.Sprint("unflushed", index)] = "value", "value"
	}
	c.commitInBatches(expected)
	c.waitForDataFile(1, "state/*.blob")
	c.waitForDataFile(1, "state/*.synced")
	c.requireRows(expected)
	c.requireSuccess(c.Kill(1))
	return c, expected
}

// runSubtest runs body with a timeout of its own.
func (c *testCluster) runSubtest(name string, body func(c *testCluster)) {
	c.t.Run(name, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
		defer cancel()
		subtest := &testCluster{Cluster: c.Cluster, t: t, ctx: ctx}
		defer func() { subtest.requireSuccess(c.Kill(1)) }()
		body(subtest)
	})
}

func TestDamagedFiles(t *testing.T) {
	c, expected := startSoleNodeWithRows(t)
	original, pathsByKind := c.readDataDirectory(1), map[string][]string{}
	for _, path := range slices.Sorted(maps.Keys(original)) {
		kind := regexp.MustCompile(`\d+`).ReplaceAllString(path, "N")
		if bytes.Contains(original[path], []byte("unflushed9")) {
			kind += " with the last commit"
		}
		pathsByKind[kind] = append(pathsByKind[kind], path)
	}
	random := rand.New(rand.NewPCG(*damageSeed, 0))
	for _, kind := range slices.Repeat(slices.Sorted(maps.Keys(pathsByKind)), *damageRoundCount) {
		for _, damageName := range slices.Sorted(maps.Keys(fileDamages)) {
			path := pathsByKind[kind][random.IntN(len(pathsByKind[kind]))]
			content := fileDamages[damageName](random, original[path])
			if content != nil && len(original[path]) == 0 {
				continue
			}
			c.runSubtest(damageName+" in "+kind, func(c *testCluster) {
				c.restoreDataDirectory(1, original)
				c.confirmCopy(1)
				c.writeDataFile(1, path, content)
				// Damage to this file makes the directory count as a copy again.
				if path == "wal/origin.json" && content != nil {
					c.confirmCopy(1)
				}
				hasRows := filepath.Ext(path) == ".sst" || filepath.Ext(path) == ".blob"
				c.checkDamage(path, original[path], !hasRows || damageName != "bit flip", expected)
			})
		}
	}
}

func TestOlderCopyOfLogOrEngineAloneIsRefused(t *testing.T) {
	c := startDirectCluster(t, 1)
	c.requireSuccess(c.Kill(1))
	old := c.readDataDirectory(1)
	c.requireSuccess(c.Restart(1))
	c.commitInBatches(generateRows("large", 18<<20))
	c.waitUntil("the engine has flushed", func() bool {
		paths := c.listDataFiles(1, "wal/*.synced")
		return len(paths) == 1 && old[paths[0]] == nil
	})
	c.requireSuccess(c.Terminate(1))
	current := c.readDataDirectory(1)
	for _, prefix := range []string{"state/", "wal/"} {
		mixed, restored := maps.Clone(current), maps.Clone(old)
		maps.DeleteFunc(mixed, func(path string, _ []byte) bool { return strings.HasPrefix(path, prefix) })
		maps.DeleteFunc(restored, func(path string, _ []byte) bool { return !strings.HasPrefix(path, prefix) })
		maps.Copy(mixed, restored)
		c.restoreDataDirectory(1, mixed)
		if err := c.Restart(1); err == nil || !strings.Contains(err.Error(), prefix) {
			t.Errorf("the start with an older %s returned %v, expected a refusal that names it", prefix, err)
		}
		c.requireSuccess(c.Kill(1))
	}
}

// The retained log is expendable, so its damage must cost only a snapshot.
func TestDamagedRetainedLog(t *testing.T) {
	for damageName, damage := range fileDamages {
		t.Run(damageName, func(t *testing.T) {
			c, random := startCluster(t), rand.New(rand.NewPCG(*damageSeed, 0))
			c.requireSuccess(c.Kill(3))
			expected := generateRows("large", 18<<20)
			c.commitInBatches(expected)
			const path = "wal/retained/000000000001"
			for _, nodeID := range []uint64{1, 2} {
				c.waitForDataFile(nodeID, path)
			}
			for _, nodeID := range []uint64{1, 2} {
				c.requireSuccess(c.Kill(nodeID))
				c.writeDataFile(nodeID, path, damage(random, c.readDataDirectory(nodeID)[path]))
			}
			for _, node := range c.Nodes {
				c.requireSuccess(c.Restart(node.ID))
			}
			c.waitUntilHealthy()
			c.switchLeaders(3)
			c.requireRows(expected)
		})
	}
}
