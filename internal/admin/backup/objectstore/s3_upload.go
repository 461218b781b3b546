package objectstore

import (
	"context"
	"crypto/md5"
	"encoding/base64"
	"io"
	"os"

	"github.com/minio/minio-go/v7"

	"github.com/handoffdb/handoffdb/internal/admin/backup/activity"
)

// partBytes bounds the buffer of a named upload. S3 allows 10,000 parts, and so objects of 156 GiB.
const partBytes = 16 << 20

// s3Upload is buffered in an unlinked file, so that it needs little memory and can be sent again.
// A bucket with Object Lock requires the MD5 of each request.
type s3Upload struct {
	store  *s3Store
	buffer *os.File
	size   int64

	// With a name, a full buffer is sent as a part, in ctx.
	ctx      context.Context
	name     string
	uploadID string
	parts    []minio.CompletePart
}

func (s *s3Store) StartUpload(ctx context.Context, name string) (Upload, error) {
	file, err := os.CreateTemp(s.scratchDirectory, "upload")
	if err != nil {
		return nil, err
	}
	return &s3Upload{store: s, buffer: file, ctx: ctx, name: name}, os.Remove(file.Name())
}

func (u *s3Upload) Write(data []byte) (int, error) {
	if u.name != "" && u.size >= partBytes {
		if err := u.sendPart(u.ctx); err != nil {
			return 0, u.store.describeFailure("write", u.name, err)
		}
	}
	byteCount, err := u.buffer.WriteAt(data, u.size)
	u.size += int64(byteCount)
	return byteCount, err
}

func (u *s3Upload) sendPart(ctx context.Context) (err error) {
	ctx, cancel := activity.WithIdleTimeout(ctx, u.store.idleTimeout)
	defer cancel()
	core, key := minio.Core{Client: u.store.client}, u.store.getKey(u.name)
	if u.uploadID == "" {
		if u.uploadID, err = core.NewMultipartUpload(ctx, u.store.bucket, key, minio.PutObjectOptions{}); err != nil {
			return explainCancellation(ctx, err)
		}
	}
	digest := md5.New()
	if _, err := io.Copy(digest, io.NewSectionReader(u.buffer, 0, u.size)); err != nil {
		return err
	}
	content := recordingReader{io.NewSectionReader(u.buffer, 0, u.size), ctx}
	options := minio.PutObjectPartOptions{Md5Base64: base64.StdEncoding.EncodeToString(digest.Sum(nil))}
	part, err := core.PutObjectPart(ctx, u.store.bucket, key, u.uploadID, len(u.parts)+1, content, u.size, options)
	if err == nil {
		u.parts, u.size = append(u.parts, minio.CompletePart{PartNumber: part.PartNumber, ETag: part.ETag}), 0
	}
	return explainCancellation(ctx, err)
}

func (u *s3Upload) Commit(ctx context.Context, name string) (err error) {
	ctx, cancel := activity.WithIdleTimeout(ctx, u.store.idleTimeout)
	defer cancel()
	if u.uploadID == "" {
		options := minio.PutObjectOptions{SendContentMd5: true, Progress: stepRecorder{ctx}}
		_, err = u.store.client.PutObject(ctx, u.store.bucket, u.store.getKey(name), io.NewSectionReader(u.buffer, 0, u.size), u.size, options)
	} else if err = u.sendPart(ctx); err == nil {
		if _, err = (minio.Core{Client: u.store.client}).CompleteMultipartUpload(ctx, u.store.bucket, u.store.getKey(name), u.uploadID, u.parts, minio.PutObjectOptions{}); err == nil {
			u.uploadID = ""
		}
	}
	return u.store.describeFailure("write", name, explainCancellation(ctx, err))
}

func (u *s3Upload) Close() {
	if _ = u.buffer.Close(); u.uploadID != "" {
		ctx, cancel := context.WithTimeout(context.WithoutCancel(u.ctx), u.store.idleTimeout)
		defer cancel()
		// After a failure, the bucket's lifecycle rule frees the parts.
		_ = minio.Core{Client: u.store.client}.AbortMultipartUpload(ctx, u.store.bucket, u.store.getKey(u.name), u.uploadID)
	}
}

// stepRecorder is read once for each block of an object that is sent.
type stepRecorder struct{ ctx context.Context }

func (r stepRecorder) Read(sent []byte) (int, error) {
	activity.RecordStep(r.ctx)
	return len(sent), nil
}

// recordingReader is the content of a part. It can seek, so that the client repeats a failed request.
type recordingReader struct {
	io.ReadSeeker
	ctx context.Context
}

func (r recordingReader) Read(buffer []byte) (int, error) {
	activity.RecordStep(r.ctx)
	return r.ReadSeeker.Read(buffer)
}
