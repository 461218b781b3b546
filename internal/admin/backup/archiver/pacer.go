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
	getTime      func() time.Duration
	countCommits func() uint64

	byteCount            int
	stepTime, sampleTime time.Duration
	sampledCount         uint64
	isBusy               bool
}

func newPacer(getTime func() time.Duration, countCommits func() uint64) *pacer {
	return &pacer{getTime: getTime, countCommits: countCommits, stepTime: getTime(), sampleTime: getTime(), sampledCount: countCommits(), isBusy: true}
}

// addBytes may sleep.
func (p *pacer) addBytes(byteCount int) {
	if p.byteCount += byteCount; p.byteCount < stepBytes {
		return
	}
	if period := p.getTime() - p.sampleTime; period >= ratePeriod {
		count := p.countCommits()
		p.isBusy = float64(count-p.sampledCount) >= busyCommitRate*period.Seconds()
		p.sampleTime, p.sampledCount = p.getTime(), count
	}
	if p.isBusy {
		time.Sleep(min(pauseFactor*(p.getTime()-p.stepTime), maxPause))
	}
	p.byteCount, p.stepTime = 0, p.getTime()
}
