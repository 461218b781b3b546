package transport

import (
	"errors"
	"time"

	"github.com/handoffdb/handoffdb/internal/base/env"
	"github.com/handoffdb/handoffdb/internal/protocol/peerpb"
)

// Pings are small and use an established connection, so they can arrive while data does not.
// After a failure of the data link, the control link must therefore pass the same test. If it
// fails too, the pings stop, and both nodes handle the fault as a cut.

const (
	// paddingBytes fills a jumbo frame, and fits in TCP's initial window.
	paddingBytes = 9 << 10
	// dialFailureTimeout is how long the dials of the data link may fail before the control link dials again.
	dialFailureTimeout = 2 * time.Second
)

var (
	paddingMessage    = &peerpb.PeerMessage{Body: &peerpb.PeerMessage_Padding{Padding: make([]byte, paddingBytes)}}
	errDataDialFailed = errors.New("the dials of the data connection fail")
)

// testControlLink requires that l is a data link that has failed with err.
func (l *link) testControlLink(err error, wasConnected bool) {
	if wasConnected {
		l.firstDialFailureTime = time.Time{}
	} else if l.firstDialFailureTime.IsZero() {
		l.firstDialFailureTime = time.Now()
	}
	control := &l.network.getPeer(l.nodeID).links[env.ClassControl]
	control.mutex.Lock()
	defer control.mutex.Unlock()
	switch {
	case control.remote == (Identity{}):
	case wasConnected:
		if isTimeout(err) {
			control.needsPadding = true
		}
	case control.connectTime.After(l.firstDialFailureTime):
		l.firstDialFailureTime = time.Now()
	case time.Since(l.firstDialFailureTime) >= dialFailureTimeout && (isTimeout(err) || isClosedByPeer(err)):
		control.dropLocked(errDataDialFailed)
	}
}
