//go:build linux

package knownissues

import (
	"cmp"
	"context"
	"flag"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

const (
	scriptTimeout   = 10 * time.Minute
	defaultCPUCount = 4
	// skipExitStatus reports that the kernel lacks a feature that the script needs.
	skipExitStatus = 77
)

var runsScripts = flag.Bool("known-issues", false, "run TestKnownIssues, which needs root and an idle machine")

type knownIssue struct {
	// name is a directory of testdata.
	name string
	// reason matches the script's last line if the bug shows.
	reason string
	// cpuCount, if not 0, replaces defaultCPUCount.
	cpuCount int
	// isFixed requires the script to pass.
	isFixed bool
}

func TestEveryScriptIsListed(t *testing.T) {
	actual, err := filepath.Glob("testdata/*/run.sh")
	require.NoError(t, err)
	var expected []string
	for _, issue := range knownIssues {
		expected = append(expected, issue.getScriptPath())
	}
	require.ElementsMatch(t, expected, actual)
}

func TestKnownIssues(t *testing.T) {
	if !*runsScripts {
		t.Skip("needs -known-issues")
	}
	idleCPUs := listAllowedCPUs(t)
	var scripts sync.WaitGroup
	for _, issue := range knownIssues {
		cpus := make([]string, min(cmp.Or(issue.cpuCount, defaultCPUCount), cap(idleCPUs)))
		for index := range cpus {
			cpus[index] = <-idleCPUs
		}
		scripts.Go(func() {
			t.Run(issue.name, func(t *testing.T) { issue.expectFailure(t, strings.Join(cpus, ",")) })
			for _, cpu := range cpus {
				idleCPUs <- cpu
			}
		})
	}
	scripts.Wait()
}

// listAllowedCPUs returns a full channel with the CPU numbers of the process.
func listAllowedCPUs(t *testing.T) chan string {
	var allowed unix.CPUSet
	require.NoError(t, unix.SchedGetaffinity(0, &allowed))
	cpus := make(chan string, allowed.Count())
	for cpu := 0; len(cpus) < cap(cpus); cpu++ {
		if allowed.IsSet(cpu) {
			cpus <- strconv.Itoa(cpu)
		}
	}
	return cpus
}

func (k knownIssue) getScriptPath() string { return filepath.Join("testdata", k.name, "run.sh") }

// expectFailure runs the script in namespaces of its own, so that its ports are free and no process outlives it.
func (k knownIssue) expectFailure(t *testing.T, cpuList string) {
	script, err := filepath.Abs(k.getScriptPath())
	require.NoError(t, err)
	ctx, cancel := context.WithTimeout(t.Context(), scriptTimeout)
	defer cancel()
	command := exec.CommandContext(ctx, "taskset", "-c", cpuList, "unshare", "--net", "--pid", "--mount-proc", "--kill-child",
		"bash", "-c", `ip link set lo up || exit 2; bash "$0"; exit`, script)
	command.Dir, command.Env = "../..", append(os.Environ(), "PYTHONDONTWRITEBYTECODE=1")
	output, err := command.CombinedOutput()
	lines := strings.Split(strings.TrimSpace(string(output)), "\n")
	switch status, lastLine := command.ProcessState.ExitCode(), lines[len(lines)-1]; {
	case status == skipExitStatus:
		t.Skip(lastLine)
	case k.isFixed:
		require.NoError(t, err, "%s", output)
	case status == 1 && regexp.MustCompile(k.reason).MatchString(lastLine):
		t.Logf("failed as expected: %.300s", lastLine)
	case status == 0:
		t.Errorf("the script passed; if its bug is fixed, set isFixed, and update the known issues of README.md:\n%s", output)
	default:
		t.Errorf("the script returned %v, expected exit status 1 and a last line that matches %q:\n%s", err, k.reason, output)
	}
}
