package api

import (
	"crypto/sha256"
	"fmt"
	"regexp"
	"slices"

	"github.com/handoffdb/handoffdb/internal/protocol/format"
)

var clusterIdentityPattern = regexp.MustCompile(`^[0-9a-f]{32}$`)

// ClusterIdentity is the random ID that a cluster gets when it is founded, as 32
// hexadecimal digits. Unlike the cluster's name, it differs between two clusters with
// the same flags. It is empty for a cluster of format version 1.
type ClusterIdentity string

// NewRandomID returns a value for a ClusterIdentity or a lineage.
func NewRandomID(getRandom func() uint64) string {
	return fmt.Sprintf("%016x%016x", getRandom(), getRandom())
}

// ParseClusterIdentity rejects the empty identity.
func ParseClusterIdentity(text string) (ClusterIdentity, error) {
	if !clusterIdentityPattern.MatchString(text) {
		return "", fmt.Errorf("cluster identity is %.64q, expected 32 lowercase hexadecimal digits", text)
	}
	return ClusterIdentity(text), nil
}

// Affiliation is the part of a ClusterRecord that a node states in each handshake.
type Affiliation struct {
	Identity ClusterIdentity `json:"identity,omitempty"`
	Lineage  string          `json:"lineage,omitempty"`
}

// IsUpgraded reports whether the cluster once ran without its identity.
func (a Affiliation) IsUpgraded() bool { return a.Identity != "" && a.Lineage != "" }

// String describes the cluster in an error message.
func (a Affiliation) String() string {
	if a.Identity == "" {
		return "no identity (format version 1)"
	}
	return fmt.Sprintf("identity %.32q", a.Identity)
}

// GetClusterIdentity returns the identity, which is empty at format version 1.
func (r *ClusterRecord) GetClusterIdentity() ClusterIdentity { return ClusterIdentity(r.GetIdentity()) }

// SigningKey is the same on all nodes of a cluster.
type SigningKey [sha256.Size]byte

// DeriveSigningKey hashes the record's random values. Of the clients, only an administrator can read the tickets.
func (r *ClusterRecord) DeriveSigningKey() SigningKey {
	return sha256.Sum256(MustMarshal(&ClusterRecord{Identity: r.GetIdentity(), FounderTickets: r.GetFounderTickets(), ParticipantLineages: r.GetParticipantLineages()}))
}

// GetAffiliation returns what a node with this record states in handshakes.
func (r *ClusterRecord) GetAffiliation() Affiliation {
	return Affiliation{r.GetClusterIdentity(), r.GetLineage()}
}

// CheckNode returns an error if a node with this record must not communicate with
// nodeID. A node without an identity refuses no cluster: both ends of a connection check,
// and only one with an identity knows the participants of the upgrade.
func (r *ClusterRecord) CheckNode(nodeID uint64, remote Affiliation) error {
	local := r.GetAffiliation()
	switch {
	case local.Identity == "" || local.Identity == remote.Identity:
		return nil
	case remote.Identity != "":
		return fmt.Errorf("node %d belongs to another cluster of the same name: it has %v, expected %v", nodeID, remote, local)
	case remote.Lineage == "" || !slices.Contains(r.ParticipantLineages, remote.Lineage):
		return fmt.Errorf("node %d has data of format version 1 that took no part in an upgrade of the cluster with %v: "+
			"it is from another cluster of the same name, or an old copy", nodeID, local)
	}
	return nil
}

// GetMinFormatVersion returns the format version that a build needs to be a member.
func (r *ClusterRecord) GetMinFormatVersion() uint32 {
	if r.GetIdentity() == "" && !r.GetHasAcceptedLoss() {
		return 1
	}
	return max(uint32(format.ClusterIdentity), r.FoundingFormatVersion, r.RequiredFormatVersion)
}
