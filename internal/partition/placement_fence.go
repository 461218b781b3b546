package partition

import "github.com/handoffdb/handoffdb/api"

// rejectIfOutdated answers c unless its term or generation, requested, is the current one or 0.
//
// Invariant: a switch ends its term and a move its generation, so no copy of their request repeats them.
// Only a sender that is still waiting sends the current value.
func (l *leader) rejectIfOutdated(c *call, requested, current uint64) (isRejected bool) {
	if isRejected = requested != 0 && requested != current; isRejected {
		c.Respond(&api.Response{Route: l.replica.getRoute(), IsOutdated: true})
	}
	return isRejected
}
