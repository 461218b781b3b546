package e2e

import (
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
	"github.com/stretchr/testify/require"
)

const (
	s3KeyID  = "test-key"
	s3Secret = "test-secret"
	s3Region = "us-east-1"
)

// startS3Server runs SeaweedFS on loopback, and returns the URL of an empty prefix.
func startS3Server(t *testing.T) string {
	executable, err := exec.LookPath("weed")
	if err != nil {
		t.Skip("SeaweedFS is not installed")
	}
	directory := t.TempDir()
	identities := fmt.Sprintf(`{"identities":[{"name":"test","credentials":[{"accessKey":%q,"secretKey":%q}],"actions":["Admin","Read","List","Write"]}]}`, s3KeyID, s3Secret)
	require.NoError(t, os.WriteFile(filepath.Join(directory, "s3.json"), []byte(identities), 0o600))
	arguments := strings.Fields("server -dir=. -ip=127.0.0.1 -ip.bind=127.0.0.1 -master.telemetry=false -master.volumeSizeLimitMB=1024 -volume.max=32 " +
		"-volume.preStopSeconds=0 -s3 -s3.config=s3.json -s3.port.iceberg=0")
	var listeners []net.Listener
	for _, flag := range strings.Fields("s3.port s3.port.grpc master.port master.port.grpc volume.port volume.port.grpc filer.port filer.port.grpc") {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		require.NoError(t, err)
		listeners, arguments = append(listeners, listener), append(arguments, fmt.Sprintf("-%s=%d", flag, listener.Addr().(*net.TCPAddr).Port))
	}
	for _, listener := range listeners {
		require.NoError(t, listener.Close())
	}
	var log strings.Builder
	server := exec.Command(executable, arguments...)
	server.Dir, server.Stdout, server.Stderr = directory, &log, &log
	require.NoError(t, server.Start())
	t.Cleanup(func() {
		// The wait reports the kill.
		if _, _ = server.Process.Kill(), server.Wait(); t.Failed() {
			t.Logf("log of SeaweedFS ends with:\n%s", log.String()[max(0, log.Len()-maxLogTailBytes):])
		}
		for _, listener := range listeners {
			// The server creates a Unix socket for most ports, in a fixed directory.
			paths, _ := filepath.Glob(fmt.Sprintf("/tmp/seaweedfs-*-%d.sock", listener.Addr().(*net.TCPAddr).Port))
			for _, path := range paths {
				require.NoError(t, os.Remove(path))
			}
		}
	})
	address := listeners[0].Addr().String()
	storage, err := minio.New(address, &minio.Options{Creds: credentials.NewStaticV4(s3KeyID, s3Secret, ""), Region: s3Region, MaxRetries: 1})
	require.NoError(t, err)
	require.Eventually(t, func() bool { return storage.MakeBucket(t.Context(), "backups", minio.MakeBucketOptions{}) == nil }, testTimeout, 100*time.Millisecond)
	// A new server accepts an object or so, and then blocks uploads for up to 15 seconds while it creates its volumes.
	for range 10 {
		_, err = storage.PutObject(t.Context(), "backups", "ready", strings.NewReader("1"), 1, minio.PutObjectOptions{})
		require.NoError(t, err)
	}
	return fmt.Sprintf("s3://backups/wallet?endpoint=http://%s&region=%s", address, s3Region)
}

// The test is not parallel, since the nodes inherit its environment.
func TestArchiveInS3(t *testing.T) {
	destination := startS3Server(t)
	t.Setenv("AWS_ACCESS_KEY_ID", s3KeyID)
	t.Setenv("AWS_SESSION_TOKEN", "")
	t.Setenv("AWS_SECRET_ACCESS_KEY", "wrong")
	source := startOtherCluster(t)
	source.requireCommandFailure("signature", "backup", "archive", "start", destination)
	t.Setenv("AWS_SECRET_ACCESS_KEY", s3Secret)
	source.requireCommandFailure("every node must be able to write", "backup", "archive", "start", destination)
	source.requireSuccess(source.Stop())

	source, destination = startOtherCluster(t), strings.Replace(destination, "wallet", "wallet2", 1)
	source.requireCommandFailure("no readable archive", "backup", "verify", destination)
	// The piece needs a multipart upload.
	source.commitRows(generateRows("large/", 20<<20))
	source.runArchiveCommand("start", destination)
	pruned := source.captureInstant()
	source.runArchiveCommand("start", destination, "--new-base", "--keep", "1ms")
	source.commitRows(rows{"alice": "1", "zoe": "2"})
	source.waitUntil("the first generation is deleted", func() bool {
		return source.newCommand("backup", "verify", destination, "--as-of", pruned.asOf).Run() != nil
	})
	source.runArchiveCommand("stop", destination)

	target := startOtherCluster(t)
	target.runCommand("backup", "restore", destination)
	target.requireRows(source.scanAll())
}
