package backup

import (
	"bufio"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"iter"
	"os"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/client"
	"github.com/handoffdb/handoffdb/internal/util/interruptible"
)

// A data file is a sequence of rows in key order. A row is the key's length and the
// value's length as varints, then the key and the value.

// bufferBytes makes system calls rare.
const bufferBytes = 256 << 10

// writeRows durably creates the file at path, and fills in its description. It never writes the start key, which
// the goroutine of the previous file reads.
func writeRows(ctx context.Context, path string, rows iter.Seq2[client.Row, error], description *File, progress *Progress) (err error) {
	created, err := interruptible.OpenFile(ctx, path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return err
	}
	file := interruptible.NewFile(ctx, created)
	defer func() { err = errors.Join(err, file.Close()) }()
	content, err := encodeRows(io.MultiWriter(file, progress), newRowReader(rows))
	if err != nil {
		return err
	}
	description.RowCount, description.Bytes, description.Checksum = content.RowCount, content.Bytes, content.Checksum
	return file.Sync()
}

// rowReader passes rows to visit, until either fails.
type rowReader func(visit func(client.Row) error) error

func newRowReader(rows iter.Seq2[client.Row, error]) rowReader {
	return func(visit func(client.Row) error) error {
		for row, err := range rows {
			if err == nil {
				err = visit(row)
			}
			if err != nil {
				return err
			}
		}
		return nil
	}
}

// encodeRows writes the content of a data file to destination, and returns its description without a start key.
func encodeRows(destination io.Writer, readRows rowReader) (description File, err error) {
	digest := sha256.New()
	output := bufio.NewWriterSize(io.MultiWriter(destination, digest), bufferBytes)
	var encoded []byte
	err = readRows(func(row client.Row) error {
		encoded = binary.AppendUvarint(binary.AppendUvarint(encoded[:0], uint64(len(row.Key))), uint64(len(row.Value)))
		encoded = append(append(encoded, row.Key...), row.Value...)
		description.RowCount++
		description.Bytes += int64(len(encoded))
		_, err := output.Write(encoded)
		return err
	})
	if err == nil {
		err = output.Flush()
	}
	description.Checksum = fmt.Sprintf("%x", digest.Sum(nil))
	return description, err
}

// readRows passes each row of the file at path to visit, which may keep it. Only a
// nil result shows that the rows were intact.
func readRows(ctx context.Context, path string, description File, progress *Progress, visit func(client.Row) error) error {
	opened, err := interruptible.OpenFile(ctx, path, os.O_RDONLY, 0)
	if errors.Is(err, os.ErrNotExist) {
		return fmt.Errorf("%w: %w", ErrDamaged, err)
	} else if err != nil {
		return err
	}
	file := interruptible.NewFile(ctx, opened)
	defer file.Close()
	digest := sha256.New()
	input := bufio.NewReaderSize(io.TeeReader(file, io.MultiWriter(digest, progress)), bufferBytes)
	for index := range description.RowCount {
		row, err := readRow(input)
		if err := ctx.Err(); err != nil {
			return err
		}
		if err != nil {
			return fmt.Errorf("%w: %s: row %d: %w", ErrDamaged, path, index, err)
		}
		if err := visit(row); err != nil {
			return err
		}
	}
	if _, err := io.Copy(io.Discard, input); err != nil {
		return err
	}
	if checksum := fmt.Sprintf("%x", digest.Sum(nil)); checksum != description.Checksum {
		return fmt.Errorf("%w: %s has checksum %s, expected %s", ErrDamaged, path, checksum, description.Checksum)
	}
	return nil
}

func readRow(input *bufio.Reader) (client.Row, error) {
	keyLength, keyErr := binary.ReadUvarint(input)
	valueLength, valueErr := binary.ReadUvarint(input)
	if keyErr != nil || valueErr != nil {
		return client.Row{}, errors.New("lengths are truncated or malformed")
	}
	if keyLength == 0 || keyLength > api.MaxKeyBytes || valueLength > api.MaxValueBytes {
		return client.Row{}, fmt.Errorf("key of %d bytes or value of %d bytes is outside the limits", keyLength, valueLength)
	}
	content := make([]byte, keyLength+valueLength)
	_, err := io.ReadFull(input, content)
	return client.Row{Key: content[:keyLength], Value: content[keyLength:]}, err
}
