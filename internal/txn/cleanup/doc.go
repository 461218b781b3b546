// Package cleanup proposes a partition's background entries. In order of priority, they
//
//  1. expire a pin,
//  2. advance the expiry timestamp of outcomes (a retention tick),
//  3. log the remaining time of pins, so that a restart does not renew them,
//  4. resolve the committed intents of a large transaction, which moves them to the rows, and
//  5. delete the undo records that no pin needs. The last two alternate.
//
// A leader has one such entry at a time, as bulk work. All progress is replicated state, so any
// leader continues it. While a snapshot is open, these entries also copy or read rows, and the
// leader sizes each by what it will read.
//
// Any number of transactions spill at once, so they could outrun the resolution of their intents. From
// 16 unresolved transactions on a partition, its spills get half the rate at which intents are resolved.
package cleanup
