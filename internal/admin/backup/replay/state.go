package replay

import (
	"bytes"
	"encoding/binary"
	"io"

	"github.com/cockroachdb/pebble/v2"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/protocol/changes"
)

// The state of a key is one change with the effect of all: its kind, and then a value or a delta.

func appendState(state []byte, change *changes.Change) []byte {
	if state = append(state, byte(change.Kind)); change.Kind == changes.KindAdd {
		return binary.LittleEndian.AppendUint64(state, uint64(change.Delta))
	}
	return append(state, change.Value...)
}

func decodeState(state []byte) changes.Change {
	if kind := changes.Kind(state[0]); kind != changes.KindAdd {
		return changes.Change{Kind: kind, Value: state[1:]}
	}
	return changes.Change{Kind: changes.KindAdd, Delta: int64(binary.LittleEndian.Uint64(state[1:]))}
}

// applyChange takes nil for an absent row.
func applyChange(value []byte, change changes.Change) (result []byte, found bool) {
	if change.Kind == changes.KindAdd {
		return api.AddToInteger(value, change.Delta), true
	}
	return change.Value, change.Kind == changes.KindPut
}

var merger = &pebble.Merger{Name: "handoffdb.replay", Merge: func(_, state []byte) (pebble.ValueMerger, error) {
	folder := &stateFolder{}
	return folder, folder.MergeNewer(state)
}}

// stateFolder sums deltas, which may wrap around as long as the final value fits. Only the oldest
// operand of a merge can be a put or a delete.
type stateFolder struct {
	delta  int64
	oldest []byte
}

func (f *stateFolder) MergeNewer(state []byte) error {
	if change := decodeState(state); change.Kind == changes.KindAdd {
		f.delta += change.Delta
	} else {
		f.oldest = bytes.Clone(state)
	}
	return nil
}

func (f *stateFolder) MergeOlder(state []byte) error { return f.MergeNewer(state) }

func (f *stateFolder) Finish(bool) ([]byte, io.Closer, error) {
	if f.oldest == nil {
		return appendState(nil, &changes.Change{Kind: changes.KindAdd, Delta: f.delta}), nil, nil
	}
	return appendState(nil, &changes.Change{Value: api.AddToInteger(decodeState(f.oldest).Value, f.delta)}), nil, nil
}
