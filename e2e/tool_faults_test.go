package e2e

import (
	"bufio"
	"errors"
	"io"
	"os"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kfake"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/client"
)

func TestNodeWaitOutlastsStartOfAllEndpoints(t *testing.T) {
	t.Parallel()
	c := startClusterOfSize(t, 3)
	c.requireSuccess(errors.Join(c.Kill(1), c.Kill(2), c.Kill(3)))
	command := c.newCommand("node", "wait", "--caught-up", "--timeout", "1m")
	command.Stderr = nil
	progress, err := command.StderrPipe()
	c.requireSuccess(err)
	c.requireSuccess(command.Start())
	line, err := bufio.NewReader(progress).ReadString('\n')
	c.requireSuccess(err)
	require.Regexp(t, "^waiting: .*connection refused", line)
	c.requireSuccess(errors.Join(c.Restart(1), c.Restart(2), c.Restart(3)))
	c.requireSuccess(command.Wait())
}

func TestDeniedReplicaCheckBlamesNoPartition(t *testing.T) {
	c := startSecureCluster(t)
	directory, _ := c.issueCertificate("--role", "reader")
	for _, selection := range [][]string{nil, {"--partitions", "1,2"}} {
		command := c.newCommand(append([]string{"check", "replicas", "--certs-dir", directory}, selection...)...)
		command.Stderr = nil
		output, err := command.CombinedOutput()
		require.Error(t, err)
		require.Regexp(t, `^handoffdb: .*requires "admin"\n$`, string(output))
	}
}

func TestCommandsEndAtOneSignalWhileOutputIsStalled(t *testing.T) {
	c := startCluster(t)
	c.runCommand("feed", "create", "all", "", "")
	value := strings.Repeat("v", api.MaxValueBytes)
	c.commitRows(rows{"alice": value, "zoe": value})
	for _, arguments := range [][]string{{"feed", "read", "all"}, {"feed", "read", "all", "--initial-scan"}, {"scan", "", ""}} {
		reader, writer, err := os.Pipe()
		c.requireSuccess(err)
		defer reader.Close()
		command := c.newCommand(arguments...)
		command.Stdout = writer
		c.requireSuccess(errors.Join(command.Start(), writer.Close()))
		// The first row exceeds the pipe's buffer.
		_, err = io.ReadFull(reader, make([]byte, 4096))
		c.requireSuccess(errors.Join(err, command.Process.Signal(syscall.SIGTERM)))
		require.EqualError(t, command.Wait(), "exit status 1", "%q", arguments)
	}
}

func TestFeedReadersAndReplicaCheckContinueBesideSilentNode(t *testing.T) {
	broker := kfake.MustCluster(kfake.SeedTopics(1, "ledger"))
	defer broker.Close()
	c := startCluster(t)
	c.runCommand("feed", "create", "all", "", "")
	c.commitRows(rows{"alice": "1", "zoe": "2"})
	until := time.Now().Add(3 * time.Second).Format(time.RFC3339Nano)
	reader, changes := c.newCommand("feed", "read", "all", "--until", until), &strings.Builder{}
	reader.Stdout = changes
	sink := c.newCommand("feed", "kafka", "all", "--until", until, "--brokers", broker.ListenAddrs()[0], "--topic", "ledger")
	readerResult, sinkResult := startTask(reader.Run), startTask(sink.Run)
	time.Sleep(time.Second)
	c.pauseNodes(1)
	c.requireSuccess(errors.Join(<-readerResult, <-sinkResult))
	require.Contains(t, changes.String(), `"key":"zoe"`)
	c.requireCommandFailure("unchecked: partition 1 on node 1", "check", "replicas", "--partitions", "1")
}

func TestKafkaSinkExplainsExpiredCursor(t *testing.T) {
	broker := kfake.MustCluster(kfake.SeedTopics(1, "ledger", "successor"))
	defer broker.Close()
	c := startCluster(t)
	c.runCommand("feed", "create", "all", "", "", "--max-partition-mib", "1")
	listArguments := func(topic string) []string {
		return []string{"feed", "kafka", "all", "--initial-scan", "--brokers", broker.ListenAddrs()[0], "--topic", topic, "--until", time.Now().Format(time.RFC3339Nano)}
	}
	c.runCommand(listArguments("ledger")...)
	// The feed has no earlier change, so its start expires no sooner than the sink's cursor.
	for isExpired := false; !isExpired; time.Sleep(200 * time.Millisecond) {
		c.commitRows(rows{"alice": strings.Repeat("v", api.MaxValueBytes/2)})
		for _, err := range c.store.ReadFeed(c.ctx, "all", client.FeedOptions{Until: time.Now().UnixNano()}) {
			isExpired = errors.Is(err, client.ErrFeedExpired)
		}
	}
	c.requireCommandFailure("use a new --topic with --initial-scan", listArguments("ledger")...)
	c.runCommand(listArguments("successor")...)
}

func TestScanEndsAtOneSignalWhileStandardErrorIsStalledToo(t *testing.T) {
	c := startCluster(t)
	c.commitRows(rows{"alice": strings.Repeat("v", api.MaxValueBytes)})
	reader, writer, err := os.Pipe()
	c.requireSuccess(err)
	defer reader.Close()
	command := c.newCommand("scan", "", "")
	command.Stdout, command.Stderr = writer, writer
	c.requireSuccess(errors.Join(command.Start(), writer.Close()))
	_, err = io.ReadFull(reader, make([]byte, 4096))
	c.requireSuccess(errors.Join(err, command.Process.Signal(syscall.SIGTERM)))
	require.EqualError(t, command.Wait(), "exit status 1")
}
