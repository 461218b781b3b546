package handoff

import "slices"

// Consumed is a sealed handoff that the first entry of a term has removed from the partition's state.
// It exists only in memory. A later leader may still use it if no leader has served since the seal.
//
// A nil Consumed is no handoff.
type Consumed struct {
	chunks [][]byte
	// terms are those of the entries that follow the seal, up to lastIndex.
	terms     []uint64
	lastIndex uint64
}

// NewConsumed takes the chunks that the entry at index, the first of term, consumes.
func NewConsumed(chunks [][]byte, index, term uint64) *Consumed {
	return &Consumed{chunks, []uint64{term}, index}
}

// AppendEntry returns the handoff after the next applied entry. That is nil if a snapshot has skipped entries.
func (c *Consumed) AppendEntry(index, term uint64) *Consumed {
	if c == nil || index != c.lastIndex+1 {
		return nil
	}
	if c.lastIndex = index; !slices.Contains(c.terms, term) {
		c.terms = append(c.terms, term)
	}
	return c
}

// GetChunks returns the handoff for the leader of ownTerm, which has not served yet. unservedTerms are
// those whose leaders have stepped down without serving. If another term follows the seal, it
// returns that term instead.
//
// Invariant: at most one leader serves with a handoff. That one may have changed a context or
// released its locks without any entry, so only its own statement proves that it has not served.
func (c *Consumed) GetChunks(ownTerm uint64, unservedTerms []uint64) (chunks [][]byte, blockingTerm uint64) {
	if c == nil {
		return nil, 0
	}
	for _, term := range c.terms {
		if term != ownTerm && !slices.Contains(unservedTerms, term) {
			return nil, term
		}
	}
	return c.chunks, 0
}
