package node

import (
	"fmt"

	"google.golang.org/protobuf/proto"
)

// GetFormatVersion returns the cluster's active format version, or an earlier one.
func (n *Node) GetFormatVersion() uint32 { return n.directory.GetFormatVersion() }

// requireFormatVersion calls done, on the control loop, once no build without version
// can open the data directory.
func (n *Node) requireFormatVersion(version uint32, done func(error)) {
	record := n.GetClusterRecord()
	if err := n.config.GetFormats().CheckVersion(n.id, version); err != nil || version <= record.GetMinFormatVersion() {
		done(err)
		return
	}
	if record.GetIdentity() == "" {
		done(fmt.Errorf("node %d needs the cluster identity before format version %d", n.id, version))
		return
	}
	record = proto.CloneOf(record)
	record.RequiredFormatVersion = version
	n.replaceRecord(record, func() { n.requireFormatVersion(version, done) }, func(err error) {
		if err != nil {
			n.Logger.Error("cannot store the required format version", "format_version", version, "error", err)
		} else {
			n.Logger.Info("stored the required format version; a downgrade below it is no longer possible", "format_version", version)
		}
		done(err)
	})
}
