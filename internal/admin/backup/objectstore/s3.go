package objectstore

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/url"
	"os"
	"path"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"

	"github.com/handoffdb/handoffdb/internal/admin/backup/activity"
)

const (
	s3Scheme        = "s3"
	defaultEndpoint = "https://s3.amazonaws.com"
	// maxAttempts is low, since a failed task continues on another node. See also WithRetries.
	maxAttempts = 3
	// idleTimeout ends a request that has transferred nothing for so long.
	idleTimeout = 10 * time.Second
	// deletionIdleFactor extends it for a request that deletes 1,000 objects.
	deletionIdleFactor = 6
)

// resolveS3URL adds the endpoint and the region of this process's environment.
func resolveS3URL(destination string) (string, error) {
	parsed, err := url.Parse(destination)
	if err != nil || parsed.Host == "" || parsed.User != nil || parsed.Fragment != "" {
		return "", errors.New("destination is malformed, expected s3://BUCKET/PREFIX, without credentials")
	}
	query, err := url.ParseQuery(parsed.RawQuery)
	if err != nil {
		return "", errors.New("destination has a malformed query, expected ?endpoint=URL&region=NAME")
	}
	for name := range query {
		if name != "endpoint" && name != "region" {
			return "", fmt.Errorf("destination has the parameter %.40q, expected only endpoint and region", name)
		}
	}
	query.Set("endpoint", cmp.Or(query.Get("endpoint"), os.Getenv("AWS_ENDPOINT_URL_S3"), os.Getenv("AWS_ENDPOINT_URL"), defaultEndpoint))
	if endpoint, err := parseEndpoint(query.Get("endpoint")); err != nil || mayHaveCredentials(endpoint) {
		return "", errMalformedEndpoint
	}
	if region := cmp.Or(query.Get("region"), os.Getenv("AWS_REGION")); region != "" {
		query.Set("region", region)
	}
	parsed.Path = strings.TrimSuffix(path.Clean("/"+parsed.Path), "/")
	return formatS3URL(parsed, query), nil
}

func formatS3URL(parsed *url.URL, query url.Values) string {
	parsed.RawQuery = strings.NewReplacer("%3A", ":", "%2F", "/").Replace(query.Encode())
	return parsed.String()
}

// errMalformedEndpoint does not repeat the endpoint, which may hold credentials.
var errMalformedEndpoint = errors.New("endpoint is malformed, expected https://HOST[:PORT] or http://HOST[:PORT], without credentials")

func parseEndpoint(text string) (*url.URL, error) {
	endpoint, err := url.Parse(text)
	if err != nil || endpoint.Scheme != "http" && endpoint.Scheme != "https" || strings.Trim(endpoint.Path, "/") != "" {
		return nil, errMalformedEndpoint
	}
	return endpoint, nil
}

func mayHaveCredentials(endpoint *url.URL) bool {
	return endpoint.User != nil || endpoint.RawQuery != "" || endpoint.Fragment != ""
}

// OmitCredentials returns an equivalent of a destination that a command of format version 4 has resolved.
// That accepted credentials in the endpoint, which were never used.
func OmitCredentials(destination string) string {
	parsed, err := url.Parse(destination)
	if err != nil || parsed.Scheme != s3Scheme {
		return destination
	}
	query := parsed.Query()
	if endpoint, err := parseEndpoint(query.Get("endpoint")); err == nil && mayHaveCredentials(endpoint) {
		// Commands compare destinations as text, and parseEndpoint has converted the scheme to lower case.
		scheme, _, _ := strings.Cut(query.Get("endpoint"), ":")
		query.Set("endpoint", (&url.URL{Scheme: scheme, Host: endpoint.Host, Path: endpoint.Path}).String())
	}
	return formatS3URL(parsed, query)
}

type s3Store struct {
	client                           *minio.Client
	bucket, prefix, scratchDirectory string
	idleTimeout                      time.Duration
	// hasAnswered is set after the first successful read.
	hasAnswered atomic.Bool
}

func openS3(destination, scratchDirectory string) (Store, error) {
	parsed, err := url.Parse(destination)
	if err != nil {
		return nil, err
	}
	endpoint, err := parseEndpoint(parsed.Query().Get("endpoint"))
	if err != nil {
		return nil, err
	}
	keyID, secret := os.Getenv("AWS_ACCESS_KEY_ID"), os.Getenv("AWS_SECRET_ACCESS_KEY")
	if keyID == "" || secret == "" {
		return nil, errors.New("the environment lacks AWS_ACCESS_KEY_ID or AWS_SECRET_ACCESS_KEY, which the command and every node need for S3")
	}
	client, err := minio.New(endpoint.Host, &minio.Options{
		Creds:  credentials.NewStaticV4(keyID, secret, os.Getenv("AWS_SESSION_TOKEN")),
		Secure: endpoint.Scheme == "https", Region: parsed.Query().Get("region"), MaxRetries: maxAttempts,
	})
	return &s3Store{client: client, bucket: parsed.Host, prefix: parsed.Path, scratchDirectory: scratchDirectory, idleTimeout: idleTimeout}, err
}

func (s *s3Store) getKey(name string) string {
	return strings.TrimPrefix(path.Join(s.prefix, name), "/")
}

func (s *s3Store) getDirectoryKey(directory string) string {
	return strings.TrimPrefix(s.getKey(directory)+"/", "/")
}

func (s *s3Store) Initialize(context.Context) error { return nil }

// DeleteAbandonedUploads leaves incomplete multipart uploads to the lifecycle rules of the bucket.
func (s *s3Store) DeleteAbandonedUploads(context.Context) error { return nil }

func (s *s3Store) List(ctx context.Context, directory, startAfter string) (names []string, err error) {
	err = s.repeatRead(ctx, func() error {
		names, err = s.listOnce(ctx, directory, startAfter)
		return err
	})
	return names, err
}

func (s *s3Store) listOnce(ctx context.Context, directory, startAfter string) (names []string, err error) {
	prefix := s.getDirectoryKey(directory)
	options := minio.ListObjectsOptions{Prefix: prefix}
	if startAfter != "" {
		options.StartAfter = prefix + startAfter
	}
	defer activity.RecordStep(ctx)
	ctx, cancel := activity.WithIdleTimeout(ctx, s.idleTimeout)
	defer cancel()
	for object := range s.client.ListObjectsIter(ctx, s.bucket, options) {
		if object.Err != nil {
			return nil, s.describeFailure("list", directory, explainCancellation(ctx, object.Err))
		}
		activity.RecordStep(ctx)
		if name := strings.TrimSuffix(strings.TrimPrefix(object.Key, prefix), "/"); name != "" {
			names = append(names, name)
		}
	}
	slices.Sort(names)
	// A canceled listing ends without an error.
	return names, s.describeFailure("list", directory, context.Cause(ctx))
}

func (s *s3Store) DeleteTree(ctx context.Context, directory string) error {
	ctx, cancel := activity.WithIdleTimeout(ctx, deletionIdleFactor*s.idleTimeout)
	defer cancel()
	var listErr error
	objects := func(yield func(minio.ObjectInfo) bool) {
		for object := range s.client.ListObjectsIter(ctx, s.bucket, minio.ListObjectsOptions{Prefix: s.getDirectoryKey(directory), Recursive: true}) {
			activity.RecordStep(ctx)
			if listErr = object.Err; listErr != nil || !yield(object) {
				return
			}
		}
	}
	results, err := s.client.RemoveObjectsWithIter(ctx, s.bucket, objects, minio.RemoveObjectsOptions{})
	if err == nil {
		for result := range results {
			err = cmp.Or(err, result.Err)
		}
	}
	return s.describeFailure("delete", directory, cmp.Or(context.Cause(ctx), err, listErr))
}

func (s *s3Store) describeFailure(operation, name string, err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("%s s3://%s/%s: %w", operation, s.bucket, s.getKey(name), err)
}

// explainCancellation names a timeout, which the S3 client reports as context.Canceled.
func explainCancellation(ctx context.Context, err error) error {
	if errors.Is(err, context.Canceled) {
		return cmp.Or(context.Cause(ctx), err)
	}
	return err
}
