// Package format lists the format versions of log entries, stored data and messages, and
// the features that each adds.
//
// A cluster has one active version, which only rises. The controller activates a version
// after every member has stored it, so no build without it can read what follows. A node
// may learn of the activation late. It must therefore always read a feature, and may write
// or send one only if IsActive.
package format

import "fmt"

const (
	// MinStoredVersion is the lowest version whose stored data this build opens.
	MinStoredVersion = 1
	// MinVersion is the lowest version whose nodes and clients this build serves. It writes
	// that version unconditionally.
	MinVersion = 3
	// LatestVersion is the highest that this build supports. Earlier versions are released,
	// so whatever their builds would misread is a Feature of this one.
	LatestVersion = 5
)

// Feature is a change that builds of earlier versions would misread. Its value is the
// first version that has it.
type Feature uint32

// IsActive reports whether a cluster with activeVersion may use feature.
func IsActive(feature Feature, activeVersion uint32) bool { return activeVersion >= uint32(feature) }

// CheckPeer returns an error if a node at activeVersion must not communicate with nodeID, whose
// handshake has statedVersion. That is 0 for all builds up to MinVersion, so only the activation
// of MinVersion shows that such a peer reads what this build writes.
func CheckPeer(nodeID uint64, statedVersion, activeVersion uint32) error {
	switch {
	case statedVersion != 0 || activeVersion == MinVersion:
		return nil
	case activeVersion > MinVersion:
		return fmt.Errorf("the cluster's active format version is %d, but node %d supports only versions up to %d: run a newer build", activeVersion, nodeID, MinVersion)
	}
	return fmt.Errorf("node %d runs a build without format version %d, and the cluster has not activated version %d, so it cannot be upgraded node by node: "+
		"stop all nodes, and start them with the new build", nodeID, MinVersion+1, MinVersion)
}
