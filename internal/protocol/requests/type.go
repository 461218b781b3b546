// Package requests declares each type of api.Request in one place, Describe: the component that
// executes it, who may send it, the keys and transactions that it uses, its scheduling class, its
// validation and the effect of a late copy. The server, the node, the replicas and the transaction manager all route by that declaration.
//
// To add a request type, add its message to the body of api.Request, declare it in Describe,
// and execute it in the component that its Handler names. Until it is declared, it is refused
// as invalid, and TestEveryTypeIsDeclared fails. TestLateCopySeeds, in the simulator, and
// TestFloodOfEachRequestTypeLeavesNodesServing fail until they send the type.
//
// The package depends on no component, so a client may import it.
package requests

import (
	"errors"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/base/eventloop"
)

// Handler is the component that executes a request.
type Handler uint8

const (
	// HandlerNone is that of a request without a declared body.
	HandlerNone Handler = iota

	// HandlerNode and HandlerRecovery execute the requests without a partition ID.
	HandlerNode
	HandlerRecovery
	// HandlerProcess is the server around the node, for work that blocks. A simulated node has none.
	HandlerProcess
	// HandlerAdmission is the window of the partition's event loop, whichever node leads the partition.
	HandlerAdmission
	// HandlerLeader is the replica that leads the partition.
	HandlerLeader

	// The remaining ones are services of that leader's txn.Manager.
	HandlerTransactions
	HandlerReads
	HandlerSnapshots
	HandlerCuts
	HandlerRestore
	HandlerResolver
	HandlerFeeds
	// HandlerSnapshotCatalog is the list of named snapshots.
	HandlerSnapshotCatalog

	// HandlerCount exceeds every Handler.
	HandlerCount
)

// Access is the permission that a request needs. Package security grants each to some roles.
type Access uint8

const (
	// AccessRead is part of a read that takes no lock and ends no transaction.
	AccessRead Access = iota + 1
	// AccessWrite writes or locks rows, or delays or ends transactions.
	AccessWrite
	// AccessInspect only reports the state of a node or partition.
	AccessInspect
	// AccessAdminister changes the cluster, or belongs to the protocol between nodes.
	AccessAdminister
)

// Type is the declaration of a request.
type Type struct {
	Handler Handler
	Access  Access
	// IsOneWay is set if the sender would not see a redirect, so that a follower forwards the request.
	IsOneWay bool
	// IsDroppedIfLate is set if a leader refuses the request after its api.Request.TimeoutMs. One
	// that releases something is executed regardless.
	IsDroppedIfLate bool
	// IsListing is set if a node reserves the memory of a large response before it executes the request.
	IsListing bool

	// lateCopy says why a copy is harmless that arrives after its sender has continued or given up.
	lateCopy copyRule
	// visitScope is nil unless the request is limited to the keys and transactions that it names.
	visitScope func(*api.Request, ScopeVisitor)
	// classify also gets requests that are not valid.
	classify func(*api.Request) eventloop.Class
	// validate is nil if the Handler checks all fields itself.
	validate func(requestCheck, *api.Request) error
}

// Classify returns the scheduling class of a client's request to a partition. Requests of
// different classes overtake each other, as they do when a client reconnects.
func Classify(request *api.Request) eventloop.Class { return Describe(request).classify(request) }

// Validate checks a request to partition. Keys are checked against the partition's range
// only if the request was routed by that range.
func Validate(request *api.Request, partition *api.Descriptor) error {
	validate := Describe(request).validate
	if validate == nil {
		return nil
	}
	return validate(requestCheck{partition: partition, isCurrent: request.RangeGeneration == partition.RangeGeneration}, request)
}

func refuseUndeclared(requestCheck, *api.Request) error {
	return errors.New("request has no known body")
}
