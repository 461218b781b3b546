package transport

import (
	"cmp"
	"context"
	"errors"
	"io"
	"log/slog"
	"net"
	"os"
	"sync"
	"syscall"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/base/env"
	"github.com/handoffdb/handoffdb/internal/cluster/processepoch"
	"github.com/handoffdb/handoffdb/internal/protocol/peerpb"
	"github.com/handoffdb/handoffdb/internal/util/wait"
)

const (
	// redialInterval is the least time between two dials of one link.
	redialInterval = 50 * time.Millisecond
)

var (
	errAddressChanged = errors.New("address changed")
	errDialRestarted  = errors.New("dial restarted")
)

// link is the sender of one class to one peer. It dials when it has something to
// send and buffers meanwhile. A failed dial or connection drops the buffer.
type link struct {
	network *Network
	nodeID  uint64
	class   env.Class
	// dialer, loggedState and firstDialFailureTime are used by run only.
	dialer               peerDialer
	loggedState          string
	firstDialFailureTime time.Time

	mutex   sync.Mutex
	address string
	// conn receives the messages. It is nil until there is one, and has no socket
	// until its dial succeeds.
	conn *Conn
	// cancelDial ends the last dial or the pause after it, which a paused process at a previous address would
	// otherwise prolong until handshakeTimeout.
	cancelDial context.CancelCauseFunc
	// remote is the process at the other end of conn, once that is known.
	remote      Identity
	connectTime time.Time
	// needsPadding makes paddingMessage precede the next message of a control link.
	needsPadding bool
	// isRunning is set while a goroutine executes run.
	isRunning bool
	// isUsed is set by Send, and cleared by each idle check.
	isUsed bool
	// isSilent is set from a timeout until the address changes or answers.
	isSilent bool
}

// Send implements env.Sender.
func (l *link) Send(message proto.Message) {
	if reply := message.(*peerpb.PeerMessage).GetOwnRecoveryReply(); reply != nil {
		l.network.options.Epochs.ExportProcesses(reply)
	}
	l.mutex.Lock()
	if l.conn == nil {
		l.conn = &Conn{maxSendBytes: api.MaxPeerMessageBytes}
		l.needsPadding = l.class == env.ClassControl && l.isSilent
	}
	if l.needsPadding {
		l.needsPadding = false
		_ = l.conn.Enqueue(paddingMessage) // It fails only if the connection has ended.
	}
	conn := l.conn
	l.isUsed = true
	l.mutex.Unlock()
	if err := conn.Enqueue(message); err != nil {
		if _, isTooLarge := errors.AsType[*FrameSizeError](err); isTooLarge {
			l.network.options.Logger.Error("dropped peer message", "peer", l.nodeID, "error", err)
		}
	}
}

// Flush implements env.Sender.
func (l *link) Flush() {
	l.mutex.Lock()
	conn := l.conn
	if conn != nil && !l.isRunning {
		l.isRunning = true
		go l.run()
	}
	l.mutex.Unlock()
	if conn != nil {
		conn.Flush()
	}
}

func (l *link) setAddress(address string) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.address != "" && l.address != address {
		l.dropLocked(errAddressChanged)
		l.isSilent = false
	}
	l.address = address
}

// dropProcess closes the connection if it leads to an obsolete process. One to a
// machine that has restarted would otherwise lose messages until it is reset.
func (l *link) dropProcess(isObsolete func(Identity) bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.remote != (Identity{}) && isObsolete(l.remote) {
		l.dropLocked(errSuperseded)
	}
}

// restartDial keeps the buffer. A handshake that an outage has interrupted would otherwise
// wait for its timeout, long after the peer has returned.
func (l *link) restartDial() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.cancelDial != nil {
		l.cancelDial(errDialRestarted)
	}
}

func (l *link) dropLocked(cause error) {
	if l.conn != nil {
		l.conn.abort(cause)
	}
	if l.cancelDial != nil {
		l.cancelDial(cause)
	}
	l.conn, l.remote = nil, Identity{}
}

// run keeps the link connected for as long as it has messages.
func (l *link) run() {
	select {
	case <-l.network.started:
	case <-l.network.ctx.Done():
	}
	for {
		l.mutex.Lock()
		conn, address := l.conn, l.address
		if l.isRunning = conn != nil; conn == nil {
			l.mutex.Unlock()
			return
		}
		ctx, cancel := context.WithCancelCause(l.network.ctx)
		l.cancelDial = cancel
		l.mutex.Unlock()
		dialTime := time.Now()
		err := l.connect(ctx, conn, address)
		if errors.Is(err, errDialRestarted) {
			continue
		}
		l.mutex.Lock()
		isDropped, wasConnected := l.conn != conn, l.connectTime.After(dialTime)
		if !isDropped {
			l.dropLocked(err)
			l.isSilent = isTimeout(err)
		}
		// The peer's return ends the pause after a failed dial, since its promotions wait for this link.
		pauseContext, endPause := context.WithCancelCause(l.network.ctx)
		if !wasConnected {
			l.cancelDial = endPause
		}
		l.mutex.Unlock()
		if !isDropped && l.network.ctx.Err() == nil {
			l.reportFailure(address, err)
		}
		if l.class == env.ClassData {
			l.testControlLink(err, wasConnected)
		}
		endPause(wait.SleepUntil(pauseContext, dialTime.Add(l.network.redialPause)))
	}
}

// connect dials, attaches conn and returns why the connection ended.
func (l *link) connect(dialContext context.Context, conn *Conn, address string) error {
	if address == "" {
		return errors.New("address is unknown")
	}
	options := &l.network.options
	greeting := hello{Kind: kindPeer, Class: l.class, Source: options.Local, DestinationID: l.nodeID, gate: options.Gate}
	startTime, roundTrip := time.Now(), &l.network.getPeer(l.nodeID).roundTrip
	dialer := l.dialer.allowRoundTrip(time.Duration(roundTrip.Load()))
	session, err := dialSession(dialContext, dialer.connectToPeer, address, l.network.getTLSConfig(), greeting)
	l.dialer = l.dialer.adaptTimeout(time.Since(startTime), err)
	if conflict, isConflict := errors.AsType[*processepoch.Conflict](err); isConflict {
		options.HandleConflict(l.nodeID, conflict, l.network.wasAdmitted.Load())
		return &RefusedError{Reason: conflict.Error()}
	} else if err != nil {
		return cmp.Or(context.Cause(dialContext), err)
	}
	roundTrip.Store(int64(session.handshakeDuration))
	watchContext, stopWatching := context.WithCancel(l.network.ctx)
	defer stopWatching()
	if err := l.watchCertificate(watchContext, session, conn); err != nil {
		conn.abort(&RefusedError{Reason: err.Error()})
	}
	l.network.wasAdmitted.Store(true)
	l.mutex.Lock()
	if l.conn == conn {
		l.remote, l.isSilent, l.connectTime = session.remote, false, time.Now()
	}
	l.mutex.Unlock()
	// A superseded process would take a commit index that is meant for its successor's log.
	// The check follows the update of remote, by which a later process drops conn.
	if l.network.isSuperseded(session.remote) {
		conn.abort(newRefusedError("the process at %s has been superseded", address))
	}
	if err := conn.attach(session, 0); err != nil {
		return err
	}
	defer context.AfterFunc(l.network.ctx, func() { conn.abort(net.ErrClosed) })()
	l.logState(address, nil)
	conn.Flush()
	return l.waitForEnd(conn)
}

// waitForEnd blocks until conn fails or is idle. The peer sends nothing on it.
func (l *link) waitForEnd(conn *Conn) error {
	for {
		if l.class != env.ClassControl {
			if err := conn.socket.SetReadDeadline(time.Now().Add(l.network.options.IdleTimeout)); err != nil {
				return conn.socket.explainError(err)
			}
		}
		if err := conn.Receive(&peerpb.PeerMessage{}); !errors.Is(err, os.ErrDeadlineExceeded) {
			return err
		}
		l.mutex.Lock()
		if !l.isUsed && l.conn == conn {
			l.dropLocked(net.ErrClosed)
		}
		l.isUsed = false
		l.mutex.Unlock()
	}
}

func (l *link) reportFailure(address string, err error) {
	if l.class == env.ClassControl && isClosedByPeer(err) {
		l.network.handler.HandlePeerDisconnect(l.nodeID)
	}
	l.logState(address, err)
}

// logState logs a change between connected, unreachable and refused. The control
// link speaks for its peer, so that an outage takes one line.
func (l *link) logState(address string, err error) {
	state, level := "peer connected", slog.LevelInfo
	if _, isRefused := errors.AsType[*RefusedError](err); isRefused {
		state, level = "peer handshake failed", slog.LevelError
	} else if err != nil {
		state, level = "peer unreachable", slog.LevelWarn
	}
	if state == l.loggedState || l.class != env.ClassControl {
		return
	}
	l.loggedState = state
	logger := l.network.options.Logger.With("peer", l.nodeID, "address", address)
	if err != nil {
		logger = logger.With("error", err)
	}
	logger.Log(l.network.ctx, level, state)
}

func isTimeout(err error) bool {
	networkErr, isNetworkError := errors.AsType[net.Error](err)
	return isNetworkError && networkErr.Timeout()
}

// isClosedByPeer distinguishes an answer of the peer's machine from a timeout,
// which says nothing about the peer's process.
func isClosedByPeer(err error) bool {
	for _, cause := range []error{io.EOF, io.ErrUnexpectedEOF, syscall.ECONNREFUSED, syscall.ECONNRESET, syscall.EPIPE} {
		if errors.Is(err, cause) {
			return true
		}
	}
	_, isRefused := errors.AsType[*RefusedError](err)
	return isRefused
}
