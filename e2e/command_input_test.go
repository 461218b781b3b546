package e2e

import (
	"encoding/base64"
	"fmt"
	"os/exec"
	"strings"
	"testing"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/harness/testbinary"
)

func TestTxnCommandCommitsNothingWithoutAllOfItsInput(t *testing.T) {
	c := startCluster(t)
	for input, expected := range map[string]string{
		"add p -1O\nadd q 10\ncommit\n":                                           "malformed statement",
		"add q 10\nsub p 10\ncommit\n":                                            "unknown statement",
		"add q 10\nadd \"p\xff\" -10\ncommit\n":                                   "malformed statement",
		"add q 10\nput p " + strings.Repeat("v", 2<<20) + "\ncommit\n":            "statement exceeds",
		"add q 10\nput p v" + strings.Repeat("v", api.MaxValueBytes) + "\ncommit": "value has",
		"add q 10\ncommit\n\nadd p -10\ncommit\n":                                 "input follows commit",
		"add q 10\nrollback\nadd p -10":                                           "input follows rollback",
		"add q 10\nadd p -1":                                                      "input ended before commit",
		"add q 10\nadd p -10\ncomm":                                               "unknown statement",
	} {
		command := c.newCommand("txn")
		command.Stdin, command.Stderr = strings.NewReader(input), nil
		if output, err := command.CombinedOutput(); err == nil || !strings.Contains(string(output), expected) {
			t.Errorf("txn with input %.80q printed %q and ended with %v, expected a failure with %q", input, output, err, expected)
		}
	}
	c.checkCommands(commandCase{arguments: []string{"txn"}, input: "put bob 1\ncommit\r\n \n\n", expected: okLine + okLine})
	c.requireRows(rows{"bob": "1"})
}

func TestTxnCommandReportsInputThatArrivesDuringCommit(t *testing.T) {
	c := startCluster(t)
	holder := c.begin(c.store, rows{"alice": "1"})
	txn := c.startTxnProcess()
	txn.requireStatements("add alice 10")
	_, err := fmt.Fprintln(txn.input, "commit")
	c.requireSuccess(err)
	c.requireWaiter(holder.ID(), nil)
	_, err = fmt.Fprintln(txn.input, "add zoe -10")
	c.requireSuccess(err)
	holder.Rollback()
	var answer reply
	c.requireSuccess(txn.output.Decode(&answer))
	if err := txn.Wait(); !answer.OK || err == nil {
		t.Errorf("commit returned %+v and txn ended with %v, expected a commit and exit status 1", answer, err)
	}
	c.requireRows(rows{"alice": "10"})
}

func TestPrintedKeysCanBePassedBack(t *testing.T) {
	c := startCluster(t)
	for _, key := range []string{"bin\xff\x00", " blank", "line\nbreak", `"quoted"`, `"`, `back\slash`, "Zoë two", "\u200b"} {
		c.commitRows(rows{key: key})
		printed, _, _ := strings.Cut(c.runCommand("scan", "", ""), "\t")
		encoded := base64.StdEncoding.EncodeToString([]byte(key))
		runWithText := func(arguments ...string) string {
			return c.runCommand(append(arguments, "--key-format", "text", "--output", "text")...)
		}
		if printed != key {
			for _, arguments := range [][]string{
				{"get", printed}, {"put", printed, "1"}, {"delete", printed}, {"scan", "", printed}, {"partition", "locate", printed}, {"partition", "split", printed},
			} {
				c.requireCommandFailure("pass --key-format text", arguments...)
			}
		}
		for _, actual := range []string{runWithText("get", printed), c.runCommand("get", encoded, "--key-format", "base64", "--output", "text")} {
			if actual != key+"\n" {
				t.Errorf("get %s printed %q, expected the value %q", printed, actual, key)
			}
		}
		if from, before := runWithText("scan", printed, `""`), runWithText("scan", `""`, printed); from != printed+"\t"+printed+"\n" || before != "" {
			t.Errorf("scans from and to %s printed %q and %q, expected the row and nothing", printed, from, before)
		}
		if split, located := runWithText("partition", "split", printed), runWithText("partition", "locate", printed); !strings.Contains(split, printed) || !strings.Contains(located, printed) {
			t.Errorf("split at %s printed %q and locate %q, expected a partition that starts there", printed, split, located)
		}
		runWithText("delete", printed)
		c.requireRows(nil)
		runWithText("put", printed, printed, "--value-format", "text")
		c.requireRows(rows{key: key})
		runWithText("delete", printed)
	}
	c.runCommand("put", `"plain"`, `"a\n"`)
	c.runCommand("put", `"a\n"`, "1", "--key-format", "raw")
	c.requireCommandFailure("expected a Go string", "put", `"open`, "1", "--key-format", "text")
	c.requireRows(rows{`"plain"`: `"a\n"`, `"a\n"`: "1"})
}

func TestCommandsRefuseFlagValuesThatWouldBeMisread(t *testing.T) {
	t.Parallel()
	for _, testCase := range []struct{ flag, value, expected string }{
		{"--partitions", "010", "octal or decimal"},
		{"--split-keys", "g\nt", "several lines"},
		{"--zones", "east\nwest", "several lines"},
		{"--split-keys", "g, t", "outer white space"},
		{"--split-keys", `"bin\xff"`, "backslash"},
		{"--split-keys-file", "", "is empty"},
	} {
		// The nodes of a cluster that does start end at once, on their unknown flag.
		command := exec.CommandContext(t.Context(), testbinary.GetPath(t), "cluster", "start", "--dir", t.TempDir(), testCase.flag, testCase.value, "--", "--unknown")
		if output, err := command.CombinedOutput(); err == nil || !strings.Contains(string(output), testCase.expected) {
			t.Errorf("%s %q printed %q and ended with %v, expected a refusal with %q", testCase.flag, testCase.value, output, err, testCase.expected)
		}
	}
	for _, flag := range []string{"--cluster", "--endpoints", "--certs-dir"} {
		output, err := exec.CommandContext(t.Context(), testbinary.GetPath(t), "verify", "--duration", "1s", flag, "").CombinedOutput()
		if err == nil || !strings.Contains(string(output), flag+" is empty") {
			t.Errorf("verify with an empty %s printed %q and ended with %v, expected a refusal", flag, output, err)
		}
	}
}
