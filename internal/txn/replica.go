package txn

import "github.com/handoffdb/handoffdb/internal/txn/service"

type (
	// Call is a request that awaits its response.
	Call = service.Call
	// Settings are the thresholds of a Manager.
	Settings = service.Settings
)

// Replica is the leader under a Manager. Each service gets only the parts that it uses.
type Replica interface {
	service.Proposer
	service.PartitionCaller
	service.ClusterView
	service.RestartView
	LoadView
}

// LoadView reports the shortages for which a Manager refuses or delays requests.
type LoadView interface {
	// GetDiskShortage reports whether the partition's replicas lack disk space.
	GetDiskShortage() DiskShortage
	// GetBacklog reports whether clients have many more calls than the loop admits.
	GetBacklog() Backlog
}
