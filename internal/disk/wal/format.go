package wal

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
)

// A segment file is a header block followed by groups. A group holds the
// records of one sync and is padded to whole blocks, so that no write touches a
// block with acknowledged records. Integers are little-endian.
//
//	segment header: magic (8), version (4), salt (8), CRC of these (4),
//	                capacity (8), CRC of the capacity (4)
//	group header:   salt (8), position (8), payload size (8), payload CRC (4),
//	                CRC of these (4)
//	payload:        per record, its size (uvarint) and its bytes
//
// The salt is drawn each time a file becomes a segment, so neither stale groups
// in a recycled file nor the bytes of a record can pass as a group header. A
// group's position is the padded size of all groups before it, in any segment.
//
// The last group of a full segment is empty, and has continuationFlag as the first byte of its
// padding. Builds before the cluster's format version 4 neither write nor read that byte.
//
// Builds of the cluster's format versions 1 and 2 ignore the capacity and its
// CRC, and write zeros there.
const (
	blockBytes         = 4096
	formatVersion      = 1
	segmentMagic       = "HANDOFFL"
	segmentHeaderBytes = 24
	capacityFieldBytes = 12
	groupHeaderBytes   = 32
	checksumBytes      = 4
	saltBytes          = 8
	continuationFlag   = 1
)

var (
	checksumTable = crc32.MakeTable(crc32.Castagnoli)
	// zeros pads groups and fills segments. Larger writes would fill the page
	// cache with large folios, each of which costs more CPU to sync.
	zeros [64 << 10]byte
)

func computeChecksum(data []byte) uint32 {
	return crc32.Checksum(data, checksumTable)
}

func appendChecksum(header []byte) []byte {
	return binary.LittleEndian.AppendUint32(header, computeChecksum(header))
}

func hasValidChecksum(header []byte) bool {
	size := len(header) - checksumBytes
	return computeChecksum(header[:size]) == binary.LittleEndian.Uint32(header[size:])
}

func roundUpToBlock(size int) int {
	return (size + blockBytes - 1) / blockBytes * blockBytes
}

// encodeSegmentHeader returns the first block of a segment.
func encodeSegmentHeader(salt uint64) []byte {
	header := binary.LittleEndian.AppendUint32([]byte(segmentMagic), formatVersion)
	header = appendChecksum(binary.LittleEndian.AppendUint64(header, salt))
	return append(header, zeros[:blockBytes-segmentHeaderBytes]...)
}

// decodeSegmentHeader returns the salt of the segment whose content is data.
func decodeSegmentHeader(data []byte) (salt uint64, err error) {
	if len(data) < blockBytes || !bytes.HasPrefix(data, []byte(segmentMagic)) || !hasValidChecksum(data[:segmentHeaderBytes]) {
		return 0, errors.New("invalid segment header")
	}
	if version := binary.LittleEndian.Uint32(data[8:]); version != formatVersion {
		return 0, fmt.Errorf("format version is %d, but this binary reads version %d", version, formatVersion)
	}
	return binary.LittleEndian.Uint64(data[12:]), nil
}

// encodeCapacity records capacity in header, the first block of a segment, and returns header.
func encodeCapacity(header []byte, capacity int) []byte {
	copy(header[segmentHeaderBytes:], appendChecksum(binary.LittleEndian.AppendUint64(nil, uint64(capacity))))
	return header
}

// decodeCapacity returns the capacity with which the segment with header and sequence was
// prepared. A build that records none uses the default sizes.
func decodeCapacity(header []byte, sequence uint64) int {
	if field := header[segmentHeaderBytes:][:capacityFieldBytes]; hasValidChecksum(field) {
		return int(binary.LittleEndian.Uint64(field))
	}
	return getSegmentCapacity(sequence, defaultSegmentBytes)
}

// startGroup overwrites buffer with a group that has no records.
func startGroup(buffer []byte) []byte {
	return append(buffer[:0], zeros[:groupHeaderBytes]...)
}

func appendRecord(group, record []byte) []byte {
	return append(binary.AppendUvarint(group, uint64(len(record))), record...)
}

// finishGroup fills in the header of group and appends the padding.
func finishGroup(group []byte, salt, position uint64) []byte {
	payload := group[groupHeaderBytes:]
	header := binary.LittleEndian.AppendUint64(group[:0], salt)
	header = binary.LittleEndian.AppendUint64(header, position)
	header = binary.LittleEndian.AppendUint64(header, uint64(len(payload)))
	appendChecksum(binary.LittleEndian.AppendUint32(header, computeChecksum(payload)))
	return append(group, zeros[:roundUpToBlock(len(group))-len(group)]...)
}

type groupHeader struct {
	position        uint64
	payloadBytes    uint64
	payloadChecksum uint32
}

// decodeGroupHeader reports whether data starts with a group header for salt.
func decodeGroupHeader(data []byte, salt uint64) (groupHeader, bool) {
	if len(data) < groupHeaderBytes || binary.LittleEndian.Uint64(data) != salt || !hasValidChecksum(data[:groupHeaderBytes]) {
		return groupHeader{}, false
	}
	return groupHeader{
		position:        binary.LittleEndian.Uint64(data[8:]),
		payloadBytes:    binary.LittleEndian.Uint64(data[16:]),
		payloadChecksum: binary.LittleEndian.Uint32(data[24:]),
	}, true
}

// hasGroupRemnant reports whether data starts with what was written as a group header for salt:
// either the salt or all the rest of the header is intact.
func hasGroupRemnant(data []byte, salt uint64) bool {
	if len(data) < groupHeaderBytes {
		return false
	}
	repaired := append(binary.LittleEndian.AppendUint64(nil, salt), data[saltBytes:groupHeaderBytes]...)
	return binary.LittleEndian.Uint64(data) == salt || hasValidChecksum(repaired)
}

// decodePayload returns the payload of the group at the start of data, and
// whether it is complete and matches its checksum.
func (h groupHeader) decodePayload(data []byte) ([]byte, bool) {
	data = data[groupHeaderBytes:]
	if h.payloadBytes > uint64(len(data)) {
		return nil, false
	}
	payload := data[:h.payloadBytes]
	return payload, computeChecksum(payload) == h.payloadChecksum
}

// visitRecords calls visit for each record in payload.
func visitRecords(payload []byte, visit func(record []byte) error) error {
	for len(payload) > 0 {
		recordBytes, prefixBytes := binary.Uvarint(payload)
		if prefixBytes <= 0 || recordBytes > uint64(len(payload)-prefixBytes) {
			return errors.New("record size exceeds its group")
		}
		end := prefixBytes + int(recordBytes)
		if err := visit(payload[prefixBytes:end:end]); err != nil {
			return err
		}
		payload = payload[end:]
	}
	return nil
}
