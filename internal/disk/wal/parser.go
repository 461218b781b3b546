package wal

import "fmt"

// CorruptionError reports damage that an interrupted write cannot explain.
type CorruptionError struct {
	Path   string
	Offset int
	Reason string
}

func (e *CorruptionError) Error() string {
	return fmt.Sprintf("cannot read log file %s at offset %d: %s", e.Path, e.Offset, e.Reason)
}

// segment locates the valid groups of a segment file.
type segment struct {
	sequence uint64
	salt     uint64
	// capacity is the allocated size of the file, in bytes.
	capacity int
	// preparedCapacity is the size that the file had at least when it became a segment.
	preparedCapacity int
	// endOffset and endPosition follow the segment's last group.
	endOffset   int
	endPosition uint64
}

func (s *segment) hasGroups() bool { return s.endOffset > blockBytes }

// parser reads the segments of a log in order.
//
// The log is the longest chain of valid groups with contiguous positions. A
// group is written only after its predecessor is durable, so a group header
// with a position beyond the chain proves that the chain ends at damage, and
// not at a torn write. Groups start at block boundaries, so the parser finds
// every such header.
type parser struct {
	visit func(record []byte) error
	// segments lists what has been parsed.
	segments []segment
	// The chain ends at endPosition, which is endOffset in the file endPath.
	endPosition uint64
	endPath     string
	endOffset   int
	// lastGroup is a copy of the chain's last group.
	lastGroup []byte
	// tail describes what follows that group.
	tail Tail
}

// parseSegment visits the records in data, the content of the next segment.
func (p *parser) parseSegment(sequence uint64, path string, data []byte) error {
	salt, err := decodeSegmentHeader(data)
	if err != nil {
		return &CorruptionError{Path: path, Reason: err.Error()}
	}
	if len(p.segments) == 0 {
		// Without a first group the log must be new, and start at position 0.
		header, _ := decodeGroupHeader(data[blockBytes:], salt)
		p.endPosition, p.endPath, p.endOffset = header.position, path, blockBytes
	}
	lastGroupOffset, chainOffset := blockBytes, blockBytes
	for offset := blockBytes; offset < len(data); offset = max(offset+blockBytes, chainOffset) {
		header, isValid := decodeGroupHeader(data[offset:], salt)
		if !isValid {
			continue
		}
		if offset != chainOffset || header.position != p.endPosition {
			if offset != chainOffset && p.endPath != path {
				// The first group of this segment is unreadable.
				p.endPath, p.endOffset = path, chainOffset
			}
			return p.buildGapError(path, offset, header)
		}
		payload, isValid := header.decodePayload(data[offset:])
		if !isValid {
			p.endPath, p.endOffset = path, offset
			continue
		}
		if err := visitRecords(payload, p.visit); err != nil {
			return fmt.Errorf("replay log file %s at offset %d: %w", path, offset, err)
		}
		groupBytes := roundUpToBlock(groupHeaderBytes + len(payload))
		lastGroupOffset, chainOffset = offset, offset+groupBytes
		p.endPosition += uint64(groupBytes)
		p.endPath, p.endOffset = path, chainOffset
	}
	if len(p.segments) == 0 && sequence != firstSequence && chainOffset == blockBytes {
		// A segment is dropped only after the next one has a durable group.
		return &CorruptionError{Path: path, Offset: blockBytes, Reason: "the oldest group is corrupt"}
	}
	if chainOffset > blockBytes {
		p.lastGroup = append(p.lastGroup[:0], data[lastGroupOffset:min(chainOffset, len(data))]...)
		p.tail = Tail{State: getStateAfter(p.lastGroup, salt), Path: path, Offset: chainOffset}
	}
	if hasGroupRemnant(data[min(chainOffset, len(data)):], salt) {
		p.tail = Tail{State: TailInvalid, Path: path, Offset: chainOffset}
	}
	p.segments = append(p.segments, segment{
		sequence: sequence, salt: salt, capacity: len(data), preparedCapacity: decodeCapacity(data, sequence),
		endOffset: chainOffset, endPosition: p.endPosition,
	})
	return nil
}

// buildGapError describes a group header that does not continue the chain.
func (p *parser) buildGapError(path string, offset int, header groupHeader) error {
	return &CorruptionError{Path: p.endPath, Offset: p.endOffset, Reason: fmt.Sprintf(
		"the group at position %d is corrupt or missing, but position %d follows in %s at offset %d",
		p.endPosition, header.position, path, offset)}
}
