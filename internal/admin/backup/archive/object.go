package archive

import (
	"bufio"
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"sync"

	"filippo.io/age"
	"github.com/klauspost/compress/zstd"
	"google.golang.org/protobuf/proto"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/admin/backup/activity"
	"github.com/handoffdb/handoffdb/internal/admin/backup/objectstore"
	"github.com/handoffdb/handoffdb/internal/protocol/changes"
)

const (
	// blockBytes ends a block after the element that reaches it.
	blockBytes = 128 << 10
	// maxBlockBytes bounds what a damaged length can allocate.
	maxBlockBytes = 16 << 20
	windowBytes   = 1 << 20
	maxNameBytes  = 1 << 10
	// readBufferBytes holds a whole log object unless its shard is busy.
	readBufferBytes = 64 << 10
)

// The constructors fail only for invalid options. A compressor works while its caller reads the next page.
var (
	compressors = sync.Pool{New: func() any {
		compressor, _ := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithWindowSize(windowBytes), zstd.WithEncoderConcurrency(2))
		return compressor
	}}
	decompressors = sync.Pool{New: func() any {
		decompressor, _ := zstd.NewReader(nil, zstd.WithDecoderMaxWindow(windowBytes), zstd.WithDecoderConcurrency(1))
		return decompressor
	}}
)

// Writer writes one object. The caller must close it.
type Writer struct {
	// ByteCount is the size of the completed blocks before compression.
	ByteCount int64

	upload objectstore.Upload
	// encryptor is nil without encryption.
	encryptor  io.WriteCloser
	compressor *zstd.Encoder
	block      []byte
}

// NewWriter starts an object, which is written in ctx. With the name that Commit will get, instead of "", it may have any size.
func (a *Archive) NewWriter(ctx context.Context, name string) (*Writer, error) {
	upload, err := a.store.StartUpload(ctx, name)
	if err != nil {
		return nil, err
	}
	w, output := &Writer{upload: upload}, io.Writer(upload)
	if a.recipients != nil {
		if w.encryptor, err = age.Encrypt(upload, a.recipients...); err != nil {
			upload.Close()
			return nil, err
		}
		output = w.encryptor
	}
	w.compressor = compressors.Get().(*zstd.Encoder)
	w.compressor.Reset(output)
	return w, nil
}

// AddRow appends to a piece.
func (w *Writer) AddRow(key, value []byte) error {
	w.block = changes.AppendChange(w.block, &changes.Change{Key: key, Value: value})
	return w.flushBlock(blockBytes)
}

// AddRecord appends to a log object.
func (w *Writer) AddRecord(record *changes.Record) error {
	w.block = changes.AppendRecord(w.block, record)
	return w.flushBlock(blockBytes)
}

func (w *Writer) flushBlock(minBytes int) error {
	if len(w.block) < minBytes {
		return nil
	}
	_, lengthErr := w.compressor.Write(binary.AppendUvarint(nil, uint64(len(w.block))))
	_, err := w.compressor.Write(w.block)
	w.ByteCount, w.block = w.ByteCount+int64(len(w.block)), w.block[:0]
	return cmp.Or(lengthErr, err)
}

// Commit durably stores the object under name.
func (w *Writer) Commit(ctx context.Context, name string) error {
	err := w.flushBlock(1)
	if err == nil {
		_, err = w.compressor.Write(append([]byte{0}, name...))
	}
	if err = cmp.Or(err, w.compressor.Close()); err == nil && w.encryptor != nil {
		err = w.encryptor.Close()
	}
	if err != nil {
		return err
	}
	defer activity.RecordStep(ctx)
	return w.upload.Commit(ctx, name)
}

// Close discards the object unless it is committed.
func (w *Writer) Close() {
	// This waits for its background writes.
	w.compressor.Reset(nil)
	w.upload.Close()
	compressors.Put(w.compressor)
}

func (a *Archive) writeMessage(ctx context.Context, name string, message proto.Message) error {
	w, err := a.NewWriter(ctx, "")
	if err != nil {
		return err
	}
	defer w.Close()
	w.block = api.MustMarshal(message)
	return w.Commit(ctx, name)
}

func (a *Archive) readMessage(ctx context.Context, name string, message proto.Message) error {
	var encoded []byte
	err := a.readBlocks(ctx, name, func(block []byte) error {
		encoded = block
		return nil
	})
	if err != nil {
		return err
	}
	return proto.Unmarshal(encoded, message)
}

// readBlocks passes each block of an object to visit, which may keep it. Only a nil result shows that they were intact.
func (a *Archive) readBlocks(ctx context.Context, name string, visit func(block []byte) error) error {
	return a.readObject(ctx, a.openObject(ctx, name), visit)
}

func (a *Archive) canDecrypt() bool { return a.recipients == nil || a.identities != nil }

// openedObject has either err, or content that must be closed.
type openedObject struct {
	name    string
	err     error
	content io.Closer
	source  *failureRecorder
	input   *bufio.Reader
}

// openObject also receives the first bytes.
func (a *Archive) openObject(ctx context.Context, name string) *openedObject {
	if !a.canDecrypt() {
		return &openedObject{err: errors.New("the key file has only the public key, which cannot decrypt")}
	}
	content, err := a.store.Open(ctx, name)
	if errors.Is(err, fs.ErrNotExist) {
		return &openedObject{err: fmt.Errorf("%w: %s is missing", ErrDamaged, name)}
	} else if err != nil {
		return &openedObject{err: err}
	}
	activity.RecordStep(ctx)
	source := &failureRecorder{Reader: content}
	input := bufio.NewReaderSize(source, readBufferBytes)
	// source keeps the failure.
	_, _ = input.Peek(readBufferBytes)
	return &openedObject{name: name, content: content, source: source, input: input}
}

func (o *openedObject) closeContent() {
	if o.err == nil {
		_ = o.content.Close()
	}
}

// readObject is readBlocks for an opened object, which it closes.
func (a *Archive) readObject(ctx context.Context, object *openedObject, visit func(block []byte) error) error {
	defer object.closeContent()
	if object.err != nil {
		return object.err
	}
	name, source := object.name, object.source
	var visitErr error
	err := a.decodeBlocks(object.input, name, func(block []byte) error {
		activity.RecordStep(ctx)
		visitErr = cmp.Or(ctx.Err(), visit(block))
		return visitErr
	})
	if otherErr := cmp.Or(source.err, visitErr); err == nil || otherErr != nil && !errors.Is(otherErr, changes.ErrMalformed) {
		return otherErr
	}
	return fmt.Errorf("%w: %s: %w", ErrDamaged, name, err)
}

func (a *Archive) decodeBlocks(source io.Reader, name string, visit func(block []byte) error) (err error) {
	if a.identities != nil {
		if source, err = age.Decrypt(source, a.identities...); err != nil {
			return err
		}
	}
	decompressor := decompressors.Get().(*zstd.Decoder)
	defer decompressors.Put(decompressor)
	if err := decompressor.Reset(source); err != nil {
		return err
	}
	for input := bufio.NewReader(decompressor); ; {
		length, err := binary.ReadUvarint(input)
		switch {
		case err != nil:
			return err
		case length > maxBlockBytes:
			return fmt.Errorf("block has %d bytes, expected at most %d", length, maxBlockBytes)
		case length == 0:
			storedName, err := io.ReadAll(io.LimitReader(input, maxNameBytes))
			if err == nil && string(storedName) != name {
				err = fmt.Errorf("it has the content of %.100q", storedName)
			}
			return err
		}
		block := make([]byte, length)
		if _, err := io.ReadFull(input, block); err != nil {
			return err
		}
		if err := visit(block); err != nil {
			return err
		}
	}
}

// failureRecorder tells a failure of the destination from damage to the content.
type failureRecorder struct {
	io.Reader
	err error
}

func (r *failureRecorder) Read(buffer []byte) (int, error) {
	if r.err != nil {
		return 0, r.err
	}
	byteCount, err := r.Reader.Read(buffer)
	if err != nil && !errors.Is(err, io.EOF) {
		r.err = err
	}
	return byteCount, err
}

// VisitChanges passes each change of body to visit, which must not keep the pointer.
func VisitChanges(body []byte, visit func(*changes.Change) error) (err error) {
	var change changes.Change
	for len(body) > 0 && err == nil {
		if change, body, err = changes.DecodeChange(body); err == nil {
			err = visit(&change)
		}
	}
	return err
}
