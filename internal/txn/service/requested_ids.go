package service

import (
	"slices"

	"github.com/handoffdb/handoffdb/internal/protocol/format"
)

// maxRequestedIDCount is the number of later creations in a catalog by which a copy of one may be delayed.
const maxRequestedIDCount = 1024

// RecordRequestedID adds the random ID of a creation to a catalog's requestedIDs, and reports whether it was absent.
//
// Invariant: only the first copy of a creation may add an entry, even if that copy added none because the name was
// in use or the catalog was full. A later copy may follow a deletion, and nobody would complete or delete its entry.
func RecordRequestedID(cluster ClusterView, requestedIDs *[]uint64, id uint64) (isFirstCopy bool) {
	if slices.Contains(*requestedIDs, id) {
		return false
	}
	if cluster.IsActive(format.RequestedIDs) {
		*requestedIDs = append((*requestedIDs)[max(len(*requestedIDs)+1-maxRequestedIDCount, 0):], id)
	}
	return true
}
