package testbinary

import (
	"os"
	"path/filepath"
	"sync"
	"testing"
)

// release is a build from the git history.
type release struct {
	Build
	commit string
}

var releasesByFormatVersion = map[uint32]*release{
	1: newRelease("2b5ac654e54ec2b4eb702a963bc5536ecbfd2470"),
	2: newRelease("b5b7aaa5482b9fbb291e20940dfb6f7bd78c337b"),
	3: newRelease("702112fb20e7cd4fb1db51efdb3ad011696ed69e"),
	4: newRelease("1adb5090355326c7d57506e96a23f0f8e8dcf4f2"),
}

func newRelease(commit string) *release {
	return &release{Build{name: commit, getRoot: sync.OnceValues(func() (string, error) { return extractRelease(commit) })}, commit}
}

// GetRelease returns the release of formatVersion. It skips the test if the checkout lacks its commit.
func GetRelease(t testing.TB, formatVersion uint32) *Build {
	r := releasesByFormatVersion[formatVersion]
	if err := runCommand("", "git", "cat-file", "-e", r.commit); err != nil {
		t.Skipf("the checkout lacks the released commit; fetch the whole history: %v", err)
	}
	return &r.Build
}

// extractRelease returns a directory with the source of commit.
func extractRelease(commit string) (string, error) {
	moduleRoot, err := getModuleRoot()
	if err != nil {
		return "", err
	}
	directory, err := createOutputDirectory()
	if err != nil {
		return "", err
	}
	archive, root := filepath.Join(directory, commit+".tar"), filepath.Join(directory, commit+"-source")
	if err := runCommand(moduleRoot, "git", "archive", "--output", archive, commit); err != nil {
		return "", err
	}
	if err := os.Mkdir(root, 0o755); err != nil {
		return "", err
	}
	return root, runCommand(root, "tar", "-xf", archive)
}
