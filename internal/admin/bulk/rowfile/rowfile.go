// Package rowfile reads and writes rows as JSON lines or CSV, in bounded memory.
//
// A written file reads back byte for byte, also after a conversion of its line endings. A reader accepts
// a byte order mark, UTF-16 and blank lines. It refuses what it could only read by guessing.
package rowfile

import (
	"bufio"
	"encoding/base64"
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"strings"

	"github.com/handoffdb/handoffdb/api"
)

const (
	// maxRecordBytes holds the largest row if each byte is written as a JSON escape.
	maxRecordBytes = 8 << 20
	bufferBytes    = 256 << 10
	byteOrderMark  = "\uFEFF"
)

var (
	errRecordTooLong = fmt.Errorf("row has over %d bytes; check for an unclosed quote or missing line breaks", maxRecordBytes)
	errNotUnicode    = errors.New("text is not UTF-8; save the file uncompressed and as UTF-8, or write binary data as base64")
)

// Format is the syntax of a file. It implements pflag.Value.
type Format string

// The values of Format.
const (
	FormatJSONLines Format = "jsonl"
	FormatCSV       Format = "csv"
)

func (f *Format) String() string { return string(*f) }

// Type implements pflag.Value.
func (f *Format) Type() string { return "jsonl|csv" }

// Set implements pflag.Value.
func (f *Format) Set(value string) error {
	if *f = Format(value); *f != FormatJSONLines && *f != FormatCSV {
		return errors.New("expected jsonl or csv")
	}
	return nil
}

// GetDefaultFormat returns the format that the extension of path implies.
func GetDefaultFormat(path string) Format {
	if extension := strings.ToLower(filepath.Ext(path)); extension == ".csv" || extension == ".tsv" {
		return FormatCSV
	}
	return FormatJSONLines
}

// Row is a key and its value. Line is the first line of the file that it occupies.
type Row struct {
	Key, Value []byte
	Line       int64
}

// ReadOptions describes a file.
type ReadOptions struct {
	Format Format
	// HasNoHeader makes each record of a CSV file a key and a value.
	HasNoHeader bool
	// IgnoresOtherColumns accepts a CSV header with further columns.
	IgnoresOtherColumns bool
}

// decodeFunc returns the next row, which has its Line after an error too, or io.EOF.
type decodeFunc func() (Row, error)

// ReadRows passes the rows of input to visit, which may keep them, until either fails.
func ReadRows(input io.Reader, options ReadOptions, visit func(Row) error) error {
	text := bufio.NewReaderSize(decodeText(input), bufferBytes)
	decode := newJSONDecoder(text)
	if options.Format == FormatCSV {
		decode = newCSVDecoder(text, options)
	}
	for {
		row, err := decode()
		if errors.Is(err, io.EOF) {
			return nil
		} else if err == nil {
			err = api.ValidateRow(row.Key, row.Value)
		}
		if err != nil {
			return fmt.Errorf("line %d: %w", row.Line, err)
		}
		if err := visit(row); err != nil {
			return err
		}
	}
}

// Writer encodes rows.
type Writer interface {
	WriteRow(key, value []byte) error
	Flush() error
}

// NewWriter returns a Writer that buffers its output.
func NewWriter(output io.Writer, format Format) Writer {
	buffered := bufio.NewWriterSize(output, bufferBytes)
	if format == FormatCSV {
		return newCSVWriter(buffered)
	}
	return &jsonWriter{Writer: buffered}
}

func decodeBase64(field string, text []byte) ([]byte, error) {
	decoded, err := base64.StdEncoding.AppendDecode(nil, text)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", field, err)
	}
	return decoded, nil
}
