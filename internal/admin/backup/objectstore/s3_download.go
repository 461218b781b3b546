package objectstore

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"time"

	"github.com/minio/minio-go/v7"

	"github.com/handoffdb/handoffdb/internal/admin/backup/activity"
)

// s3Download continues after the last received byte when a read is repeated. It counts only the time inside Read
// toward its timeout, since its reader may wait for a partition.
type s3Download struct {
	store  *s3Store
	ctx    context.Context
	name   string
	offset int64
	// entityTag detects that a second run of a task has replaced the object.
	entityTag string

	// These belong to the current request. body is nil after its failure.
	body   io.ReadCloser
	timer  *time.Timer
	cancel context.CancelCauseFunc
}

func (s *s3Store) Open(ctx context.Context, name string) (io.ReadCloser, error) {
	d := &s3Download{store: s, ctx: ctx, name: name}
	err := s.repeatRead(ctx, d.sendRequest)
	if response, _ := errors.AsType[minio.ErrorResponse](err); response.Code == minio.NoSuchKey {
		return nil, s.describeFailure("read", name, fs.ErrNotExist)
	}
	return d, err
}

func (d *s3Download) sendRequest() error {
	s, options := d.store, minio.GetObjectOptions{}
	if d.offset > 0 {
		options.Set("Range", fmt.Sprintf("bytes=%d-", d.offset))
	}
	ctx, cancel := context.WithCancelCause(d.ctx)
	d.cancel, d.timer = cancel, time.AfterFunc(s.idleTimeout, func() { cancel(fmt.Errorf("no data for %v", s.idleTimeout)) })
	defer d.timer.Stop()
	body, info, header, err := minio.Core{Client: s.client}.GetObject(ctx, s.bucket, s.getKey(d.name), options)
	if err != nil {
		defer cancel(nil)
		return s.describeFailure("read", d.name, explainCancellation(ctx, err))
	}
	if d.body = body; d.offset == 0 {
		d.entityTag = info.ETag
	} else if info.ETag != d.entityTag || header.Get("Content-Range") == "" {
		_ = d.Close()
		return s.describeFailure("read", d.name, minio.ErrorResponse{Message: "the object was replaced during its download, or the server ignores ranges"})
	}
	return nil
}

func (d *s3Download) Read(buffer []byte) (byteCount int, err error) {
	isComplete := false
	err = d.store.repeatRead(d.ctx, func() (err error) {
		if d.body == nil {
			if err := d.sendRequest(); err != nil {
				return err
			}
		}
		d.timer.Reset(d.store.idleTimeout)
		byteCount, err = d.body.Read(buffer)
		d.timer.Stop()
		// The body returns its failure again in the next call.
		if isComplete = errors.Is(err, io.EOF); err == nil || isComplete || byteCount > 0 {
			return nil
		}
		_ = d.Close()
		return d.store.describeFailure("read", d.name, err)
	})
	if d.offset += int64(byteCount); byteCount > 0 {
		activity.RecordStep(d.ctx)
	}
	if isComplete {
		return byteCount, io.EOF
	}
	return byteCount, err
}

func (d *s3Download) Close() (err error) {
	if d.body != nil {
		err, d.body = d.body.Close(), nil
	}
	d.cancel(nil)
	return err
}
