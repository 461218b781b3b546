package node

// The format versions of log entries and stored data that this build supports.
// A node may write a format only once it is the cluster's active version.
const (
	MinFormatVersion = 1
	MaxFormatVersion = 2
)
