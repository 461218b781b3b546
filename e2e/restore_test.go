package e2e

import (
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"
	"google.golang.org/grpc/codes"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/client"
	"github.com/handoffdb/handoffdb/internal/admin/backup"
	"github.com/handoffdb/handoffdb/internal/harness/testbinary"
	"github.com/handoffdb/handoffdb/internal/protocol/format"
	"github.com/handoffdb/handoffdb/internal/router"
)

const fenceMessage = "until its restore is complete"

// createBackup returns the directory of a new backup.
func (c *testCluster) createBackup() string {
	c.t.Helper()
	directory := c.t.TempDir()
	c.runCommand("backup", "create", directory)
	return directory
}

func (c *testCluster) requireRestoreState(expected string) {
	c.t.Helper()
	if actual := runJSONCommand[struct{ State string }](c, "backup", "status").State; actual != expected {
		c.t.Fatalf("backup status has state %q, expected %q", actual, expected)
	}
}

func (c *testCluster) connectRouter() *router.Router {
	c.t.Helper()
	routes, err := router.Connect(c.ctx, c.GetClientConfig().Endpoints, nil, "")
	c.requireSuccess(err)
	c.t.Cleanup(routes.Close)
	return routes
}

// blockedRestore is a restore process that waits to read its second data file.
type blockedRestore struct {
	*exec.Cmd
	// resume supplies the file.
	resume func()
}

// startBlockedRestore restores a copy of directory in which the second data file is a
// pipe, which delivers its content only for the verification. It returns once the first
// file is written, which the restore shows by opening the pipe again.
func (c *testCluster) startBlockedRestore(directory string) blockedRestore {
	c.t.Helper()
	copied, path, content := c.copyBackupWithPipe(directory, "000001.rows")
	command := c.newCommand("backup", "restore", copied, "--parallelism", "1")
	c.requireSuccess(command.Start())
	first := c.openPipe(path)
	c.requireSuccess(errors.Join(os.Remove(path), unix.Mkfifo(path, 0o600)))
	c.writeAndClose(first, content)
	second := c.openPipe(path)
	c.t.Cleanup(func() { second.Close() })
	return blockedRestore{command, func() { c.writeAndClose(second, content) }}
}

// copyBackupWithPipe copies directory, and replaces the named file of the copy by a pipe.
func (c *testCluster) copyBackupWithPipe(directory, name string) (copied, pipePath string, content []byte) {
	c.t.Helper()
	copied = c.t.TempDir()
	c.requireSuccess(os.CopyFS(copied, os.DirFS(directory)))
	pipePath = filepath.Join(copied, name)
	content, err := os.ReadFile(pipePath)
	c.requireSuccess(errors.Join(err, os.Remove(pipePath), unix.Mkfifo(pipePath, 0o600)))
	return copied, pipePath, content
}

// openPipe waits for a reader.
func (c *testCluster) openPipe(path string) (pipe *os.File) {
	c.t.Helper()
	c.waitUntil("the restore opens "+path, func() bool {
		var err error
		pipe, err = os.OpenFile(path, os.O_WRONLY|unix.O_NONBLOCK, 0)
		return err == nil
	})
	return pipe
}

func (c *testCluster) writeAndClose(pipe *os.File, content []byte) {
	c.t.Helper()
	_, err := pipe.Write(content)
	c.requireSuccess(errors.Join(err, pipe.Close()))
}

func (c *testCluster) interruptRestore(directory string) {
	c.t.Helper()
	restore := c.startBlockedRestore(directory)
	if c.requireSuccess(restore.Process.Kill()); restore.Wait() == nil {
		c.t.Fatal("the killed restore reported success")
	}
}

func TestInterruptedRestoreRefusesApplicationsAndContinues(t *testing.T) {
	source := startCluster(t)
	empty, expected := source.createBackup(), generateRows("a", 2<<20)
	maps.Copy(expected, rows{"empty": "", "z\x00\xff": "\n", "zoe": "200"})
	source.commitRows(expected)
	directory := source.createBackup()

	target := startOtherCluster(t)
	target.requireRestoreState("none")
	open, gateways := target.begin(target.store, rows{"zach": "1"}), target.connectGateways()
	target.interruptRestore(directory)
	target.requireSuccess(target.Kill(1))

	_, _, getErr := target.store.Get(target.ctx, []byte("a00000"))
	_, scanErr := collectRows(target.store.Scan(target.ctx, nil, nil))
	_, snapshotErr := target.store.OpenSnapshot(target.ctx, nil, nil)
	_, _, statementErr := target.store.Begin().Get(target.ctx, []byte("zoe"))
	for name, err := range map[string]error{
		"Add":                   target.store.Apply(target.ctx, client.Add([]byte("zoe"), 1)),
		"Put on two partitions": target.store.Apply(target.ctx, client.Put([]byte("alice"), nil), client.Put([]byte("zach"), nil)),
		"Commit":                open.Commit(target.ctx),
		"Get":                   getErr, "Scan": scanErr, "OpenSnapshot": snapshotErr, "Txn.Get": statementErr,
	} {
		if invalid, isInvalid := err.(*client.InvalidError); !isInvalid || !strings.Contains(invalid.Reason, fenceMessage) { //nolint:errorlint // A wrapped one may have an unknown outcome.
			t.Fatalf("%s returned %v, expected an InvalidError with %q", name, err, fenceMessage)
		}
	}
	_, err := gateways[1].Commit(target.ctx, target.newGatewayCommit(gateways[1], "zoe"))
	target.requireCode(err, codes.InvalidArgument)
	target.requireCommandFailure(fenceMessage, "backup", "create", t.TempDir())
	target.requireCommandFailure("incomplete restore of backup", "backup", "restore", empty)
	target.requireRestoreState("writing")

	// An interruption can also leave a batch missing in the middle of a file.
	target.requireSuccess(target.admin.WriteUnderFence(target.ctx, 1, []*api.RestoreWrite{{Key: []byte("a00020"), IsDelete: true}}))
	target.runCommand("backup", "restore", directory)
	target.requireRows(expected)
	target.requireRestoreState("complete")
	target.requireCommandFailure("already complete", "backup", "restore", directory)
	target.commitRows(rows{"alice": "1", "zach": "1"})
}

func TestConcurrentRestoresDoNotMixRows(t *testing.T) {
	source := startCluster(t)
	contents, directories := []rows{{"alice": "1", "yves": "1"}, {"bob": "2", "zoe": "2"}}, []string{}
	for _, content := range contents {
		source.commitRows(content)
		directories = append(directories, source.createBackup())
		for key := range content {
			source.requireSuccess(source.store.Delete(source.ctx, []byte(key)))
		}
	}
	target := startOtherCluster(t)
	// Each round pauses the first restore at a later step, for the whole of the second.
	for round := range 20 {
		copied, path, manifest := target.copyBackupWithPipe(directories[0], "manifest.json")
		paused := target.newCommand("backup", "restore", copied)
		target.requireSuccess(paused.Start())
		target.writeAndClose(target.openPipe(path), manifest)
		time.Sleep(time.Duration(round*round) * 100 * time.Microsecond)
		target.requireSuccess(paused.Process.Signal(unix.SIGSTOP))
		secondErr := target.newCommand("backup", "restore", directories[1]).Run()
		target.requireSuccess(paused.Process.Signal(unix.SIGCONT))
		errs := []error{paused.Wait(), secondErr}
		if (errs[0] == nil) == (errs[1] == nil) {
			t.Fatalf("restores ended with %v, expected exactly one success", errs)
		}
		expected := contents[0]
		if errs[0] != nil {
			expected = contents[1]
		}
		target.requireRows(expected)
		for key := range expected {
			target.requireSuccess(target.store.Delete(target.ctx, []byte(key)))
		}
	}
}

func TestDelayedRestoreChangesNothingAfterItsSuccessor(t *testing.T) {
	source := startCluster(t)
	source.commitRows(rows{"alice": "100", "zoe": "200"})
	directory := source.createBackup()

	target := startOtherCluster(t)
	delayed := target.startBlockedRestore(directory)
	target.runCommand("backup", "restore", directory)
	target.requireSuccess(target.store.Delete(target.ctx, []byte("zoe")))
	if delayed.resume(); delayed.Wait() == nil {
		t.Error("both restores reported success")
	}
	target.requireRows(rows{"alice": "100"})
}

func TestAbandonedRestoreLeavesEmptyCluster(t *testing.T) {
	source := startCluster(t)
	source.commitRows(rows{"alice": "100", "zoe": "200"})
	directory := source.createBackup()
	source.requireCommandFailure("none to abandon", "backup", "abandon")

	target := startOtherCluster(t)
	abandoned := target.startBlockedRestore(directory)
	target.runCommand("backup", "abandon")
	if abandoned.resume(); abandoned.Wait() == nil {
		t.Error("the abandoned restore reported success")
	}
	target.requireRestoreState("abandoned")
	target.requireRows(nil)
	target.runCommand("backup", "restore", directory)
	target.requireRows(rows{"alice": "100", "zoe": "200"})
}

// enterRestorePhase leaves the state of a restore of directory that was interrupted in
// phase, with a fence on partition 2 only.
func (c *testCluster) enterRestorePhase(directory string, phase api.RestorePhase) {
	c.t.Helper()
	checksum := runJSONCommand[backup.Manifest](c, "backup", "verify", directory).Checksum
	record, err := c.admin.UpdateRestoreRecord(c.ctx, func(record *api.RestoreRecord) error {
		record.Generation++
		record.Phase, record.BackupChecksum, record.IsComplete = phase, checksum, phase == api.RestorePhase_RESTORE_PHASE_LIFTING
		return nil
	})
	c.requireSuccess(err)
	_, err = c.connectRouter().CallByKey(c.ctx, []byte("zoe"), func(*api.Descriptor) *api.Request {
		fence := &api.Restore_Fence{Fence: &api.RestoreFence{}}
		return &api.Request{Body: &api.Request_Restore{Restore: &api.Restore{Generation: record.Generation, Step: fence}}}
	})
	c.requireSuccess(err)
	c.requireCommandFailure(fenceMessage, "get", "zoe")
}

func TestRestoreKeepsRowsThatApplicationsWroteOutsideItsFence(t *testing.T) {
	c := startCluster(t)
	c.commitRows(rows{"alice": "100", "zoe": "200"})
	directory := c.createBackup()

	open := c.begin(c.store, rows{"zach": "1"})
	c.requireCommandFailure("expected an empty cluster", "backup", "restore", directory)
	c.requireRestoreState("none")
	c.requireSuccess(open.Commit(c.ctx))

	for index, testCase := range []struct {
		phase           api.RestorePhase
		arguments       []string
		failure, result string
	}{
		{api.RestorePhase_RESTORE_PHASE_CHECKING, []string{"backup", "restore", directory}, "expected an empty cluster", "abandoned"},
		{api.RestorePhase_RESTORE_PHASE_CHECKING, []string{"backup", "abandon"}, "", "abandoned"},
		{api.RestorePhase_RESTORE_PHASE_LIFTING, []string{"backup", "restore", directory}, "", "complete"},
		{api.RestorePhase_RESTORE_PHASE_LIFTING, []string{"backup", "abandon"}, "", "complete"},
	} {
		c.enterRestorePhase(directory, testCase.phase)
		c.commitRows(rows{"alice": fmt.Sprint(index)})
		if testCase.failure == "" {
			c.runCommand(testCase.arguments...)
		} else {
			c.requireCommandFailure(testCase.failure, testCase.arguments...)
		}
		c.requireRestoreState(testCase.result)
		c.requireRows(rows{"alice": fmt.Sprint(index), "zach": "1", "zoe": "200"})
	}
}

func TestRestoreReportsRowsThatDifferFromTheBackup(t *testing.T) {
	source := startCluster(t)
	source.commitRows(rows{"alice": "100", "zoe": "200"})
	target := startOtherCluster(t)
	restore := target.startBlockedRestore(source.createBackup())
	record, err := target.admin.GetRestoreRecord(target.ctx)
	target.requireSuccess(err)
	target.requireSuccess(target.admin.WriteUnderFence(target.ctx, record.Generation, []*api.RestoreWrite{{Key: []byte("zach")}}))
	if restore.resume(); restore.Wait() == nil {
		t.Error("the restore reported success although the cluster has an extra row")
	}
	target.requireCommandFailure(fenceMessage, "get", "alice")
}

func TestRestoreContinuesFromMarkerOfFormatVersion1(t *testing.T) {
	const markerKey = "\xff\xffhandoffdb/restore"
	source := startCluster(t)
	empty := source.createBackup()
	source.commitRows(rows{"alice": "100", "bob": "1", "zoe": "200"})
	directory := source.createBackup()
	c := startOtherCluster(t)
	c.commitRows(rows{"bob": "1"})
	marker := runJSONCommand[backup.Manifest](c, "backup", "verify", directory).Checksum + "/1024/524288"
	c.commitRows(rows{markerKey: marker, "zoe": "201"})

	c.requireCommandFailure("incomplete restore", "backup", "create", t.TempDir())
	c.requireCommandFailure("incomplete restore of backup", "backup", "restore", empty)
	c.requireCommandFailure(`key "zoe" was written during an incomplete restore`, "backup", "restore", directory)
	c.requireRows(rows{markerKey: marker, "bob": "1", "zoe": "201"})
	c.commitRows(rows{"zoe": "200"})
	c.runCommand("backup", "restore", directory)
	c.requireRows(rows{"alice": "100", "bob": "1", "zoe": "200"})
}

// commitUntagged credits key as a client of format version 1 whose clock shows startTime.
// Equal arguments resend the same commit.
func (c *testCluster) commitUntagged(startTime time.Time, key string) (client.TransactionID, api.TransactionState) {
	c.t.Helper()
	var id client.TransactionID
	response, err := c.connectRouter().CallByKey(c.ctx, []byte(key), func(span *api.Descriptor) *api.Request {
		id = api.NewTransactionID(startTime.UnixNano(), 1, span.Id)
		return &api.Request{Body: &api.Request_Commit{Commit: &api.Commit{
			Header: &api.TransactionHeader{Id: id[:], Sequence: 1, TimeoutMs: 1000}, Participants: []uint64{span.Id},
			Mutations: []*api.Mutation{{Kind: api.MutationKind_MUTATION_KIND_ADD, Key: []byte(key), Delta: 1}},
		}}}
	})
	c.requireSuccess(err)
	return id, response.Outcome.State
}

func (c *testCluster) commitCredit(key string) client.TransactionID {
	c.t.Helper()
	txn := c.store.Begin()
	c.requireSuccess(txn.Commit(c.ctx, client.Add([]byte(key), 1)))
	return txn.ID()
}

func TestRestoredClusterNeverContradictsOutcomesOfTheOriginal(t *testing.T) {
	source := startCluster(t)
	gateways := source.connectGateways()
	commit := source.newGatewayCommit(gateways[0], "alice")
	_, err := gateways[0].Commit(source.ctx, commit)
	source.requireSuccess(err)
	aheadTime := time.Now().Add(time.Hour)
	aheadID, _ := source.commitUntagged(aheadTime, "bob")
	ids := []client.TransactionID{source.commitCredit("carol"), source.commitCredit("zoe"), aheadID}
	directory := source.createBackup()

	target := startOtherCluster(t)
	target.commitCredit("carol")
	target.requireStatus(ids[0], client.StatusExpired)
	target.requireSuccess(target.store.Delete(target.ctx, []byte("carol")))
	target.runCommand("backup", "restore", directory)
	target.splitAt("b")
	source.splitAt("x")
	source.splitAt("y")
	laterID, _ := source.commitUntagged(aheadTime.Add(time.Hour), "alice")
	// The home partition of the last one does not exist in the target.
	ids = append(ids, laterID, source.commitCredit("alice"), source.commitCredit("zoe"))

	for _, id := range ids {
		if status, err := target.store.Inspect(target.ctx, id); err != nil || status != client.StatusExpired && status != client.StatusUndecided {
			t.Errorf("Inspect(%s) = %q, %v, expected expired or undecided", id, status, err)
		}
		target.requireStatus(id, client.StatusExpired)
	}
	_, err = target.connectGateways()[0].Commit(target.ctx, commit)
	target.requireCode(err, codes.NotFound)
	if _, state := target.commitUntagged(aheadTime, "bob"); state != api.TransactionState_TRANSACTION_STATE_EXPIRED {
		t.Errorf("resent commit has state %s, expected expired", state)
	}

	// The cluster's own transactions have definite outcomes, although they start before aheadTime.
	target.requireStatus(target.commitCredit("dave"), client.StatusCommitted)
	target.requireStatus(target.beginWithoutRequest("alice"), client.StatusAborted)
	newID, _ := target.commitUntagged(aheadTime.Add(time.Second), "erin")
	target.requireStatus(newID, client.StatusCommitted)
	target.requireRows(rows{"alice": "1", "bob": "1", "carol": "1", "dave": "1", "erin": "1", "zoe": "1"})
}

// beginWithoutRequest returns the ID of a transaction of which no node has heard.
func (c *testCluster) beginWithoutRequest(key string) client.TransactionID {
	c.t.Helper()
	txn := c.store.Begin()
	c.requireSuccess(txn.Put(c.ctx, []byte(key), nil))
	return txn.ID()
}

func TestReleasedClientIsRefusedDuringRestoreAndServedAfterIt(t *testing.T) {
	executable := testbinary.GetRelease(t, format.MinVersion).GetPath(t)
	source := startCluster(t)
	runReleased := func(c *testCluster, input string, arguments ...string) (string, error) {
		command := exec.CommandContext(c.ctx, executable, append(arguments, "--cluster", c.Directory)...)
		command.Stdin = strings.NewReader(input)
		output, err := command.CombinedOutput()
		return string(output), err
	}
	const payment = "add alice 1\nadd zoe 1\ncommit\n"
	commitPayment := func(c *testCluster) string {
		output, err := runReleased(c, payment, "txn")
		c.requireSuccess(err)
		var answer reply
		c.requireSuccess(json.Unmarshal([]byte(output[strings.LastIndex(output, "{"):]), &answer))
		return answer.TransactionID
	}
	earlierID := commitPayment(source)
	directory := source.createBackup()

	target := startOtherCluster(t)
	target.interruptRestore(directory)
	for _, arguments := range [][]string{{"put", "zoe", "1"}, {"get", "alice"}, {"scan", "a", "zz"}, {"backup", "create", t.TempDir()}} {
		output, err := runReleased(target, "", arguments...)
		if err == nil || !strings.Contains(output, "invalid request: the cluster refuses") || strings.Contains(output, "unknown") {
			t.Errorf("%q printed %q and ended with %v, expected a definite refusal", arguments, output, err)
		}
	}
	target.runCommand("backup", "restore", directory)
	for id, expected := range map[string]string{earlierID: "expired", commitPayment(source): "expired", commitPayment(target): "committed"} {
		if output, err := runReleased(target, "", "txn", "status", id); err != nil || !strings.Contains(output, expected) {
			t.Errorf("txn status %s printed %q and ended with %v, expected %s", id, output, err, expected)
		}
	}
	target.requireRows(rows{"alice": "2", "zoe": "2"})
}
