package partition

import (
	"slices"
	"time"

	"github.com/handoffdb/handoffdb/internal/base/eventloop"
	"github.com/handoffdb/handoffdb/internal/partition/replication"
)

const (
	// bulkWindowFactor times Settings.SpillBytes bounds a partition's unapplied bulk entries.
	// A larger window writes faster, and delays payments more; see journal/scheduler.md.
	bulkWindowFactor = 2
	// bulkRetryDelay is how often blocked bulk work checks the engine and the followers.
	bulkRetryDelay = 5 * time.Millisecond
)

// bulkScheduler is the flow control of a worker's bulk entries. The loop gives them their CPU
// time, but sees neither the disk, the network nor the followers. Once they are in the log,
// no payment can overtake them.
type bulkScheduler struct {
	// streams take turns. Each has a waiting job or an unapplied entry.
	streams               []*bulkStream
	isScheduled, hasTimer bool
}

// bulkStream is the bulk work of one transaction manager.
type bulkStream struct {
	leader         *leader
	session        int
	jobs           []bulkJob
	unappliedBytes int
}

type bulkJob struct {
	byteCount int
	propose   func()
}

func (s *bulkStream) isFinished() bool {
	return s.leader.session != s.session || len(s.jobs) == 0 && s.unappliedBytes == 0
}

// ScheduleBulk implements txn.Replica.
func (l *leader) ScheduleBulk(byteCount int, ready func()) {
	s := &l.worker.bulk
	index := slices.IndexFunc(s.streams, func(stream *bulkStream) bool { return stream.leader == l && stream.session == l.session })
	if index < 0 {
		index, s.streams = len(s.streams), append(s.streams, &bulkStream{leader: l, session: l.session})
	}
	s.streams[index].jobs = append(s.streams[index].jobs, bulkJob{byteCount, ready})
	l.worker.scheduleBulkJob()
}

func (w *worker) scheduleBulkJob() {
	if !w.bulk.isScheduled {
		w.bulk.isScheduled = true
		w.postBulk(w.runBulkJob)
	}
}

func (w *worker) runBulkJob() {
	s := &w.bulk
	s.isScheduled, s.streams = false, slices.DeleteFunc(s.streams, (*bulkStream).isFinished)
	index := w.selectBulkStream()
	if index < 0 {
		w.startBulkTimer()
		return
	}
	stream := s.streams[index]
	s.streams = append(slices.Delete(s.streams, index, index+1), stream)
	job, l := stream.jobs[0], stream.leader
	stream.jobs[0], stream.jobs = bulkJob{}, stream.jobs[1:]
	proposalCount := l.proposals.GetUnappliedCount()
	if job.propose(); l.proposals.GetUnappliedCount() > proposalCount {
		stream.holdWindow(job.byteCount)
		l.visitBulkLimiters(func(limiter *replication.BulkLimiter) { limiter.RecordProposal(job.byteCount, w.loop.Now()) })
	}
	w.scheduleBulkJob()
}

// selectBulkStream returns the index of the first stream that may propose, or -1. A loop's
// window is twice that of a partition, so one slow partition does not stop the others.
// Those without a quorum do not count at all.
func (w *worker) selectBulkStream() (index int) {
	windowBytes, totalBytes := bulkWindowFactor*w.resources.Settings.SpillBytes, 0
	for _, stream := range w.bulk.streams {
		if stream.unappliedBytes > 0 && stream.leader.replica.canReachQuorum() {
			totalBytes += stream.unappliedBytes
		}
	}
	if totalBytes >= 2*windowBytes || w.replicaStore.Engine.IsBacklogged() {
		return -1
	}
	return slices.IndexFunc(w.bulk.streams, func(stream *bulkStream) bool {
		return len(stream.jobs) > 0 && stream.unappliedBytes < windowBytes && !stream.leader.isBulkLimited()
	})
}

func (w *worker) startBulkTimer() {
	if s := &w.bulk; !s.hasTimer && len(s.streams) > 0 {
		s.hasTimer = true
		w.loop.After(bulkRetryDelay, func() {
			s.hasTimer = false
			w.scheduleBulkJob()
		})
	}
}

// holdWindow counts byteCount until the latest proposal is applied. The window paces that one, so
// it does not wait for a batch as well.
func (s *bulkStream) holdWindow(byteCount int) {
	s.unappliedBytes += byteCount
	s.leader.ExpediteProposals()
	s.leader.proposals.ObserveLastApply(func() {
		s.unappliedBytes -= byteCount
		s.leader.worker.scheduleBulkJob()
	})
}

func (w *worker) postBulk(callback func()) { w.loop.Schedule(eventloop.ClassBulk, callback) }

// chargeBulkSince counts the time since startTime against the loop's share of bulk work.
func (w *worker) chargeBulkSince(startTime time.Duration) {
	w.loop.ChargeBulk(w.loop.ReadClock() - startTime)
}

// visitBulkLimiters calls visit for each healthy follower that is far behind, and makes progress.
func (l *leader) visitBulkLimiters(visit func(*replication.BulkLimiter)) {
	l.visitFollowers(func(f *replication.Follower) {
		isReceivingLog := f.GetMatchIndex() >= l.replica.log.GetRetainedBase() && f.IsFarBehind(l.replica.log) && f.GetQuietTickCount() <= int(lagGracePeriod/tickInterval)
		if peer := l.worker.view[f.NodeID]; (isReceivingLog || l.replica.outgoing.IsPeerReceiving(f.NodeID)) && peer.IsHealthy() && !peer.IsDiskExhausted() {
			visit(f.GetBulkLimiter())
		}
	})
}

func (l *leader) isBulkLimited() (isLimited bool) {
	l.visitBulkLimiters(func(limiter *replication.BulkLimiter) { isLimited = isLimited || limiter.IsFull(l.worker.loop.Now()) })
	return isLimited
}
