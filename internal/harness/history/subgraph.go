package history

// subgraph is an adjacency index over some of a graph's edges.
type subgraph struct {
	// The edges into node are edges[index] for each index in
	// incoming[offsets[node]:offsets[node+1]].
	edges    []edge
	incoming []int32
	offsets  []int32
	// positions holds each node's position in a topological order, from 1.
	positions []int32
	// visits holds the number of the last search that reached each node.
	visits      []int32
	searchCount int32
}

func newSubgraph(g *graph, isIncluded func(edge) bool) *subgraph {
	s := &subgraph{
		edges: g.edges, offsets: make([]int32, g.nodeCount+1),
		positions: make([]int32, g.nodeCount), visits: make([]int32, g.nodeCount),
	}
	for _, e := range g.edges {
		if isIncluded(e) {
			s.offsets[e.target]++
		}
	}
	for node := range g.nodeCount {
		s.offsets[node+1] += s.offsets[node]
	}
	s.incoming = make([]int32, s.offsets[g.nodeCount])
	for index, e := range g.edges {
		if isIncluded(e) {
			s.offsets[e.target]--
			s.incoming[s.offsets[e.target]] = int32(index)
		}
	}
	return s
}

func (s *subgraph) listIncoming(node int32) []int32 {
	return s.incoming[s.offsets[node]:s.offsets[node+1]]
}

// sortTopologically fills positions, or returns a cycle. Transactions are
// numbered by start time and each is placed directly after its predecessors, so
// the order stays close to real time and hasPath searches few nodes.
func (s *subgraph) sortTopologically() []edge {
	const onStack = -1
	type frame struct{ node, nextEdge int32 }
	var stack []frame
	placedCount := int32(0)
	for root := range s.positions {
		if s.positions[root] == 0 {
			stack = append(stack, frame{node: int32(root)})
		}
		for len(stack) > 0 {
			top := &stack[len(stack)-1]
			incoming := s.listIncoming(top.node)
			if int(top.nextEdge) == len(incoming) {
				placedCount++
				s.positions[top.node] = placedCount
				stack = stack[:len(stack)-1]
				continue
			}
			s.positions[top.node] = onStack
			source := s.edges[incoming[top.nextEdge]].source
			top.nextEdge++
			switch s.positions[source] {
			case onStack:
				return s.findShortestCycle(source)
			case 0:
				stack = append(stack, frame{node: source})
			}
		}
	}
	return nil
}

// findShortestCycle searches breadth first from origin, which is on a cycle.
func (s *subgraph) findShortestCycle(origin int32) []edge {
	successors := map[int32]edge{}
	for queue := []int32{origin}; ; queue = queue[1:] {
		for _, index := range s.listIncoming(queue[0]) {
			e := s.edges[index]
			if e.source == origin {
				cycle := []edge{e}
				for e.target != origin {
					e = successors[e.target]
					cycle = append(cycle, e)
				}
				return cycle
			}
			if _, isVisited := successors[e.source]; !isVisited {
				successors[e.source] = e
				queue = append(queue, e.source)
			}
		}
	}
}

// hasPath reports whether source precedes target in every topological order.
func (s *subgraph) hasPath(source, target *Transaction) bool {
	s.searchCount++
	for queue := []int32{int32(target.Index)}; len(queue) > 0; queue = queue[1:] {
		for _, index := range s.listIncoming(queue[0]) {
			node := s.edges[index].source
			if int(node) == source.Index {
				return true
			}
			if s.visits[node] != s.searchCount && s.positions[node] > s.positions[source.Index] {
				s.visits[node] = s.searchCount
				queue = append(queue, node)
			}
		}
	}
	return false
}
