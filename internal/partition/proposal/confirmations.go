package proposal

// Confirmations holds the callbacks that wait until a quorum has confirmed the leadership. All
// those of one turn share a round. The zero value is empty.
//
// Invariant: a callback waits for a round that starts after its addition. An earlier one may have
// been answered before a successor was elected.
type Confirmations struct {
	// waiting is in the order of rounds.
	waiting    []confirmation
	lastRound  uint64
	needsRound bool
}

type confirmation struct {
	round     uint64
	confirmed func()
}

// AddCallback lets confirmed wait for the next round.
func (c *Confirmations) AddCallback(confirmed func()) {
	c.waiting, c.needsRound = append(c.waiting, confirmation{c.lastRound + 1, confirmed}), true
}

// StartRound returns the number of a new round, if a callback needs one.
func (c *Confirmations) StartRound() (round uint64, isStarted bool) {
	if !c.needsRound {
		return 0, false
	}
	c.lastRound, c.needsRound = c.lastRound+1, false
	return c.lastRound, true
}

// CompleteRound runs the callbacks of round and of all earlier ones.
func (c *Confirmations) CompleteRound(round uint64) {
	for len(c.waiting) > 0 && c.waiting[0].round <= round {
		confirmed := c.waiting[0].confirmed
		c.waiting[0], c.waiting = confirmation{}, c.waiting[1:]
		confirmed()
	}
}

// RestartRounds lets all waiting callbacks wait for the next round instead.
func (c *Confirmations) RestartRounds() {
	for index := range c.waiting {
		c.waiting[index].round, c.needsRound = c.lastRound+1, true
	}
}

// HasCallbacks reports whether any callback waits.
func (c *Confirmations) HasCallbacks() bool { return len(c.waiting) > 0 }

// DiscardCallbacks drops the waiting callbacks.
func (c *Confirmations) DiscardCallbacks() { c.waiting = nil }
