package api

// MinSaturation is the share of its time without a free permit from which a loop counts as saturated.
const MinSaturation = 0.5

// IsSaturated reports whether requests wait for the loop.
func (l *LoopLoad) IsSaturated() bool { return l.GetSaturation() >= MinSaturation }
