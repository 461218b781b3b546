// Package audit records who has administered a node, and whom it has denied, as JSON lines.
//
// Each kind of record has its own rotated file, so that neither denials nor the placement controller
// can displace an administrator's records. A queue keeps a stalled disk from blocking requests.
// A Log is safe for concurrent use.
package audit

import (
	"fmt"
	"io"
	"log/slog"
	"path/filepath"
	"sync"
	"time"

	"gopkg.in/natefinch/lumberjack.v2"

	"github.com/handoffdb/handoffdb/internal/security"
	"github.com/handoffdb/handoffdb/internal/util/logqueue"
)

const (
	maxFileMegabytes    = 8
	maxRotatedFileCount = 3
	maxReasonLength     = 500
	// Beyond maxDenialCount in one denialInterval, the denials of a certificate are only counted.
	maxDenialCount = 100
	denialInterval = time.Minute
)

// Log is the audit log of one node.
type Log struct {
	adminRequests, nodeRequests, denials *slog.Logger
	queues                               []*logqueue.Writer

	mutex sync.Mutex
	// denialCounts covers the current interval. Only an authority can create further keys.
	denialCounts map[callerIdentity]int
}

type callerIdentity struct {
	Name         string        `json:"name,omitempty"`
	Role         security.Role `json:"role,omitempty"`
	SerialNumber string        `json:"serial,omitempty"`
}

func identifyCaller(caller *security.Caller) callerIdentity {
	return callerIdentity{caller.Name, caller.Role, caller.SerialNumber}
}

// NewLog returns a log that creates directory at its first record. handleFailure receives each
// record that cannot be written.
func NewLog(directory string, handleFailure func(record string, err error)) *Log {
	l := &Log{denialCounts: map[callerIdentity]int{}}
	newLogger := func(name string) *slog.Logger {
		file := &lumberjack.Logger{Filename: filepath.Join(directory, name), MaxSize: maxFileMegabytes, MaxBackups: maxRotatedFileCount}
		queue := logqueue.NewWriter(reportingWriter{file, handleFailure})
		l.queues = append(l.queues, queue)
		return slog.New(slog.NewJSONHandler(queue, nil))
	}
	l.adminRequests, l.nodeRequests, l.denials = newLogger("admin.log"), newLogger("node.log"), newLogger("denied.log")
	return l
}

// RecordRequest records a permitted administrative request. attributes are as for slog.Logger.Info.
func (l *Log) RecordRequest(caller *security.Caller, remoteAddress, request string, attributes ...any) {
	logger := l.adminRequests
	if caller.Role == security.RoleNode {
		logger = l.nodeRequests
	}
	logger.Info("permitted", append([]any{"caller", identifyCaller(caller), "remote", remoteAddress, "request", request}, attributes...)...)
}

// RecordDenial records or counts a denied request.
func (l *Log) RecordDenial(caller *security.Caller, remoteAddress, request string, reason error) {
	identity := identifyCaller(caller)
	l.mutex.Lock()
	if len(l.denialCounts) == 0 {
		time.AfterFunc(denialInterval, l.endDenialInterval)
	}
	l.denialCounts[identity]++
	count := l.denialCounts[identity]
	l.mutex.Unlock()
	if count <= maxDenialCount {
		l.denials.Warn("denied", "caller", identity, "remote", remoteAddress, "request", request, "reason", fmt.Sprintf("%.*s", maxReasonLength, reason))
	}
}

func (l *Log) endDenialInterval() {
	l.mutex.Lock()
	counts := l.denialCounts
	l.denialCounts = map[callerIdentity]int{}
	l.mutex.Unlock()
	for identity, count := range counts {
		if count > maxDenialCount {
			l.denials.Warn("omitted denials", "caller", identity, "count", count-maxDenialCount)
		}
	}
}

// Flush writes the queued records and the counts of omitted denials. It precedes an exit.
func (l *Log) Flush() {
	l.endDenialInterval()
	var flushes sync.WaitGroup
	for _, queue := range l.queues {
		flushes.Go(queue.Flush)
	}
	flushes.Wait()
}

type reportingWriter struct {
	file          io.Writer
	handleFailure func(record string, err error)
}

func (w reportingWriter) Write(record []byte) (int, error) {
	byteCount, err := w.file.Write(record)
	if err != nil {
		w.handleFailure(string(record), err)
	}
	return byteCount, err
}
