package logstore

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/base/env"
	"github.com/handoffdb/handoffdb/internal/protocol/logpb"
)

// A file is a fileHeader, one pageHeader per page, and the pages in that order. A
// page is an logpb.LogRecord that has only entries. Integers are little-endian.

// formatVersion is that of the files. A file of another version is deleted.
const formatVersion = 1

type fileHeader struct {
	Version, PageCount uint32
	// Checksum covers the page headers.
	Checksum uint32
}

type pageHeader struct {
	Range
	ByteCount, Checksum uint32
}

var (
	fileHeaderBytes = int64(binary.Size(fileHeader{}))
	pageHeaderBytes = int64(binary.Size(pageHeader{}))
	checksumTable   = crc32.MakeTable(crc32.Castagnoli)
	errChecksum     = errors.New("checksum mismatch")
)

func computeChecksum(data []byte) uint32 { return crc32.Checksum(data, checksumTable) }

func getIndexBytes(pageCount int) int64 { return fileHeaderBytes + int64(pageCount)*pageHeaderBytes }

func getFileBytes(contents []Content) int64 {
	byteCount := getIndexBytes(len(contents))
	for _, content := range contents {
		byteCount += int64((&logpb.LogRecord{Entries: content.Entries}).SizeVT())
	}
	return byteCount
}

// encodeFile returns a file of byteCount bytes, which is the result of getFileBytes.
func encodeFile(contents []Content, byteCount int64) ([]byte, []pageHeader) {
	indexBytes := getIndexBytes(len(contents))
	data, headers := make([]byte, indexBytes, byteCount), make([]pageHeader, len(contents))
	for index, content := range contents {
		start := len(data)
		data = api.MustAppend(data, &logpb.LogRecord{Entries: content.Entries})
		headers[index] = pageHeader{content.Range, uint32(len(data) - start), computeChecksum(data[start:])}
	}
	// Encoding fails only for a short buffer or a type without a fixed size.
	_, _ = binary.Encode(data[fileHeaderBytes:], binary.LittleEndian, headers)
	_, _ = binary.Encode(data, binary.LittleEndian, fileHeader{formatVersion, uint32(len(headers)), computeChecksum(data[fileHeaderBytes:indexBytes])})
	return data, headers
}

// readIndex reads only the page headers of a file.
func readIndex(files env.Files, info env.FileInfo) ([]pageHeader, error) {
	var header fileHeader
	data, err := files.ReadFile(info.ID, 0, fileHeaderBytes)
	if err != nil {
		return nil, err
	}
	if _, err := binary.Decode(data, binary.LittleEndian, &header); err != nil {
		return nil, err
	}
	indexBytes := getIndexBytes(int(header.PageCount))
	if header.Version != formatVersion || header.PageCount == 0 || indexBytes > info.ByteCount {
		return nil, fmt.Errorf("invalid header: version %d, %d pages in %d bytes", header.Version, header.PageCount, info.ByteCount)
	}
	if data, err = files.ReadFile(info.ID, fileHeaderBytes, indexBytes-fileHeaderBytes); err != nil {
		return nil, err
	}
	if computeChecksum(data) != header.Checksum {
		return nil, errChecksum
	}
	headers := make([]pageHeader, header.PageCount)
	_, err = binary.Decode(data, binary.LittleEndian, headers)
	return headers, err
}
