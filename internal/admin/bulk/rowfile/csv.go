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

// hasColumnNames is isHeader for any spelling and order that parseHeader accepts.
func hasColumnNames(key, value []byte) bool {
	first, second := findColumn(string(bytes.TrimPrefix(key, []byte(byteOrderMark)))), findColumn(string(bytes.TrimPrefix(value, []byte(byteOrderMark))))
	return min(first, second) == keyColumn && max(first, second) == valueColumn
}

// findColumn returns the column that a field of a header names, or -1.
func findColumn(field string) int {
	name := strings.TrimSpace(field)
	return slices.IndexFunc(columnNames, func(columnName string) bool { return strings.EqualFold(name, columnName) })
}

type csvDecoder struct {
	records *csv.Reader
	quotes  quoteTracker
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
	d := &csvDecoder{ignoresOtherColumns: options.IgnoresOtherColumns}
	d.records = csv.NewReader(transform.NewReader(text, &d.quotes))
	d.records.FieldsPerRecord, d.records.ReuseRecord = -1, true
	if options.HasNoHeader {
		d.fieldIndexes = []int{keyColumn: 0, valueColumn: 1, encodingColumn: -1}
		candidates, line := listFirstDelimiters(prefix)
		if prefix = candidates; len(candidates) > 1 && (candidates[0] != ',' || slices.Contains(candidates, '\t')) {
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
		isFirstRecord := d.lastLine == 0
		firstLine, _ := d.records.FieldPos(0)
		d.lastLine = int64(firstLine)
		switch {
		case slices.ContainsFunc(fields, func(field string) bool { return !utf8.ValidString(field) }):
			return Row{Line: d.lastLine}, errNotUnicode
		case isIgnored(fields, isFirstRecord || d.fieldIndexes == nil):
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
func isIgnored(fields []string, precedesRows bool) bool {
	if len(fields) == 1 {
		return strings.TrimSpace(fields[0]) == ""
	}
	return !slices.ContainsFunc(fields[1:], func(field string) bool { return field != "" }) && (fields[0] == "" || precedesRows && strings.EqualFold(fields[0], "sep="))
}

func (d *csvDecoder) parseHeader(fields []string) error {
	d.fieldIndexes, d.headerFieldCount = []int{-1, -1, -1}, len(fields)
	isValid := true
	for index, field := range fields {
		d.hasPaddedHeader = d.hasPaddedHeader || index > 0 && strings.HasPrefix(field, " ")
		if column := findColumn(field); column >= 0 && d.fieldIndexes[column] < 0 {
			d.fieldIndexes[column] = index
		} else if column >= 0 || strings.TrimSpace(field) != "" && !d.ignoresOtherColumns {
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
	case d.mayBeTruncated(fields):
		err = errors.New("the file ends within this row, as an interrupted export does; if the row is complete, add a line ending")
	case isHeader(row.Key, row.Value) || (index < 0 || index >= len(fields)) && hasColumnNames(row.Key, row.Value):
		err = errors.New("row repeats the header; import each file by itself, and without --no-header")
	case (index < 0 || index >= len(fields)) && isIgnored(fields, true):
		err = errors.New("row declares a delimiter; import each file by itself, or give a row with that key an encoding field")
	case strings.HasPrefix(fields[0], byteOrderMark):
		err = errors.New("row begins with a byte order mark; import each file by itself")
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

// mayBeTruncated holds for a last record without a line ending, if it is the prefix of another row that csvWriter writes.
func (d *csvDecoder) mayBeTruncated(fields []string) bool {
	if d.quotes.recordBytes == 0 || d.records.InputOffset() < d.quotes.writtenBytes || d.fieldIndexes[encodingColumn] != encodingColumn {
		return false
	}
	if len(fields) <= encodingColumn {
		return true
	}
	_, keyErr := base64.StdEncoding.DecodeString(fields[keyColumn])
	_, valueErr := base64.StdEncoding.DecodeString(fields[valueColumn])
	return fields[encodingColumn] == "" && keyErr == nil && valueErr == nil
}

// quoteTracker corrects three properties of encoding/csv. That buffers a record of any length, and stores a
// carriage return outside quotes. It also drops one before a line feed even inside quotes, so this adds one there.
type quoteTracker struct {
	transform.NopResetter
	isQuoted, expectsLineFeed bool
	// recordBytes have followed the last line ending.
	recordBytes  int
	writtenBytes int64
}

func (t *quoteTracker) Transform(destination, source []byte, _ bool) (writtenCount, readCount int, err error) {
	defer func() { t.writtenBytes += int64(writtenCount) }()
	for index, character := range source {
		if writtenCount+2 > len(destination) {
			return writtenCount, index, transform.ErrShortDst
		}
		switch t.recordBytes++; {
		case t.recordBytes > maxRecordBytes:
			return writtenCount, index, errRecordTooLong
		case t.expectsLineFeed && character != '\n':
			return writtenCount, index, errors.New("lines end with CR or CR CR LF, or a field has a CR outside quotes; expected LF or CRLF")
		case character == '"':
			t.isQuoted = !t.isQuoted
		case character == '\n' && t.isQuoted:
			destination[writtenCount] = '\r'
			writtenCount++
		case character == '\n':
			t.recordBytes = 0
		}
		destination[writtenCount], t.expectsLineFeed = character, character == '\r' && !t.isQuoted
		writtenCount++
	}
	return writtenCount, len(source), nil
}
