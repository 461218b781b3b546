package objectstore

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"time"

	"github.com/minio/minio-go/v7"
)

const (
	// outageTimeout ends the retries of a read that has received nothing for so long.
	outageTimeout = 10 * time.Minute
	minRetryDelay = 100 * time.Millisecond
	maxRetryDelay = 3 * time.Second
)

type retryKey struct{}

// WithRetries makes the reads and listings in the returned context outlast an outage of S3. handleFailure gets
// the failure of each attempt that is repeated, and must be safe for concurrent use.
func WithRetries(ctx context.Context, handleFailure func(error)) context.Context {
	return context.WithValue(ctx, retryKey{}, handleFailure)
}

// repeatRead calls attempt once, or in a context of WithRetries until it succeeds.
func (s *s3Store) repeatRead(ctx context.Context, attempt func() error) error {
	handleFailure, hasRetries := ctx.Value(retryKey{}).(func(error))
	var timeout <-chan time.Time
	for delay := minRetryDelay; ; delay = min(2*delay, maxRetryDelay) {
		err := attempt()
		if err == nil {
			s.hasAnswered.Store(true)
		}
		if err == nil || !hasRetries || ctx.Err() != nil || !s.isTemporary(err) {
			return err
		}
		if handleFailure(err); timeout == nil {
			timeout = time.After(outageTimeout)
		}
		select {
		case <-ctx.Done():
			return context.Cause(ctx)
		case <-timeout:
			return fmt.Errorf("no progress for %v: %w", outageTimeout, err)
		case <-time.After(delay):
		}
	}
}

// isTemporary excludes the network failures of an endpoint that has never answered, which is probably wrong.
func (s *s3Store) isTemporary(err error) bool {
	response, isResponse := errors.AsType[minio.ErrorResponse](err)
	if !isResponse {
		return s.hasAnswered.Load()
	}
	status := response.StatusCode
	return status == http.StatusRequestTimeout || status == http.StatusTooManyRequests ||
		status >= http.StatusInternalServerError && status != http.StatusNotImplemented
}
