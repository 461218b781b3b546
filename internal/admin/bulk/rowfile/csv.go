package rowfile

import (
	"bufio"
	"bytes"
	"encoding/base64"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"golang.org/x/text/transform"
)

const (
	keyColumn = iota
	valueColumn
	// encodingColumn is base64Encoding if both other fields are in base64.
	encodingColumn

	base64Encoding = "base64"
	delimiters     = ",;\t|"
)

var columnNames = []string{keyColumn: "key", valueColumn: "value", encodingColumn: "encoding"}

type csvWriter struct{ records *csv.Writer }

func newCSVWriter(output *bufio.Writer) Writer {
	w := csvWriter{csv.NewWriter(output)}
	_ = w.records.Write(columnNames) // It only fills the buffer.
	return w
}

func (w csvWriter) WriteRow(key, value []byte) error {
	if isPlainText(key) && isPlainText(value) && !isHeader(key, value) {
		return w.records.Write([]string{string(key), string(value), ""})
	}
	return w.records.Write([]string{base64.StdEncoding.EncodeToString(key), base64.StdEncoding.EncodeToString(value), base64Encoding})
}

func (w csvWriter) Flush() error {
	w.records.Flush()
	return w.records.Error()
}

// isPlainText excludes what other programs would change, or a spreadsheet would evaluate as a formula.
func isPlainText(content []byte) bool {
	if len(content) > 0 && strings.IndexByte("=@+-", content[0]) >= 0 && len(bytes.TrimLeft(content[1:], "0123456789. ")) > 0 {
		return false
	}
	return utf8.Valid(content) && !bytes.ContainsFunc(content, unicode.IsControl) && !bytes.HasPrefix(content, []byte(byteOrderMark))
}

// isHeader detects the header of a concatenated file.
func isHeader(key, value []byte) bool {
	return string(bytes.TrimPrefix(key, []byte(byteOrderMark))) == columnNames[keyColumn] && string(value) == columnNames[valueColumn]
}

type csvDecoder struct {
	records *csv.Reader
	// fieldIndexes holds the index of each column in a record, or -1. It is nil until the header is read.
	fieldIndexes []int
	lastLine     int64
	// hasPaddedHeader is set if a space follows a delimiter of the header.
	hasPaddedHeader     bool
	ignoresOtherColumns bool
	headerFieldCount    int
}

// newCSVDecoder takes the first delimiter of the file as that of all records.
func newCSVDecoder(text *bufio.Reader, options ReadOptions) decodeFunc {
	prefix, _ := text.Peek(bufferBytes) // The next read repeats an error.
	if bytes.ContainsRune(prefix, '\r') && !bytes.ContainsRune(prefix, '\n') {
		return func() (Row, error) { return Row{Line: 1}, errors.New("lines end with CR, expected LF or CRLF") }
	}
	d := &csvDecoder{records: csv.NewReader(transform.NewReader(text, &quoteTracker{})), ignoresOtherColumns: options.IgnoresOtherColumns}
	d.records.FieldsPerRecord, d.records.ReuseRecord = -1, true
	if options.HasNoHeader {
		d.fieldIndexes = []int{keyColumn: 0, valueColumn: 1, encodingColumn: -1}
		candidates, line := listFirstDelimiters(prefix)
		if prefix = candidates; len(candidates) > 1 && candidates[0] != ',' {
			return func() (Row, error) {
				return Row{Line: line}, fmt.Errorf("any of %q may be the delimiter; add a header, or quote the fields of this row", candidates)
			}
		}
	}
	if index := bytes.IndexAny(prefix, delimiters); index >= 0 {
		d.records.Comma = rune(prefix[index])
	}
	return d.decodeRow
}

// listFirstDelimiters returns the distinct unquoted delimiters of the first record of text that is not blank, and its last line.
func listFirstDelimiters(text []byte) (found []byte, line int64) {
	isQuoted, isBlank := false, true
	line = 1
	for _, character := range text {
		switch {
		case character == '"':
			isQuoted = !isQuoted
		case character == '\n' && !isQuoted && !isBlank:
			return found, line
		case character == '\n':
			if line++; isBlank {
				found = nil
			}
		case !isQuoted && strings.IndexByte(delimiters, character) >= 0 && !slices.Contains(found, character):
			found = append(found, character)
		}
		isBlank = isBlank && character <= ' '
	}
	return found, line
}

func (d *csvDecoder) decodeRow() (Row, error) {
	for {
		fields, err := d.records.Read()
		if malformed, isMalformed := errors.AsType[*csv.ParseError](err); isMalformed {
			return Row{Line: int64(malformed.StartLine)}, malformed.Err
		} else if errors.Is(err, io.EOF) && d.fieldIndexes == nil {
			return Row{Line: 1}, errors.New("file is empty, expected a header")
		} else if err != nil {
			return Row{Line: d.lastLine + 1}, err
		}
		firstLine, _ := d.records.FieldPos(0)
		d.lastLine = int64(firstLine)
		switch {
		case slices.ContainsFunc(fields, func(field string) bool { return !utf8.ValidString(field) }):
			return Row{Line: d.lastLine}, errNotUnicode
		case d.isIgnored(fields):
		case d.fieldIndexes == nil:
			if err := d.parseHeader(fields); err != nil {
				return Row{Line: d.lastLine}, err
			}
		default:
			row, err := d.parseRecord(fields)
			row.Line = d.lastLine
			return row, err
		}
	}
}

// isIgnored holds for an empty record, and for the line with which a spreadsheet declares its delimiter.
func (d *csvDecoder) isIgnored(fields []string) bool {
	if len(fields) == 1 {
		return strings.TrimSpace(fields[0]) == ""
	}
	return !slices.ContainsFunc(fields[1:], func(field string) bool { return field != "" }) && (fields[0] == "" || d.fieldIndexes == nil && fields[0] == "sep=")
}

func (d *csvDecoder) parseHeader(fields []string) error {
	d.fieldIndexes, d.headerFieldCount = []int{-1, -1, -1}, len(fields)
	isValid := true
	for index, field := range fields {
		name := strings.ToLower(strings.TrimSpace(field))
		d.hasPaddedHeader = d.hasPaddedHeader || index > 0 && strings.HasPrefix(field, " ")
		if column := slices.Index(columnNames, name); column >= 0 && d.fieldIndexes[column] < 0 {
			d.fieldIndexes[column] = index
		} else if column >= 0 || name != "" && !d.ignoresOtherColumns {
			isValid = false
		}
	}
	if !isValid || d.fieldIndexes[keyColumn] < 0 || d.fieldIndexes[valueColumn] < 0 {
		return fmt.Errorf("header is %.100q, expected the columns key, value and optionally encoding; see --no-header and --ignore-other-columns",
			strings.Join(fields, string(d.records.Comma)))
	}
	return nil
}

func (d *csvDecoder) parseRecord(fields []string) (row Row, err error) {
	if expectedCount := max(d.fieldIndexes[keyColumn], d.fieldIndexes[valueColumn]) + 1; len(fields) < expectedCount {
		return row, fmt.Errorf("row has %d fields separated by %q, expected %d", len(fields), d.records.Comma, expectedCount)
	}
	for index, field := range fields {
		if d.hasPaddedHeader && index > 0 && strings.HasPrefix(field, " ") {
			return row, fmt.Errorf("field %d is %.60q, and its space may be padding as in the header; remove the padding, or only that of the header to keep the space", index+1, field)
		}
		if field != "" && !slices.Contains(d.fieldIndexes, index) && (!d.ignoresOtherColumns || index >= d.headerFieldCount) {
			return row, fmt.Errorf("field %d is %.60q, but has no column; quote a value that contains %q", index+1, field, d.records.Comma)
		}
	}
	row.Key, row.Value = []byte(fields[d.fieldIndexes[keyColumn]]), []byte(fields[d.fieldIndexes[valueColumn]])
	switch index := d.fieldIndexes[encodingColumn]; {
	case isHeader(row.Key, row.Value):
		err = errors.New("row repeats the header; import each file by itself, and without --no-header")
	case index < 0 || index >= len(fields) || strings.TrimSpace(fields[index]) == "":
	case strings.EqualFold(strings.TrimSpace(fields[index]), base64Encoding):
		if row.Key, err = decodeBase64("key", row.Key); err == nil {
			row.Value, err = decodeBase64("value", row.Value)
		}
	default:
		err = fmt.Errorf("encoding is %.60q, expected none or base64; quote a value that contains %q", fields[index], d.records.Comma)
	}
	return row, err
}

// quoteTracker corrects two properties of encoding/csv, which buffers a record of any length, and drops
// a carriage return before a line feed even inside quotes. It adds one there.
type quoteTracker struct {
	transform.NopResetter
	isQuoted    bool
	recordBytes int
}

func (t *quoteTracker) Transform(destination, source []byte, _ bool) (writtenCount, readCount int, err error) {
	for index, character := range source {
		if writtenCount+2 > len(destination) {
			return writtenCount, index, transform.ErrShortDst
		}
		switch t.recordBytes++; {
		case t.recordBytes > maxRecordBytes:
			return writtenCount, index, errRecordTooLong
		case character == '"':
			t.isQuoted = !t.isQuoted
		case character == '\n' && t.isQuoted:
			destination[writtenCount] = '\r'
			writtenCount++
		case character == '\n':
			t.recordBytes = 0
		}
		destination[writtenCount] = character
		writtenCount++
	}
	return writtenCount, len(source), nil
}
