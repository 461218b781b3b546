// Package format lists the format versions of log entries, stored data and messages, and
// the features that each adds.
//
// A cluster has one active version, which only rises. The controller activates a version
// after every member has stored it, so no build without it can read what follows. A node
// may learn of the activation late. It must therefore always read a feature, and may write
// or send one only if IsActive.
package format

const (
	// MinVersion is the lowest version whose nodes and clients this build serves. It writes
	// that version unconditionally, and reads the stored data of all earlier ones.
	MinVersion = 3
	// LatestVersion is the highest that this build supports. Earlier versions are released,
	// so whatever their builds would misread is a Feature of this one.
	LatestVersion = 4
)

// Feature is a change that builds of earlier versions would misread. Its value is the
// first version that has it.
type Feature uint32

// IsActive reports whether a cluster with activeVersion may use feature.
func IsActive(feature Feature, activeVersion uint32) bool { return activeVersion >= uint32(feature) }
