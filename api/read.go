package api

// IsEmpty reports whether the read has neither keys nor a range.
func (r *Read) IsEmpty() bool { return len(r.Keys) == 0 && r.Range == nil }
