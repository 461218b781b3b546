package archiver

import "time"

const (
	// busyCommitRate is the node's commits per second from which on a base copy yields to them.
	busyCommitRate = 100
	// pauseFactor makes each task of a busy node copy for a tenth of the time.
	pauseFactor = 9
	// maxPause keeps a wait for a partition or for the destination from being multiplied.
	maxPause = 100 * time.Millisecond
	// stepBytes is about one page of a scan.
	stepBytes  = 256 << 10
	ratePeriod = 200 * time.Millisecond
)

// pacer slows a base copy while its node commits transactions. Batch priority alone does not protect
// their latency, since reads and compression run outside the event loops.
type pacer struct {
	countCommits func() uint64

	byteCount            int
	stepTime, sampleTime time.Time
	sampledCount         uint64
	isBusy               bool
}

func newPacer(countCommits func() uint64) *pacer {
	return &pacer{countCommits: countCommits, stepTime: time.Now(), sampleTime: time.Now(), sampledCount: countCommits(), isBusy: true}
}

// addBytes may sleep.
func (p *pacer) addBytes(byteCount int) {
	if p.byteCount += byteCount; p.byteCount < stepBytes {
		return
	}
	if period := time.Since(p.sampleTime); period >= ratePeriod {
		count := p.countCommits()
		p.isBusy = float64(count-p.sampledCount) >= busyCommitRate*period.Seconds()
		p.sampleTime, p.sampledCount = time.Now(), count
	}
	if p.isBusy {
		time.Sleep(min(pauseFactor*time.Since(p.stepTime), maxPause))
	}
	p.byteCount, p.stepTime = 0, time.Now()
}
