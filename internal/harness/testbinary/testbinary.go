// Package testbinary gives tests the handoffdb executable, built once per test
// process, from the working tree or from a release. A package that uses it declares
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

const mainPackage = "./cmd/handoffdb"

// outputDirectory is set by the first build.
var outputDirectory string

// Main runs the tests, and then deletes the executables.
func Main(m *testing.M) {
	m.Run()
	os.RemoveAll(outputDirectory)
}

// GetPath returns the path of the working tree's executable. It is safe for concurrent use.
func GetPath(t testing.TB) string {
	t.Helper()
	return Current.GetPath(t)
}

// Build is one version of the module's source. It is safe for concurrent use.
type Build struct {
	name    string
	getRoot func() (string, error)
	// programs maps a source path to the function that builds it once.
	programs sync.Map
}

// Current is the working tree.
var Current = &Build{name: "current", getRoot: getModuleRoot}

// GetPath returns the path of the build's handoffdb executable.
func (b *Build) GetPath(t testing.TB) string {
	t.Helper()
	return b.GetProgramPath(t, mainPackage)
}

// GetProgramPath returns an executable that is linked with the build's packages. source
// is a package relative to the module's root, or the absolute path of any Go file.
func (b *Build) GetProgramPath(t testing.TB, source string) string {
	t.Helper()
	buildOnce, _ := b.programs.LoadOrStore(source, sync.OnceValues(func() (string, error) { return b.buildProgram(source) }))
	path, err := buildOnce.(func() (string, error))()
	if err != nil {
		t.Fatalf("build %s from the %s source: %v", source, b.name, err)
	}
	return path
}

func (b *Build) buildProgram(source string) (string, error) {
	root, err := b.getRoot()
	if err != nil {
		return "", err
	}
	directory, err := createOutputDirectory()
	if err != nil {
		return "", err
	}
	path := filepath.Join(directory, b.name, strings.TrimSuffix(filepath.Base(source), ".go"))
	return path, runCommand(root, "go", "build", "-buildvcs=false", "-o", path, source)
}

func runCommand(directory, name string, arguments ...string) error {
	command := exec.Command(name, arguments...)
	command.Dir = directory
	if output, err := command.CombinedOutput(); err != nil {
		return fmt.Errorf("%s: %w\n%s", command, err, output)
	}
	return nil
}

var createOutputDirectory = sync.OnceValues(func() (_ string, err error) {
	outputDirectory, err = os.MkdirTemp("", "handoffdb-binary-")
	return outputDirectory, err
})

var getModuleRoot = sync.OnceValues(func() (string, error) {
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
	return root, nil
})
