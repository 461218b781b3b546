package engine

import (
	"encoding/binary"

	"github.com/cockroachdb/crlib/crbytes"

	"github.com/handoffdb/handoffdb/internal/util/hardware"
)

const (
	// separatorsPerNode gives a node 5 to 12 cache lines, which are loaded together.
	separatorsPerNode = 32
	// maxPrefetchedNodeBytes bounds that load for long keys, of which a search skips most bytes.
	maxPrefetchedNodeBytes = 1 << 10
)

// extent is the range [offset, offset+length) of a file or a slice.
type extent struct{ offset, length uint64 }

// separatorTree is an immutable B-tree from ascending keys to extents. It stores no prefix
// twice in a row, and a search waits for memory once per level.
//
// A node is the offset of its first extent, and then for each entry the length of the prefix that its key
// shares with the previous one, the length of the rest, the rest, and the length of its extent, which
// follows the previous one. An entry of an inner node has the last key and the extent in nodes of its child.
type separatorTree struct {
	nodes      []byte
	root       extent
	levelCount int
}

// separatorTreeBuilder builds a separatorTree. The zero value is empty.
type separatorTreeBuilder struct {
	nodes []byte
	// The open node begins at nodeOffset and has entryCount entries, which end with lastKey and at endOffset.
	nodeOffset, endOffset uint64
	entryCount            int
	lastKey               []byte
	// parentKeys and parentExtents are the entries of the next level.
	parentKeys    [][]byte
	parentExtents []extent
}

// addEntry copies key, which must not precede the previous one.
func (b *separatorTreeBuilder) addEntry(key []byte, target extent) {
	if b.entryCount == separatorsPerNode || target.offset != b.endOffset {
		b.finishNode()
	}
	if b.entryCount == 0 {
		b.nodes = binary.AppendUvarint(b.nodes, target.offset)
	}
	sharedBytes := crbytes.CommonPrefix(b.lastKey, key)
	b.nodes = binary.AppendUvarint(binary.AppendUvarint(b.nodes, uint64(sharedBytes)), uint64(len(key)-sharedBytes))
	b.nodes = binary.AppendUvarint(append(b.nodes, key[sharedBytes:]...), target.length)
	b.lastKey, b.endOffset = append(b.lastKey[:0], key...), target.offset+target.length
	b.entryCount++
}

func (b *separatorTreeBuilder) finishNode() {
	if b.entryCount > 0 {
		b.parentKeys = append(b.parentKeys, b.lastKey)
		b.parentExtents = append(b.parentExtents, extent{b.nodeOffset, uint64(len(b.nodes)) - b.nodeOffset})
		b.nodeOffset, b.entryCount, b.lastKey = uint64(len(b.nodes)), 0, nil
	}
}

func (b *separatorTreeBuilder) finishTree() separatorTree {
	for levelCount := 1; ; levelCount++ {
		b.finishNode()
		keys, extents := b.parentKeys, b.parentExtents
		switch b.parentKeys, b.parentExtents = nil, nil; len(keys) {
		case 0:
			return separatorTree{}
		case 1:
			return separatorTree{b.nodes, extents[0], levelCount}
		}
		for index, key := range keys {
			b.addEntry(key, extents[index])
		}
	}
}

// seekKey returns the extent of the first entry whose key is at least key.
func (t *separatorTree) seekKey(key []byte) (target extent, found bool) {
	target = t.root
	for range t.levelCount {
		node := t.nodes[target.offset:][:target.length]
		hardware.PrefetchBytes(node[:min(len(node), maxPrefetchedNodeBytes)])
		if target, found = searchNode(node, key); !found {
			break
		}
	}
	return target, found
}

func searchNode(node, key []byte) (target extent, found bool) {
	var position int
	target.offset, position = decodeUvarint(node, 0)
	// The previous entry's key precedes key, and shares matchedBytes with it.
	for matchedBytes := uint64(0); position < len(node); target.offset += target.length {
		var sharedBytes, restBytes uint64
		sharedBytes, position = decodeUvarint(node, position)
		restBytes, position = decodeUvarint(node, position)
		rest := node[position:][:restBytes]
		target.length, position = decodeUvarint(node, position+len(rest))
		if sharedBytes < matchedBytes {
			return target, true
		}
		if sharedBytes == matchedBytes {
			length := crbytes.CommonPrefix(rest, key[matchedBytes:])
			if matchedBytes += uint64(length); int(matchedBytes) == len(key) || length < len(rest) && rest[length] > key[matchedBytes] {
				return target, true
			}
		}
	}
	return extent{}, false
}

// decodeUvarint is binary.Uvarint without its checks, so that the compiler inlines it.
func decodeUvarint(data []byte, position int) (number uint64, nextPosition int) {
	for shift := uint(0); ; shift += 7 {
		digit := data[position]
		position++
		if number |= uint64(digit&0x7f) << (shift % 64); digit < 0x80 {
			return number, position
		}
	}
}
