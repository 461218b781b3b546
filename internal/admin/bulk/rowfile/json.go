package rowfile

import (
	"bufio"
	"bytes"
	"cmp"
	"encoding/base64"
	"errors"
	"fmt"
	"io"
	"unicode/utf8"

	"github.com/go-json-experiment/json/jsontext"
)

type jsonWriter struct {
	*bufio.Writer
	line []byte
}

func (w *jsonWriter) WriteRow(key, value []byte) error {
	w.line = appendMember(append(w.line[:0], '{'), "key", key)
	w.line = append(appendMember(append(w.line, ','), "value", value), "}\n"...)
	_, err := w.Write(w.line)
	return err
}

func appendMember(line []byte, name string, content []byte) []byte {
	line = append(append(line, '"'), name...)
	if quoted, err := jsontext.AppendQuote(append(line, `":`...), content); err == nil {
		return quoted
	}
	return append(base64.StdEncoding.AppendEncode(append(line, `_base64":"`...), content), '"')
}

// jsonDecoder uses jsontext because encoding/json silently replaces invalid UTF-8 and unpaired
// surrogates, and accepts duplicate names.
type jsonDecoder struct {
	lines     *bufio.Scanner
	lineCount int64
	buffer    bytes.Buffer
	tokens    jsontext.Decoder
}

func newJSONDecoder(text io.Reader) decodeFunc {
	d := &jsonDecoder{lines: bufio.NewScanner(text)}
	d.lines.Buffer(nil, maxRecordBytes)
	return d.decodeRow
}

func (d *jsonDecoder) decodeRow() (Row, error) {
	for d.lineCount++; d.lines.Scan(); d.lineCount++ {
		// Concatenated files have a byte order mark at the start of each.
		line := bytes.TrimSpace(bytes.TrimPrefix(d.lines.Bytes(), []byte(byteOrderMark)))
		if len(line) == 0 {
			continue
		}
		row, err := d.parseLine(line)
		if err != nil && d.lines.Err() != nil {
			// The failed read has truncated the line.
			err = d.lines.Err()
		} else if err != nil && !utf8.Valid(line) {
			err = errNotUnicode
		}
		row.Line = d.lineCount
		return row, err
	}
	if errors.Is(d.lines.Err(), bufio.ErrTooLong) {
		return Row{Line: d.lineCount}, errRecordTooLong
	}
	return Row{Line: d.lineCount}, cmp.Or(d.lines.Err(), io.EOF)
}

func (d *jsonDecoder) parseLine(line []byte) (row Row, err error) {
	if line[0] != '{' || line[len(line)-1] != '}' {
		return row, fmt.Errorf(`row is %.60q, expected one object per line, such as {"key":"a","value":"1"}; for CSV pass --format csv`, line)
	}
	d.buffer = *bytes.NewBuffer(line)
	d.tokens.Reset(&d.buffer)
	var hasKey, hasValue bool
	for _, err = d.tokens.ReadToken(); err == nil && d.tokens.PeekKind() != '}'; {
		var name jsontext.Token
		if name, err = d.tokens.ReadToken(); err != nil {
			break
		}
		switch name := name.String(); {
		case !hasKey && (name == "key" || name == "key_base64"):
			row.Key, err = d.readMember(name, name != "key")
			hasKey = true
		case !hasValue && (name == "value" || name == "value_base64"):
			row.Value, err = d.readMember(name, name != "value")
			hasValue = true
		default:
			err = fmt.Errorf(`row has the field %.60q, expected only "key" or "key_base64", and "value" or "value_base64"`, name)
		}
	}
	switch {
	case err != nil:
		return row, err
	case len(bytes.TrimSpace(line[d.tokens.InputOffset():])) != 1:
		return row, errors.New("text follows the object, expected one object per line, ended by LF or CRLF")
	case !hasKey:
		return row, errors.New(`row has no "key"`)
	case !hasValue:
		return row, errors.New(`row has no "value"`)
	}
	return row, nil
}

// readMember returns a number as it is written.
func (d *jsonDecoder) readMember(name string, isBase64 bool) ([]byte, error) {
	value, err := d.tokens.ReadValue()
	switch {
	case err != nil:
		return nil, err
	case value.Kind() == '0' && !isBase64:
		return bytes.Clone(value), nil
	case value.Kind() != '"':
		return nil, fmt.Errorf("%s is %.60q, expected a string", name, []byte(value))
	}
	// ReadValue has validated the string.
	content := bytes.Clone(value[1 : len(value)-1])
	if bytes.IndexByte(content, '\\') >= 0 {
		content, err = jsontext.AppendUnquote(content[:0], value)
	}
	if err == nil && isBase64 {
		return decodeBase64(name, content)
	}
	return content, err
}
