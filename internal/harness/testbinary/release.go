package testbinary

import (
	"os"
	"path/filepath"
	"sync"
	"testing"
)

// releaseCommit is the last release, which has format version 1.
const releaseCommit = "2b5ac654e54ec2b4eb702a963bc5536ecbfd2470"

var release = &Build{name: "released", getRoot: sync.OnceValues(extractRelease)}

// GetRelease returns the last release. It skips the test if the checkout lacks its commit.
func GetRelease(t testing.TB) *Build {
	t.Helper()
	if err := runCommand("", "git", "cat-file", "-e", releaseCommit); err != nil {
		t.Skipf("the checkout lacks the released commit; fetch the whole history: %v", err)
	}
	return release
}

// extractRelease returns a directory with the source of the release.
func extractRelease() (string, error) {
	moduleRoot, err := getModuleRoot()
	if err != nil {
		return "", err
	}
	directory, err := createOutputDirectory()
	if err != nil {
		return "", err
	}
	archive, root := filepath.Join(directory, "source.tar"), filepath.Join(directory, "source")
	if err := runCommand(moduleRoot, "git", "archive", "--output", archive, releaseCommit); err != nil {
		return "", err
	}
	if err := os.Mkdir(root, 0o755); err != nil {
		return "", err
	}
	return root, runCommand(root, "tar", "-xf", archive)
}
