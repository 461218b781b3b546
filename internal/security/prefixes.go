package security

import (
	"bytes"
	"fmt"
	"net/url"
	"slices"
	"strings"

	"github.com/handoffdb/handoffdb/api"
)

const (
	// prefixScheme is that of the subject alternative names "handoffdb:read:PREFIX" and
	// "handoffdb:write:PREFIX", in which PREFIX is percent-encoded.
	prefixScheme = "handoffdb"
	// maxPrefixURIBytes keeps a certificate within the 32 KiB that Java accepts in a handshake.
	maxPrefixURIBytes = 24 << 10
)

// Prefixes are the keys that a restricted certificate may use. Neither list implies the
// other, and the empty prefix stands for all keys.
type Prefixes struct{ Read, Write [][]byte }

func (p *Prefixes) encodeURIs() (uris []*url.URL, err error) {
	byteCount := 0
	for index, prefix := range slices.Concat(p.Read, p.Write) {
		kind := "read:"
		if index >= len(p.Read) {
			kind = "write:"
		}
		uris = append(uris, &url.URL{Scheme: prefixScheme, Opaque: kind + url.PathEscape(string(prefix))})
		byteCount += len(uris[index].String())
	}
	if byteCount > maxPrefixURIBytes {
		return nil, fmt.Errorf("%d prefixes need %d bytes in the certificate, expected at most %d", len(uris), byteCount, maxPrefixURIBytes)
	}
	return uris, nil
}

// decodePrefixes returns nil if none of uris has prefixScheme.
func decodePrefixes(uris []*url.URL) (prefixes *Prefixes, err error) {
	for _, uri := range uris {
		if uri.Scheme != prefixScheme {
			continue
		}
		kind, encoded, hasPrefix := strings.Cut(uri.Opaque, ":")
		prefix, err := url.PathUnescape(encoded)
		// An unescaped "?" or "#" would shorten the prefix.
		if err != nil || !hasPrefix || kind != "read" && kind != "write" || uri.String() != prefixScheme+":"+uri.Opaque {
			return nil, fmt.Errorf("certificate has the URI %.100q, expected %s:read:PREFIX or %[2]s:write:PREFIX with a percent-encoded PREFIX", uri, prefixScheme)
		}
		if prefixes == nil {
			prefixes = &Prefixes{}
		}
		if kind == "read" {
			prefixes.Read = append(prefixes.Read, []byte(prefix))
		} else {
			prefixes.Write = append(prefixes.Write, []byte(prefix))
		}
	}
	return prefixes, nil
}

// keyRange is [start, end). An empty end is the end of the key space.
type keyRange struct{ start, end []byte }

// keySet holds ascending ranges that neither overlap nor touch.
type keySet []keyRange

func newKeySet(prefixes [][]byte) (set keySet) {
	for _, prefix := range slices.SortedFunc(slices.Values(prefixes), bytes.Compare) {
		// A prefix that begins inside an earlier one's range also ends inside it.
		if last := len(set) - 1; last >= 0 && len(prefix) > 0 && bytes.Equal(set[last].end, prefix) {
			set[last].end = getPrefixEnd(prefix)
		} else if set.findRange(prefix) == nil {
			set = append(set, keyRange{prefix, getPrefixEnd(prefix)})
		}
	}
	return set
}

// getPrefixEnd returns the lowest key above all that have prefix, or nil if there is none.
func getPrefixEnd(prefix []byte) []byte {
	for index, value := range slices.Backward(prefix) {
		if value != 0xff {
			return append(bytes.Clone(prefix[:index]), value+1)
		}
	}
	return nil
}

// findRange returns the range that contains key, or nil.
func (s keySet) findRange(key []byte) *keyRange {
	index, isStart := slices.BinarySearchFunc(s, key, func(r keyRange, key []byte) int { return bytes.Compare(r.start, key) })
	if !isStart {
		index--
	}
	if index < 0 || !api.IsBeforeEnd(key, s[index].end) {
		return nil
	}
	return &s[index]
}

// containsRange is also true for the empty range [start, start), with which a snapshot is renewed.
func (s keySet) containsRange(start, end []byte) bool {
	if len(end) > 0 && bytes.Equal(start, end) {
		return true
	}
	found := s.findRange(start)
	return found != nil && (len(found.end) == 0 || len(end) > 0 && bytes.Compare(end, found.end) <= 0)
}

// listBoundaries returns the distinct starts and ends of ranges in ascending order, without the ends of the key space.
func listBoundaries(ranges []keyRange) (boundaries [][]byte) {
	for _, bounds := range ranges {
		boundaries = append(boundaries, bounds.start, bounds.end)
	}
	boundaries = slices.DeleteFunc(boundaries, func(key []byte) bool { return len(key) == 0 })
	slices.SortFunc(boundaries, bytes.Compare)
	return slices.CompactFunc(boundaries, bytes.Equal)
}
