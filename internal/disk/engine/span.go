package engine

import (
	"bytes"
	"errors"
	"fmt"
)

// firstKey is the lowest key, since keys are not empty.
var firstKey = []byte{0}

// getStartKey returns the start of the span as a key. Pebble cannot seek to an
// empty bound.
func (s Span) getStartKey() []byte {
	if len(s.Start) == 0 {
		return firstKey
	}
	return s.Start
}

// isEmpty reports whether the span contains no key.
func (s Span) isEmpty() bool {
	return bytes.Compare(s.getStartKey(), s.End) >= 0
}

// clone returns a deep copy whose start is a key.
func (s Span) clone() Span {
	return Span{Start: bytes.Clone(s.getStartKey()), End: bytes.Clone(s.End)}
}

// cloneSpans returns a deep copy of spans, without the empty ones.
func cloneSpans(spans []Span) []Span {
	var clones []Span
	for _, span := range spans {
		if !span.isEmpty() {
			clones = append(clones, span.clone())
		}
	}
	return clones
}

// requireKey panics if key is empty. Pebble would accept the write and then
// panic while flushing it, far from the cause.
func requireKey(key []byte) {
	if len(key) == 0 {
		panic("engine: key is empty")
	}
}

// keyValidator checks that the keys of an ingestion ascend inside its spans.
type keyValidator struct {
	// spans starts with the span that contains the previous key.
	spans []Span
	// minimumKey is the immediate successor of the previous key.
	minimumKey []byte
}

func (v *keyValidator) validateKey(key []byte) error {
	if len(key) == 0 {
		return errors.New("ingested key is empty")
	}
	if bytes.Compare(key, v.minimumKey) < 0 {
		return fmt.Errorf("ingested key %q is not after the previous key %q", key, v.minimumKey[:len(v.minimumKey)-1])
	}
	spans := v.spans
	for len(spans) > 0 && bytes.Compare(key, spans[0].End) >= 0 {
		spans = spans[1:]
	}
	if len(spans) == 0 || bytes.Compare(key, spans[0].Start) < 0 {
		return fmt.Errorf("ingested key %q is outside the spans of the ingestion", key)
	}
	v.spans = spans
	v.minimumKey = append(append(v.minimumKey[:0], key...), 0)
	return nil
}
