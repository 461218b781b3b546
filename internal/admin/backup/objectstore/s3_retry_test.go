package objectstore

import (
	"bytes"
	"context"
	"crypto/rand"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"strconv"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestReadsWithRetriesOutlastOutage(t *testing.T) {
	var remainingFailures atomic.Int64
	store := openTestStore(t, func(writer http.ResponseWriter, request *http.Request) {
		switch {
		case remainingFailures.Add(-1) >= 0:
			writer.WriteHeader(http.StatusServiceUnavailable)
		case request.URL.Query().Has("list-type"):
			fmt.Fprint(writer, "<ListBucketResult><Contents><Key>prefix/piece</Key></Contents></ListBucketResult>")
		default:
			writer.WriteHeader(http.StatusNotFound)
		}
	})
	var failures []error
	ctx := WithRetries(t.Context(), func(err error) { failures = append(failures, err) })
	remainingFailures.Store(maxAttempts)
	names, err := store.List(ctx, "", "")
	require.NoError(t, err)
	require.Equal(t, []string{"piece"}, names)
	remainingFailures.Store(maxAttempts)
	_, err = store.Open(ctx, "absent")
	require.ErrorIs(t, err, fs.ErrNotExist)
	require.Len(t, failures, 2)

	remainingFailures.Store(1 << 30)
	ctx, cancel := context.WithCancel(t.Context())
	_, err = store.Open(WithRetries(ctx, func(error) { cancel() }), "piece")
	require.ErrorIs(t, err, context.Canceled)
}

func TestBrokenDownloadContinuesOnlyWithSameObject(t *testing.T) {
	content := make([]byte, 1<<20)
	_, _ = rand.Read(content)
	for _, fault := range []string{"", "replaced", "no ranges"} {
		store := openTestStore(t, func(writer http.ResponseWriter, request *http.Request) {
			switch {
			case request.Header.Get("Range") == "":
				writer.Header().Set("Content-Length", strconv.Itoa(len(content)))
				_, _ = writer.Write(content[:len(content)/3])
				return
			case fault == "replaced":
				writer.Header().Set("ETag", `"1"`)
			case fault == "no ranges":
				request.Header.Del("Range")
			}
			http.ServeContent(writer, request, "", time.Time{}, bytes.NewReader(content))
		})
		download, err := store.Open(WithRetries(t.Context(), func(error) {}), "piece")
		require.NoError(t, err)
		actual, err := io.ReadAll(download)
		require.NoError(t, download.Close())
		if fault == "" {
			require.NoError(t, err)
			require.True(t, bytes.Equal(content, actual), "the download has other bytes")
		} else {
			require.ErrorContains(t, err, "replaced during its download", fault)
		}
	}
}

func TestSilentServerIsReportedAsTimeout(t *testing.T) {
	hasReturned := make(chan struct{})
	store := openTestStore(t, func(http.ResponseWriter, *http.Request) { <-hasReturned })
	defer close(hasReturned)
	store.(*s3Store).idleTimeout = 50 * time.Millisecond
	upload, err := store.StartUpload(t.Context(), "")
	require.NoError(t, err)
	defer upload.Close()
	require.ErrorContains(t, upload.Commit(t.Context(), "log"), "no progress for")
	_, err = store.List(t.Context(), "", "")
	require.ErrorContains(t, err, "no progress for")
	_, err = store.Open(t.Context(), "log")
	require.ErrorContains(t, err, "no data for")
}
