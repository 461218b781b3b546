package api

import (
	"bytes"
	"slices"
)

// A range is read from Start to End, or in reverse from End to Start. A boundary is the key that
// separates the part that has been read from the rest. It belongs to the higher part.

// IsEmpty reports whether the range has no key.
func (r *RangeRead) IsEmpty() bool { return !IsBeforeEnd(r.GetStart(), r.GetEnd()) }

// ContainsKey reports whether key is inside the range.
func (r *RangeRead) ContainsKey(key []byte) bool {
	return IsInRange(key, r.Start, r.End)
}

// HasOptions reports whether the result needs ReadResult.HasRangeOptions.
func (r *RangeRead) HasOptions() bool { return r.GetReverse() || r.GetDelete() }

// GetFirstKey returns the first possible key of a range that is not empty, in its direction.
func (r *RangeRead) GetFirstKey() []byte {
	if !r.Reverse {
		return r.Start
	}
	key := bytes.Clone(r.End)
	if last := len(key) - 1; last >= 0 && key[last] == 0 {
		return key[:last]
	} else if last >= 0 {
		key[last]--
	}
	return slices.Concat(key, bytes.Repeat([]byte{0xff}, max(MaxKeyBytes-len(key), 0)))
}

// GetBoundaryAfter returns the boundary that directly follows key.
func (r *RangeRead) GetBoundaryAfter(key []byte) []byte {
	if r.Reverse {
		return key
	}
	return GetKeySuccessor(key)
}

// GetPageBoundary returns the boundary after a page with resumeKey, which is empty for the whole range.
func (r *RangeRead) GetPageBoundary(resumeKey []byte) []byte {
	switch {
	case len(resumeKey) > 0:
		return resumeKey
	case r.GetReverse():
		return r.Start
	}
	return r.GetEnd()
}

// EndsAt reports whether no key of the range follows boundary.
func (r *RangeRead) EndsAt(boundary []byte) bool {
	if r.GetReverse() {
		return bytes.Compare(boundary, r.Start) <= 0
	}
	return len(boundary) == 0 || !IsBeforeEnd(boundary, r.GetEnd())
}

// GetPartBefore returns the part of the range that is read before boundary.
func (r *RangeRead) GetPartBefore(boundary []byte) *RangeRead {
	if r.Reverse {
		return r.withBounds(boundary, r.End)
	}
	return r.withBounds(r.Start, boundary)
}

// GetPartAfter returns the rest of the range, which must not end at boundary.
func (r *RangeRead) GetPartAfter(boundary []byte) *RangeRead {
	if r.Reverse {
		return r.withBounds(r.Start, boundary)
	}
	return r.withBounds(boundary, r.End)
}

// GetCoveredPart returns the part of the range that a page with resumeKey covers.
func (r *RangeRead) GetCoveredPart(resumeKey []byte) *RangeRead {
	return r.GetPartBefore(r.GetPageBoundary(resumeKey))
}

// GetPartInside returns the part of the range inside partition. The two must overlap.
func (r *RangeRead) GetPartInside(partition *Descriptor) *RangeRead {
	return r.withBounds(partition.ClampRange(r.Start, r.End))
}

func (r *RangeRead) withBounds(start, end []byte) *RangeRead {
	return &RangeRead{Start: start, End: end, Limit: r.Limit, Reverse: r.Reverse, Delete: r.Delete}
}
