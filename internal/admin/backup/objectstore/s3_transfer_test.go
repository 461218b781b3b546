package objectstore

import (
	"bytes"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strconv"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const testIdleTimeout = 2 * time.Second

func openTestStore(t *testing.T, handler http.HandlerFunc) Store {
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		writer.Header().Set("ETag", `"0"`)
		writer.Header().Set("Last-Modified", "Mon, 02 Jan 2006 15:04:05 GMT")
		handler(writer, request)
	}))
	t.Cleanup(server.Close)
	t.Setenv("AWS_ACCESS_KEY_ID", "key")
	t.Setenv("AWS_SECRET_ACCESS_KEY", "secret")
	store, err := Open("s3://bucket/prefix?region=north&endpoint="+server.URL, t.TempDir())
	require.NoError(t, err)
	store.(*s3Store).idleTimeout = testIdleTimeout
	return store
}

// handleUpload serves a bucket with Object Lock, and passes the content of an object or a part to readContent.
func handleUpload(writer http.ResponseWriter, request *http.Request, readContent func(byteCount int64)) {
	switch {
	case request.Method == http.MethodPost && request.URL.Query().Has("uploads"):
		fmt.Fprint(writer, "<InitiateMultipartUploadResult><UploadId>1</UploadId></InitiateMultipartUploadResult>")
	case request.Method == http.MethodPost:
		fmt.Fprint(writer, "<CompleteMultipartUploadResult><Bucket>bucket</Bucket></CompleteMultipartUploadResult>")
	case request.Header.Get("Content-Md5") == "":
		writer.WriteHeader(http.StatusBadRequest)
	default:
		byteCount, _ := strconv.ParseInt(request.Header.Get("X-Amz-Decoded-Content-Length"), 10, 64)
		readContent(byteCount)
	}
}

func TestNamedUploadBuffersOnePart(t *testing.T) {
	var receivedBytes atomic.Int64
	store := openTestStore(t, func(writer http.ResponseWriter, request *http.Request) {
		handleUpload(writer, request, func(byteCount int64) {
			_, _ = io.Copy(io.Discard, request.Body)
			receivedBytes.Add(byteCount)
		})
	})
	const blockBytes, objectBytes = 1 << 20, 2*partBytes + 1<<20
	upload, err := store.StartUpload(t.Context(), "piece")
	require.NoError(t, err)
	defer upload.Close()
	for writtenBytes := int64(0); writtenBytes < objectBytes; writtenBytes += blockBytes {
		require.LessOrEqual(t, writtenBytes-receivedBytes.Load(), int64(partBytes))
		_, err := upload.Write(make([]byte, blockBytes))
		require.NoError(t, err)
	}
	require.NoError(t, upload.Commit(t.Context(), "piece"))
	require.EqualValues(t, objectBytes, receivedBytes.Load())
}

func TestUploadFailsOnlyWithoutProgress(t *testing.T) {
	var isStalled atomic.Bool
	hasReturned := make(chan struct{})
	store := openTestStore(t, func(writer http.ResponseWriter, request *http.Request) {
		handleUpload(writer, request, func(int64) {
			if isStalled.Load() {
				<-hasReturned
			}
			// The whole object takes over twice the timeout.
			for err := error(nil); err == nil; time.Sleep(testIdleTimeout / 25) {
				_, err = io.CopyN(io.Discard, request.Body, 1<<20)
			}
		})
	})
	defer close(hasReturned)
	uploadObject := func() error {
		upload, err := store.StartUpload(t.Context(), "")
		require.NoError(t, err)
		defer upload.Close()
		_, err = upload.Write(make([]byte, 56<<20))
		require.NoError(t, err)
		return upload.Commit(t.Context(), "log")
	}
	require.NoError(t, uploadObject())
	isStalled.Store(true)
	require.Error(t, uploadObject())
}

func TestDownloadFailsOnlyWhileItsReaderWaits(t *testing.T) {
	content := bytes.Repeat([]byte{1}, 1<<20)
	store := openTestStore(t, func(writer http.ResponseWriter, request *http.Request) {
		writer.Header().Set("Content-Length", strconv.Itoa(2*len(content)))
		_, _ = writer.Write(content)
		writer.(http.Flusher).Flush()
		select {
		case <-request.Context().Done():
		case <-time.After(30 * testIdleTimeout):
		}
	})
	download, err := store.Open(t.Context(), "piece")
	require.NoError(t, err)
	defer download.Close()
	time.Sleep(testIdleTimeout * 3 / 2)
	received, err := io.ReadAll(download)
	require.Len(t, received, len(content))
	require.ErrorContains(t, err, "no data for")
}
