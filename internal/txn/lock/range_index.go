package lock

import (
	"bytes"
	"cmp"

	"github.com/handoffdb/handoffdb/api"
)

// rangeIndex finds the range locks that conflict with a lock. It is an interval
// tree for each mode, balanced as a treap. The zero value is empty.
type rangeIndex[T any] struct {
	roots        [modeCount]*rangeNode[T]
	lastSequence uint64
}

// rangeNode is a held or requested range lock. lock must not change while the
// node is in an index.
type rangeNode[T any] struct {
	owner *Owner[T]
	lock  Lock

	// sequence orders the nodes that have the same key.
	sequence    uint64
	left, right *rangeNode[T]
	// maxEnd is the highest end in the subtree, and empty if one is unbounded.
	maxEnd []byte
}

func (x *rangeIndex[T]) add(node *rangeNode[T]) {
	x.lastSequence++
	node.sequence, node.left, node.right = x.lastSequence, nil, nil
	root := &x.roots[node.lock.Mode]
	lower, higher := splitTree(*root, node)
	*root = joinTrees(joinTrees(lower, node.updateMaxEnd()), higher)
}

func (x *rangeIndex[T]) remove(node *rangeNode[T]) {
	root := &x.roots[node.lock.Mode]
	*root = joinTrees(splitTree(*root, node))
}

// findConflict returns the first owner of a conflicting range that satisfies
// accept, or nil.
func (x *rangeIndex[T]) findConflict(lock Lock, accept func(*Owner[T]) bool) *Owner[T] {
	for mode, root := range x.roots {
		if root != nil && Mode(mode).conflictsWith(lock.Mode) {
			if node := root.findOverlap(lock, func(n *rangeNode[T]) bool { return accept(n.owner) }); node != nil {
				return node.owner
			}
		}
	}
	return nil
}

// getMode returns the rights that the ranges of owner give on all keys of lock.
func (x *rangeIndex[T]) getMode(owner *Owner[T], lock Lock) (mode Mode) {
	// Up to this many, the owner's list is quicker than a search among all owners.
	const maxListedCount = 16
	addRights := func(n *rangeNode[T]) bool {
		if n.owner == owner && n.lock.covers(lock) {
			mode |= n.lock.Mode
		}
		return false
	}
	if len(owner.ranges) <= maxListedCount {
		for _, held := range owner.ranges {
			addRights(held)
		}
		return mode
	}
	for _, root := range x.roots {
		root.findOverlap(lock, addRights)
	}
	return mode
}

func (n *rangeNode[T]) findOverlap(lock Lock, accept func(*rangeNode[T]) bool) *rangeNode[T] {
	if n == nil || !api.IsBeforeEnd(lock.Key, n.maxEnd) {
		return nil
	}
	if found := n.left.findOverlap(lock, accept); found != nil {
		return found
	}
	if n.lock.overlaps(lock) {
		if accept(n) {
			return n
		}
	} else if bytes.Compare(n.lock.Key, lock.Key) > 0 {
		return nil
	}
	return n.right.findOverlap(lock, accept)
}

// getPriority hashes the sequence, so that the tree is balanced and deterministic.
func (n *rangeNode[T]) getPriority() uint64 {
	const multiplier = 0x9e3779b97f4a7c15
	hash := n.sequence * multiplier
	return (hash ^ hash>>32) * multiplier
}

func (n *rangeNode[T]) updateMaxEnd() *rangeNode[T] {
	n.maxEnd = n.lock.End
	for _, child := range [...]*rangeNode[T]{n.left, n.right} {
		if child != nil && len(n.maxEnd) > 0 && api.IsBeforeEnd(n.maxEnd, child.maxEnd) {
			n.maxEnd = child.maxEnd
		}
	}
	return n
}

// splitTree returns the nodes before and after pivot, without pivot itself.
func splitTree[T any](root, pivot *rangeNode[T]) (lower, higher *rangeNode[T]) {
	switch {
	case root == nil:
		return nil, nil
	case root == pivot:
		return root.left, root.right
	case cmp.Or(bytes.Compare(root.lock.Key, pivot.lock.Key), cmp.Compare(root.sequence, pivot.sequence)) < 0:
		root.right, higher = splitTree(root.right, pivot)
		return root.updateMaxEnd(), higher
	}
	lower, root.left = splitTree(root.left, pivot)
	return lower, root.updateMaxEnd()
}

// joinTrees requires all nodes of lower to precede those of higher.
func joinTrees[T any](lower, higher *rangeNode[T]) *rangeNode[T] {
	switch {
	case lower == nil || higher == nil:
		return cmp.Or(lower, higher)
	case lower.getPriority() > higher.getPriority():
		lower.right = joinTrees(lower.right, higher)
		return lower.updateMaxEnd()
	}
	higher.left = joinTrees(lower, higher.left)
	return higher.updateMaxEnd()
}
