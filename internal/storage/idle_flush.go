package storage

// FlushWithoutHandoffs is Flush, except for the partitions that are receiving a handoff.
func (s *Store) FlushWithoutHandoffs() { s.flushExcept((*Partition).hasUnsavedHandoff) }
