package raftsnapshot

import "time"

const (
	minChunkTimeout, maxChunkTimeout = 5 * time.Second, 5 * time.Minute
	// chunkTimeoutFactor is the ratio of the timeout to the longest recent wait for a chunk.
	chunkTimeoutFactor = 4
	// Each chunk that arrives sooner shortens the timeout by one part in chunkTimeoutDecayDivisor.
	chunkTimeoutDecayDivisor = 16
)

// chunkTimeout is how long the receivers of one loop wait for a chunk from one connected node.
// It adapts to the link, on which a chunk queues behind those of the node's other transfers.
type chunkTimeout struct{ duration time.Duration }

// recordWait takes a wait that ended with a chunk or with the timeout.
func (t *chunkTimeout) recordWait(wait time.Duration) {
	t.duration = min(max(t.duration-t.duration/chunkTimeoutDecayDivisor, chunkTimeoutFactor*wait, minChunkTimeout), maxChunkTimeout)
}
