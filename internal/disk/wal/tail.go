package wal

// TailState classifies what follows the last valid group of a log.
type TailState int

const (
	// TailClean follows an empty group, which any later write would have replaced.
	TailClean TailState = iota
	// TailUnterminated has neither a trailer nor a remnant of a group. A crash between a write
	// and its trailer leaves it, and so does damage that erases the whole header of a later group.
	TailUnterminated
	// TailInvalid is a group that fails a checksum: a torn write, or one that was damaged after its sync.
	TailInvalid
)

// Tail is the part of a log that Open drops. It starts at Offset in the file Path.
type Tail struct {
	State  TailState
	Path   string
	Offset int
}

// getStateAfter returns the state of a tail without a remnant that follows the valid group.
func getStateAfter(group []byte, salt uint64) TailState {
	header, _ := decodeGroupHeader(group, salt)
	if header.payloadBytes > 0 || len(group) > groupHeaderBytes && group[groupHeaderBytes] == continuationFlag {
		return TailUnterminated
	}
	return TailClean
}
