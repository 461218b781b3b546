// Package testbinary gives tests the handoffdb executable, built once per test
// process. A package that uses it declares
//
//	func TestMain(m *testing.M) { testbinary.Main(m) }
package testbinary

import (
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"testing"
)

// outputDirectory is set by the first GetPath.
var outputDirectory string

// Main runs the tests, and then deletes the executable.
func Main(m *testing.M) {
	m.Run()
	os.RemoveAll(outputDirectory)
}

// GetPath returns the path of the executable. It is safe for concurrent use.
func GetPath(t testing.TB) string {
	t.Helper()
	path, err := buildOnce()
	if err != nil {
		t.Fatalf("build handoffdb: %v", err)
	}
	return path
}

var buildOnce = sync.OnceValues(func() (string, error) {
	moduleFile, err := exec.Command("go", "env", "GOMOD").Output()
	if err != nil {
		return "", fmt.Errorf("go env GOMOD: %w", err)
	}
	root := filepath.Dir(strings.TrimSpace(string(moduleFile)))
	// The test cache tracks the directories that a test process reads, but not
	// those that its children read.
	for _, sources := range []string{"api", "client", "cmd", "internal"} {
		if err := filepath.WalkDir(filepath.Join(root, sources), func(_ string, _ fs.DirEntry, err error) error { return err }); err != nil {
			return "", err
		}
	}
	if outputDirectory, err = os.MkdirTemp("", "handoffdb-binary-"); err != nil {
		return "", err
	}
	path := filepath.Join(outputDirectory, "handoffdb")
	command := exec.Command("go", "build", "-buildvcs=false", "-o", path, "./cmd/handoffdb")
	command.Dir = root
	if output, err := command.CombinedOutput(); err != nil {
		return "", fmt.Errorf("%w\n%s", err, output)
	}
	return path, nil
})
