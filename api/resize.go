package api

import "slices"

// IsResized reports whether the Resize in progress adds or removes nodeID.
func (d *Descriptor) IsResized(nodeID uint64) bool {
	return slices.Contains(d.GetResize().GetNodeIds(), nodeID)
}

// HasJointResize reports whether both nodes of the Resize are voters.
func (d *Descriptor) HasJointResize() bool {
	return d.GetResize() != nil && slices.ContainsFunc(d.Voters, d.IsResized)
}

// ListUnresizedVoters returns the three voters that a Resize keeps.
func (d *Descriptor) ListUnresizedVoters() []uint64 {
	return slices.DeleteFunc(slices.Clone(d.Voters), d.IsResized)
}

// IsLeaving reports whether a move or a Resize removes the replica on nodeID.
func (d *Descriptor) IsLeaving(nodeID uint64) bool {
	return nodeID == d.GetLeaving() || d.GetResize().GetIsRemoval() && d.IsResized(nodeID)
}
