package transport

import (
	"encoding/binary"
	"encoding/json"
	"fmt"
	"io"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/base/env"
	"github.com/handoffdb/handoffdb/internal/cluster/processepoch"
	"github.com/handoffdb/handoffdb/internal/protocol/format"
)

// The dialer sends a hello and the node answers with a reply. Each is the magic,
// a 2-byte big-endian length and a JSON object, which later versions may extend.
const (
	magic = "HODB"
	// maxHandshakeBytes bounds what an unidentified dialer makes a node allocate.
	maxHandshakeBytes = 4 << 10

	// minWireVersion and maxWireVersion are the wire formats of this build. A
	// connection uses the highest that both ends support.
	minWireVersion = 1
	maxWireVersion = 1

	kindClient = "client"
	kindPeer   = "peer"
)

// Identity names one run of one node.
type Identity struct {
	ClusterID string `json:"cluster_id"`
	NodeID    uint64 `json:"node_id"`
	// FoundingDigest identifies the cluster's first partitions and replicas. Peers
	// that disagree on them could each form a majority for the same key.
	FoundingDigest string `json:"founding_digest,omitempty"`
	// Incarnation is random, and new after every restart.
	Incarnation uint64 `json:"incarnation"`
	// Epoch orders the processes of a node; see package processepoch.
	Epoch uint64 `json:"epoch,omitempty"`
}

// RefusedError reports that the other end is reachable, but one end rejects the
// other's version, identity or credentials. Retrying does not help, unless IsWaiting.
type RefusedError struct {
	Reason string
	// IsWaiting reports a node without data, which serves once it is founded or has joined.
	IsWaiting bool
}

func (e *RefusedError) Error() string { return "handshake refused: " + e.Reason }

func newRefusedError(format string, arguments ...any) error {
	return &RefusedError{Reason: fmt.Sprintf(format, arguments...)}
}

// NewUnsupportedNodeError refuses a node of format version 1 or 2.
func NewUnsupportedNodeError(nodeID uint64) error {
	return newRefusedError("node %d is of format version 1 or 2, but this program needs version %d or later: upgrade the cluster first", nodeID, format.MinVersion)
}

type hello struct {
	MinVersion int       `json:"min_version"`
	MaxVersion int       `json:"max_version"`
	Kind       string    `json:"kind"`
	Class      env.Class `json:"class"`
	// Source of a client has at most a ClusterID: the expected one.
	Source Identity `json:"source"`
	// DestinationID is the expected node. A client may leave it 0.
	DestinationID uint64          `json:"destination_id"`
	Affiliation   api.Affiliation `json:"affiliation,omitzero"`
	// AcceptsWaiting lets a client connect to a node without data.
	AcceptsWaiting bool `json:"accepts_waiting,omitempty"`
	// Program names the process of a client, for diagnostics.
	Program string `json:"program,omitempty"`
	// UsesRequestIDBase requests reply.RequestIDBase.
	UsesRequestIDBase bool `json:"uses_request_id_base,omitempty"`

	// FormatVersion is the highest of the dialer's build. Builds before version 4 omit it.
	FormatVersion uint32 `json:"format_version,omitempty"`

	// requestIDBase is that of the reply.
	requestIDBase uint64
	// gate is that of a dialer that is a node.
	gate Gate
}

type reply struct {
	// Refusal is the reason for which the node closes the connection, if any.
	Refusal     string          `json:"refusal,omitempty"`
	Version     int             `json:"version"`
	Node        Identity        `json:"node"`
	Affiliation api.Affiliation `json:"affiliation,omitzero"`
	// IsWaiting is RefusedError.IsWaiting.
	IsWaiting bool `json:"is_waiting,omitempty"`
	// Conflict is set if the refusal is due to another process of the dialer's node.
	Conflict *processepoch.Conflict `json:"conflict,omitempty"`
	// RequestIDBase is the result of Conn.GetRequestIDBase.
	RequestIDBase uint64 `json:"request_id_base,omitempty"`
	// FormatVersion is as in hello.
	FormatVersion uint32 `json:"format_version,omitempty"`
}

// isUnsupportedClient recognizes a client of format version 1 or 2. A build of version 3 states no
// version either, but requests a request ID base unless it addresses a node for a single query.
func (h *hello) isUnsupportedClient() bool {
	isNodeQuery := h.Source.NodeID != 0 || h.DestinationID != 0 || h.AcceptsWaiting
	return h.Kind == kindClient && h.FormatVersion == 0 && !h.UsesRequestIDBase && !isNodeQuery
}

// negotiate returns the wire version on which the node local accepts the hello.
func (h *hello) negotiate(local Identity) (version int, err error) {
	version = min(h.MaxVersion, maxWireVersion)
	isPeer := h.Kind == kindPeer
	switch {
	case version < max(h.MinVersion, minWireVersion):
		err = newRefusedError("dialer supports wire versions %d to %d, node %d supports %d to %d",
			h.MinVersion, h.MaxVersion, local.NodeID, minWireVersion, maxWireVersion)
	case !isPeer && h.Kind != kindClient:
		err = newRefusedError("connection kind is %.32q, expected %q or %q", h.Kind, kindClient, kindPeer)
	case h.isUnsupportedClient():
		err = newRefusedError("the client is of format version 1 or 2, but node %d serves versions %d to %d: upgrade the client",
			local.NodeID, format.MinVersion, format.LatestVersion)
	case h.Source.ClusterID != local.ClusterID && (isPeer || h.Source.ClusterID != ""):
		err = newRefusedError("dialer expects cluster %.80q, but node %d belongs to cluster %q",
			h.Source.ClusterID, local.NodeID, local.ClusterID)
	case h.Source.FoundingDigest != local.FoundingDigest && h.Source.FoundingDigest != "":
		err = newRefusedError("nodes %d and %d were founded with different --initial-nodes or split keys (digests %.32q and %q): "+
			"correct the flags of the wrong one and empty its data directory",
			h.Source.NodeID, local.NodeID, h.Source.FoundingDigest, local.FoundingDigest)
	case h.DestinationID != local.NodeID && (isPeer || h.DestinationID != 0):
		err = newRefusedError("dialer expects node %d, but this address belongs to node %d", h.DestinationID, local.NodeID)
	case isPeer && (h.Source.NodeID == 0 || h.Source.NodeID == local.NodeID):
		err = newRefusedError("peer has node ID %d, expected neither 0 nor %d", h.Source.NodeID, local.NodeID)
	case h.Class < 0 || h.Class >= env.ClassCount:
		err = newRefusedError("connection class is %d, expected 0 to %d", h.Class, env.ClassCount-1)
	}
	return version, err
}

func writeHandshake(destination io.Writer, message any) error {
	body, err := json.Marshal(message)
	if err != nil {
		return err
	}
	_, err = destination.Write(append(binary.BigEndian.AppendUint16([]byte(magic), uint16(len(body))), body...))
	return err
}

func readHandshake(source io.Reader, message any) error {
	var header [len(magic) + 2]byte
	if _, err := io.ReadFull(source, header[:]); err != nil {
		return err
	}
	if prefix := header[:len(magic)]; string(prefix) != magic {
		const tlsHandshakeRecord = 0x16
		if prefix[0] == tlsHandshakeRecord {
			return newRefusedError("dialer uses TLS, but the node does not")
		}
		return newRefusedError("stream begins with %q, expected the HandoffDB magic %q", prefix, magic)
	}
	length := binary.BigEndian.Uint16(header[len(magic):])
	if length > maxHandshakeBytes {
		return newRefusedError("handshake has %d bytes, expected at most %d", length, maxHandshakeBytes)
	}
	body := make([]byte, length)
	if _, err := io.ReadFull(source, body); err != nil {
		return err
	}
	if err := json.Unmarshal(body, message); err != nil {
		return newRefusedError("malformed handshake: %.200v", err)
	}
	return nil
}
