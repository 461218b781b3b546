package history

import (
	"cmp"
	"fmt"
	"slices"
	"sort"
	"strings"
)

type edgeKind uint8

const (
	edgeWriteWrite edgeKind = iota
	edgeWriteRead
	edgeReadWrite
	edgeRealTime
)

// edge requires that source precedes target in the serial order.
type edge struct {
	source, target int32
	kind           edgeKind
	history        *keyHistory
}

// exclusion requires that reader precedes first or follows last, because it read
// none of the versions from that of first up to the one that last overwrote.
type exclusion struct {
	reader, first, last *Transaction
	history             *keyHistory
}

// graph has a node per transaction, followed by a chain of nodes that stand for
// points in time, so that real-time order takes a linear number of edges.
type graph struct {
	transactions []*Transaction
	nodeCount    int
	edges        []edge
	exclusions   []exclusion
}

func newGraph(transactions []*Transaction) *graph {
	return &graph{transactions: transactions, nodeCount: len(transactions)}
}

// addEdge ignores a nil transaction, which stands for the initial or final state.
func (g *graph) addEdge(source, target *Transaction, kind edgeKind, history *keyHistory) {
	if source != nil && target != nil && source != target {
		g.edges = append(g.edges, edge{int32(source.Index), int32(target.Index), kind, history})
	}
}

func (g *graph) addExclusion(reader, first, last *Transaction, history *keyHistory) {
	g.exclusions = append(g.exclusions, exclusion{reader, first, last, history})
}

func (g *graph) isSnapshot(node int32) bool {
	return int(node) < len(g.transactions) && g.transactions[node].Kind == KindSnapshot
}

// addRealTimeEdges orders each commit before everything that began after its
// acknowledgement.
func (g *graph) addRealTimeEdges(resolutions []resolution) {
	var commits []int32
	for index, result := range resolutions {
		if result.outcome == OutcomeCommitted && !g.isSnapshot(int32(index)) {
			commits = append(commits, int32(index))
		}
	}
	slices.SortFunc(commits, func(a, b int32) int {
		return cmp.Compare(resolutions[a].acknowledged, resolutions[b].acknowledged)
	})
	firstTimeNode := int32(g.nodeCount)
	g.nodeCount += len(commits)
	for rank, commit := range commits {
		timeNode := firstTimeNode + int32(rank)
		g.edges = append(g.edges, edge{source: commit, target: timeNode, kind: edgeRealTime})
		if rank > 0 {
			g.edges = append(g.edges, edge{source: timeNode - 1, target: timeNode, kind: edgeRealTime})
		}
	}
	for index, transaction := range g.transactions {
		rank := sort.Search(len(commits), func(rank int) bool { return resolutions[commits[rank]].acknowledged > transaction.Start })
		if rank > 0 && resolutions[index].outcome == OutcomeCommitted {
			g.edges = append(g.edges, edge{source: firstTimeNode + int32(rank) - 1, target: int32(index), kind: edgeRealTime})
		}
	}
}

// findViolation describes a cycle, or returns "" if there is none.
//
// Two subgraphs must be acyclic. The strict one has the real-time edges, but not
// the dependencies of snapshots on the writes that they read: it proves strict
// serializability, and that a snapshot misses nothing that took effect before it
// began. The serial one has all dependencies and no real-time edges. With
// hasStrictSnapshots, the strict one has all edges.
func (g *graph) findViolation(hasStrictSnapshots bool) string {
	for {
		strict := newSubgraph(g, func(e edge) bool { return hasStrictSnapshots || e.kind == edgeRealTime || !g.isSnapshot(e.target) })
		serial := newSubgraph(g, func(e edge) bool { return e.kind != edgeRealTime })
		for _, subgraph := range []*subgraph{strict, serial} {
			if cycle := subgraph.sortTopologically(); cycle != nil {
				return g.describeCycle(cycle)
			}
		}
		if !g.resolveExclusions(strict, serial) {
			return ""
		}
	}
}

// resolveExclusions turns each exclusion with only one possible side into an
// edge, and reports whether there was any.
func (g *graph) resolveExclusions(strict, serial *subgraph) bool {
	edgeCount := len(g.edges)
	g.exclusions = slices.DeleteFunc(g.exclusions, func(e exclusion) bool {
		subgraph := strict
		if e.reader.Kind == KindSnapshot {
			subgraph = serial
		}
		switch {
		case subgraph.hasPath(e.first, e.reader):
			g.addEdge(e.last, e.reader, edgeWriteRead, e.history)
		case subgraph.hasPath(e.reader, e.last):
			g.addEdge(e.reader, e.first, edgeReadWrite, e.history)
		default:
			return false
		}
		return true
	})
	return len(g.edges) > edgeCount
}

func (g *graph) describeCycle(cycle []edge) string {
	formats := [...]string{
		edgeWriteWrite: "%s wrote %q before %s overwrote it",
		edgeWriteRead:  "%s wrote %q before %s read it",
		edgeReadWrite:  "%s read %q before %s wrote it",
	}
	var steps []string
	for index, step := range cycle {
		if int(step.source) >= len(g.transactions) {
			continue
		}
		target := step.target
		for next := index + 1; int(target) >= len(g.transactions); next++ {
			target = cycle[next%len(cycle)].target
		}
		if source := g.transactions[step.source]; step.kind == edgeRealTime {
			steps = append(steps, fmt.Sprintf("%s was acknowledged before %s began", source, g.transactions[target]))
		} else {
			steps = append(steps, fmt.Sprintf(formats[step.kind], source, step.history.key, g.transactions[target]))
		}
	}
	return strings.Join(steps, "; ")
}
