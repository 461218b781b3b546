package rowfile

import (
	"bufio"
	"encoding/binary"
	"errors"
	"io"
	"unicode/utf16"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

const codeUnitBytes = 2

var errMalformedUTF16 = errors.New("text is malformed UTF-16, with an unpaired surrogate or a truncated character")

// decodeText removes the byte order mark of input, and converts UTF-16 to UTF-8.
func decodeText(input io.Reader) io.Reader {
	buffered := bufio.NewReader(input)
	mark, err := buffered.Peek(codeUnitBytes)
	decoder := unicode.BOMOverride(transform.Nop)
	switch {
	case err != nil && !errors.Is(err, io.EOF):
		return failedReader{err}
	case string(mark) == "\xff\xfe":
		decoder = transform.Chain(utf16Validator{order: binary.LittleEndian}, decoder)
	case string(mark) == "\xfe\xff":
		decoder = transform.Chain(utf16Validator{order: binary.BigEndian}, decoder)
	}
	return transform.NewReader(buffered, decoder)
}

type failedReader struct{ err error }

func (r failedReader) Read([]byte) (int, error) { return 0, r.err }

// utf16Validator refuses what the decoder would replace with U+FFFD, and copies the rest.
type utf16Validator struct {
	transform.NopResetter
	order binary.ByteOrder
}

func (v utf16Validator) Transform(destination, source []byte, isAtEnd bool) (writtenCount, readCount int, err error) {
	for readCount < len(source) {
		rest, size := source[readCount:], codeUnitBytes
		if len(rest) >= size && utf16.IsSurrogate(rune(v.order.Uint16(rest))) {
			size += codeUnitBytes
		}
		switch {
		case len(rest) < size && !isAtEnd:
			return readCount, readCount, transform.ErrShortSrc
		case len(rest) < size,
			size > codeUnitBytes && utf16.DecodeRune(rune(v.order.Uint16(rest)), rune(v.order.Uint16(rest[codeUnitBytes:]))) == '\uFFFD':
			return readCount, readCount, errMalformedUTF16
		case readCount+size > len(destination):
			return readCount, readCount, transform.ErrShortDst
		}
		readCount += copy(destination[readCount:], rest[:size])
	}
	return readCount, readCount, nil
}
