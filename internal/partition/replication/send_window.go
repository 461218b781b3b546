package replication

import (
	"cmp"
	"slices"
	"time"
)

const (
	// maxAppendBytes bounds the entries of a live append, and maxCatchUpAppendBytes
	// those of a catch-up append, which may be read from the disk.
	maxAppendBytes        = 1 << 20
	maxCatchUpAppendBytes = 256 << 10
	// catchUpAppendsPerWindow overlaps the reading, sending, logging and applying of
	// successive appends.
	catchUpAppendsPerWindow = 4
	// targetQueueDelay is how much work catch-up may queue on the link and at the
	// receiver, in front of live appends and client requests.
	targetQueueDelay = 10 * time.Millisecond
	// baseDelayPeriod is how long a link that has become slower keeps its old base delay,
	// for one to two periods.
	baseDelayPeriod = time.Minute
)

// appendClass orders the appends that wait for a window.
type appendClass int

const (
	// classLive is an append of uncommitted entries to a follower that was sent all others.
	classLive appendClass = iota
	// classUrgent is the catch-up of a follower that a quorum or a switch waits for.
	classUrgent
	// classBackground is any other catch-up.
	classBackground
	appendClassCount
)

// Windows holds the credit of one event loop for each other node.
type Windows struct {
	minCatchUpBytes, maxBytes int
	windowsByNodeID           map[uint64]*sendWindow
}

// NewWindows returns windows of maxBytes for live appends. Those for catch-up vary between
// minCatchUpBytes and maxBytes.
func NewWindows(minCatchUpBytes, maxBytes int) *Windows {
	return &Windows{minCatchUpBytes, maxBytes, make(map[uint64]*sendWindow)}
}

func (w *Windows) getWindow(nodeID uint64) *sendWindow {
	if w.windowsByNodeID[nodeID] == nil {
		w.windowsByNodeID[nodeID] = newSendWindow(w.minCatchUpBytes, w.maxBytes)
	}
	return w.windowsByNodeID[nodeID]
}

// GetBulkLimiter returns the limiter of nodeID.
func (w *Windows) GetBulkLimiter(nodeID uint64) *BulkLimiter { return &w.getWindow(nodeID).bulkLimiter }

// GetLiveBytes returns the credit of nodeID that live appends hold.
func (w *Windows) GetLiveBytes(nodeID uint64) int { return w.getWindow(nodeID).liveBytes }

// RecordQueueDelay takes the time for which the next response of nodeID has waited for the loop.
func (w *Windows) RecordQueueDelay(nodeID uint64, delay time.Duration) {
	if window := w.windowsByNodeID[nodeID]; window != nil {
		window.senderDelay = delay
	}
}

// sendWindow bounds the bytes of entries in flight from all leaders of one loop to one
// node. Live appends have a fixed limit. Catch-up has its own, which follows the time
// that the node takes to log and apply, and it pauses while a live append waits.
//
// Invariant: a queue is empty if its class has room.
type sendWindow struct {
	minCatchUpLimit, maxLimit int
	catchUpLimit              int
	// liveBytes, and catchUpBytes in catchUpCount appends, are granted or in flight.
	liveBytes, catchUpBytes, catchUpCount int
	queues                                [appendClassCount][]*windowTicket
	// ticketCounts are the tickets that are queued or granted.
	ticketCounts [appendClassCount]int

	// minDelays are the fastest acknowledgements of the current and the previous
	// baseDelayPeriod, or 0.
	minDelays   [2]time.Duration
	periodStart time.Duration
	// senderDelay is how long the response being handled has waited for this node's loop.
	// Its append has waited about as long for the end of a turn. Counting those delays
	// against the receiver would starve the catch-up from a saturated leader.
	senderDelay time.Duration

	bulkLimiter BulkLimiter
}

// windowTicket is one follower's request for credit.
type windowTicket struct {
	// wake is called when a queued ticket is granted. It must not call the window.
	wake         func()
	class        appendClass
	isQueued     bool
	grantedBytes int
}

func (t *windowTicket) isActive() bool { return t.isQueued || t.grantedBytes > 0 }

func newSendWindow(minCatchUpLimit, maxLimit int) *sendWindow {
	maxLimit = max(1, maxLimit)
	minCatchUpLimit = min(max(1, minCatchUpLimit), maxLimit)
	return &sendWindow{minCatchUpLimit: minCatchUpLimit, maxLimit: maxLimit, catchUpLimit: minCatchUpLimit}
}

func (w *sendWindow) hasRoom(class appendClass) bool {
	switch {
	case class == classLive:
		return w.liveBytes < w.maxLimit
	case len(w.queues[classLive]) > 0 || class == classBackground && w.ticketCounts[classUrgent] > 0:
		return false
	}
	// Entries may exceed the limit. The link then carries one while the node applies another.
	return w.catchUpBytes < w.catchUpLimit || w.catchUpCount < 2
}

// acquireGrant returns the size of the next append that ticket may send, or queues it
// and returns 0. The grant stays reserved until consumeGrant or cancelTicket.
func (w *sendWindow) acquireGrant(ticket *windowTicket, class appendClass) (byteCount int) {
	if ticket.class != class {
		w.cancelTicket(ticket)
		ticket.class = class
	}
	if ticket.isActive() {
		return ticket.grantedBytes
	}
	if w.ticketCounts[class]++; w.hasRoom(class) && len(w.queues[class]) == 0 {
		w.grantTicket(ticket)
	} else {
		ticket.isQueued, w.queues[class] = true, append(w.queues[class], ticket)
		w.grantWaitingTickets()
	}
	return ticket.grantedBytes
}

func (w *sendWindow) grantTicket(ticket *windowTicket) {
	ticket.isQueued, ticket.grantedBytes = false, min(maxAppendBytes, w.maxLimit)
	if ticket.class != classLive {
		ticket.grantedBytes = min(max(1, w.catchUpLimit/catchUpAppendsPerWindow), maxCatchUpAppendBytes)
	}
	w.chargeBytes(ticket.class, ticket.grantedBytes)
}

// consumeGrant replaces the grant of ticket by byteCount in flight, until releaseBytes.
// The caller continues with acquireGrant or cancelTicket, which pass on any free credit.
func (w *sendWindow) consumeGrant(ticket *windowTicket, byteCount int) {
	w.chargeBytes(ticket.class, -ticket.grantedBytes)
	w.chargeBytes(ticket.class, byteCount)
	w.ticketCounts[ticket.class]--
	ticket.isQueued, ticket.grantedBytes = false, 0
}

// cancelTicket returns the grant of ticket, or removes it from its queue.
func (w *sendWindow) cancelTicket(ticket *windowTicket) {
	if ticket.isActive() {
		w.queues[ticket.class] = slices.DeleteFunc(w.queues[ticket.class], func(other *windowTicket) bool { return other == ticket })
		w.consumeGrant(ticket, 0)
	}
	w.grantWaitingTickets()
}

// chargeBytes adds an append or a grant, or removes one if byteCount is negative.
func (w *sendWindow) chargeBytes(class appendClass, byteCount int) {
	if class == classLive {
		w.liveBytes += byteCount
	} else {
		w.catchUpBytes += byteCount
		w.catchUpCount += cmp.Compare(byteCount, 0)
	}
}

func (w *sendWindow) releaseBytes(class appendClass, byteCount int) {
	w.chargeBytes(class, -byteCount)
	w.grantWaitingTickets()
	if w.catchUpBytes == 0 {
		// The next catch-up may find the node much slower, as it is after a restart.
		w.catchUpLimit = w.minCatchUpLimit
	}
}

// grantWaitingTickets serves the queues by class, and then by age.
func (w *sendWindow) grantWaitingTickets() {
	for waitingClass := range appendClassCount {
		for queue := &w.queues[waitingClass]; len(*queue) > 0 && w.hasRoom(waitingClass); {
			ticket := (*queue)[0]
			*queue = slices.Delete(*queue, 0, 1)
			w.grantTicket(ticket)
			ticket.wake()
		}
	}
}

// observeAcknowledgement adapts the catch-up limit to the time that sent has spent in queues.
// Each round trip halves the limit, or adds half of it if tickets are waiting.
func (w *sendWindow) observeAcknowledgement(sent sentAppend, now time.Duration) {
	delay := now - sent.sendTime
	if now-w.periodStart >= baseDelayPeriod {
		w.minDelays, w.periodStart = [2]time.Duration{0, w.minDelays[0]}, now
	}
	for index, minDelay := range w.minDelays {
		if minDelay == 0 || delay < minDelay {
			w.minDelays[index] = delay
		}
	}
	if sent.class == classLive {
		return
	}
	w.bulkLimiter.RecordCatchUp(sent.byteCount)
	switch {
	case delay > w.minDelays[1]+2*w.senderDelay+targetQueueDelay:
		w.catchUpLimit = max(w.catchUpLimit-sent.byteCount/2, w.minCatchUpLimit)
	case w.ticketCounts[classUrgent]+w.ticketCounts[classBackground] > 0:
		w.catchUpLimit = min(w.catchUpLimit+sent.byteCount/2, w.maxLimit)
		w.grantWaitingTickets()
	}
}
