package engine

import (
	"bytes"

	"github.com/cockroachdb/pebble/v2"
)

// storedCursor moves a Pebble iterator in one direction, and can stop it among tombstones.
//
// Pebble pauses a move at a limit key, but not after a count of tombstones. It calls SkipPoint
// for each record, and compares the next one with the caller's slice. observeRecord therefore
// overwrites that slice with a limit that the move has passed.
type storedCursor struct {
	*pebble.Iterator
	isReversed bool
	// limit is nil before StopAtDeletedKeys. recordBudget is the number of records left before the first stop.
	limit        []byte
	recordBudget int
	// passedKey is a deleted key of the current move, or the first one that it has met. It is empty before that.
	passedKey []byte
	// isAtDeleted is set while the cursor is at passedKey.
	isAtDeleted bool
}

const lowestLimit, highestLimit = 0x00, 0xff

func (c *storedCursor) stopAtDeletedKeys(options *pebble.IterOptions, recordCount int) {
	c.limit, c.recordBudget, options.SkipPoint = make([]byte, 1), recordCount, c.observeRecord
	c.SetOptions(options)
}

// chargeRecord counts a visited record, and reports whether the budget is exhausted.
func (c *storedCursor) chargeRecord() (isExhausted bool) {
	c.recordBudget--
	return c.limit != nil && c.recordBudget < 0
}

// observeRecord ends a move only at its second key. A reverse move meets the older records
// of a key first, so only then is the first key known to be deleted.
func (c *storedCursor) observeRecord(key []byte) (isSkipped bool) {
	switch {
	case !c.chargeRecord() || bytes.Equal(key, c.passedKey):
	case len(c.passedKey) == 0:
		c.passedKey = append(c.passedKey, key...)
	case c.isReversed:
		c.limit[0] = highestLimit
	default:
		c.limit[0] = lowestLimit
	}
	return false
}

// startMove returns the limit of the next move.
func (c *storedCursor) startMove() []byte {
	if c.limit != nil {
		if c.passedKey, c.limit[0] = c.passedKey[:0], highestLimit; c.isReversed {
			c.limit[0] = lowestLimit
		}
	}
	return c.limit
}

// seekSpan moves to the first key from span.Start on, or in reverse to the last one before span.End.
func (c *storedCursor) seekSpan(span Span) {
	if c.isReversed {
		c.isAtDeleted = c.SeekLTWithLimit(span.End, c.startMove()) == pebble.IterAtLimit
	} else {
		c.isAtDeleted = c.SeekGEWithLimit(span.Start, c.startMove()) == pebble.IterAtLimit
	}
}

func (c *storedCursor) advance() {
	if c.isReversed {
		c.isAtDeleted = c.PrevWithLimit(c.startMove()) == pebble.IterAtLimit
	} else {
		c.isAtDeleted = c.NextWithLimit(c.startMove()) == pebble.IterAtLimit
	}
}

func (c *storedCursor) hasKey() bool { return c.isAtDeleted || c.Valid() }

func (c *storedCursor) getKey() []byte {
	if c.isAtDeleted {
		return c.passedKey
	}
	return c.Key()
}
