package replicacheck

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/router"
)

// Kind classifies a Problem.
type Kind string

const (
	// KindDiffers is a replica whose data differs from that of a majority. Without a majority, all differ.
	KindDiffers Kind = "differs"
	// KindDamaged is a replica that cannot read its data.
	KindDamaged Kind = "damaged"
	// KindUnchecked is a replica, or a whole partition, that could not be compared.
	KindUnchecked Kind = "unchecked"
)

// Problem is why a replica is not known to agree with the others.
type Problem struct {
	Kind Kind `json:"kind"`
	// NodeID is 0 for the whole partition.
	NodeID uint64 `json:"node,omitempty"`
	// Detail quotes its keys.
	Detail string `json:"detail"`
}

// Result describes one partition. All its replicas agree if it has no problems.
type Result struct {
	PartitionID uint64 `json:"partition"`
	// Index is that of the entry at which they were compared, or 0.
	Index uint64 `json:"index"`
	// ByteCount is the sum over the replicas.
	ByteCount uint64    `json:"bytes"`
	Problems  []Problem `json:"problems"`
	// Denial is set if the caller's certificate may not check replicas, which says nothing about the partition.
	Denial error `json:"-"`

	// isBusy is set if a replica has refused the check until others end.
	isBusy bool
}

// HasFault reports whether a replica needs a repair.
func (r Result) HasFault() bool {
	return slices.ContainsFunc(r.Problems, func(problem Problem) bool { return problem.Kind != KindUnchecked })
}

func newUncheckedResult(partitionID uint64, err error) Result {
	result := Result{PartitionID: partitionID, Problems: []Problem{{Kind: KindUnchecked, Detail: err.Error()}}}
	if refusal, isRefused := errors.AsType[*router.ResponseError](err); isRefused {
		if result.isBusy = refusal.IsLimitReached; refusal.Code == api.ErrorCode_ERROR_CODE_PERMISSION_DENIED {
			result.Denial = err
		}
	}
	return result
}

// replicaAnswer has either a complete digest or an error.
type replicaAnswer struct {
	nodeID uint64
	digest *api.ReplicaDigest
	err    error
}

func compareReplicas(partition *api.Descriptor, answers []replicaAnswer) Result {
	result := Result{PartitionID: partition.Id}
	for _, answer := range answers {
		if index := answer.digest.GetIndex(); index != 0 && (result.Index == 0 || index < result.Index) {
			result.Index = index
		}
	}
	var readable []replicaAnswer
	for _, answer := range answers {
		problem := Problem{Kind: KindUnchecked, NodeID: answer.nodeID}
		switch result.ByteCount += answer.digest.GetByteCount(); {
		case answer.err != nil:
			problem.Detail = answer.err.Error()
		case answer.digest.Damage != "":
			problem.Kind, problem.Detail = KindDamaged, answer.digest.Damage
		case answer.digest.Index != result.Index:
			problem.Detail = fmt.Sprintf("its digest is of index %d, expected %d", answer.digest.Index, result.Index)
		default:
			readable = append(readable, answer)
			continue
		}
		result.Problems = append(result.Problems, problem)
	}
	for _, answer := range readable {
		if detail := describeDeviation(partition, answer, readable); detail != "" {
			result.Problems = append(result.Problems, Problem{KindDiffers, answer.nodeID, detail})
		}
	}
	return result
}

// describeDeviation returns "" if a majority of readable, which includes answer, has the digest of answer.
func describeDeviation(partition *api.Descriptor, answer replicaAnswer, readable []replicaAnswer) string {
	listEqualNodes := func(digest *api.ReplicaDigest) (nodeIDs []uint64) {
		for _, other := range readable {
			if describeDifference(partition, digest, other.digest) == "" {
				nodeIDs = append(nodeIDs, other.nodeID)
			}
		}
		return nodeIDs
	}
	if 2*len(listEqualNodes(answer.digest)) > len(readable) {
		return ""
	}
	detail := ""
	for _, other := range readable {
		difference := describeDifference(partition, answer.digest, other.digest)
		if nodeIDs := listEqualNodes(other.digest); 2*len(nodeIDs) > len(readable) {
			return fmt.Sprintf("it differs from nodes %v in %s", nodeIDs, difference)
		} else if difference != "" {
			detail = fmt.Sprintf("no majority agrees, and it differs from node %d in %s", other.nodeID, difference)
		}
	}
	return detail
}

// describeDifference returns "" for equal digests.
func describeDifference(partition *api.Descriptor, a, b *api.ReplicaDigest) string {
	var parts []string
	if start, end, isDifferent := findDifferentRows(a.Segments, b.Segments); isDifferent {
		if len(start) == 0 {
			start = partition.Start
		}
		if len(end) == 0 {
			end = partition.End
		}
		parts = append(parts, fmt.Sprintf("the rows from %q to %q", start, end))
	}
	for _, name := range slices.Compact(slices.Sorted(slices.Values(slices.AppendSeq(slices.Collect(maps.Keys(a.Hashes)), maps.Keys(b.Hashes))))) {
		if a.Hashes[name] != b.Hashes[name] {
			parts = append(parts, "the "+name)
		}
	}
	return strings.Join(parts, " and ")
}

// findDifferentRows returns a range that holds all differences. An empty bound is that of the partition.
func findDifferentRows(a, b []*api.RowSegment) (start, end []byte, isDifferent bool) {
	isEqual := func(a, b *api.RowSegment) bool { return a.Hash == b.Hash && bytes.Equal(a.Start, b.Start) }
	// An equal segment bounds the range only at its start, since it may end at a row that one side lacks.
	for len(a) > 0 && len(b) > 0 && bytes.Equal(a[0].Start, b[0].Start) {
		if start = a[0].Start; !isEqual(a[0], b[0]) {
			break
		}
		a, b = a[1:], b[1:]
	}
	isDifferent = len(a)+len(b) > 0
	for len(a) > 0 && len(b) > 0 && isEqual(a[len(a)-1], b[len(b)-1]) {
		end, a, b = a[len(a)-1].Start, a[:len(a)-1], b[:len(b)-1]
	}
	return start, end, isDifferent
}
