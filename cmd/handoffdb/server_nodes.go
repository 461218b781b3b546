package main

import (
	"cmp"
	"fmt"
	"net"
	"os"
	"slices"
	"strconv"
	"strings"

	"github.com/handoffdb/handoffdb/api"
)

// describeNodes returns this node and the founding nodes.
func (f *serverFlags) describeNodes() (self *api.NodeInfo, founders []*api.NodeInfo, err error) {
	entries := f.initialNodes
	if f.initialNodesPath != "" {
		content, err := os.ReadFile(f.initialNodesPath)
		if err != nil {
			return nil, nil, fmt.Errorf("--initial-nodes-file: %w", err)
		}
		if entries = strings.Fields(strings.TrimPrefix(string(content), "\uFEFF")); len(entries) == 0 {
			return nil, nil, fmt.Errorf("--initial-nodes-file: %s lists no nodes", f.initialNodesPath)
		}
	}
	if founders, err = parseNodes(entries); err != nil {
		return nil, nil, fmt.Errorf("--initial-nodes: %w", err)
	}
	if len(founders) == 0 {
		founders = []*api.NodeInfo{{Id: f.nodeID, Address: cmp.Or(f.advertiseAddress, f.config.ListenAddress), Zone: f.zone}}
	}
	index := slices.IndexFunc(founders, func(founder *api.NodeInfo) bool { return founder.Id == f.nodeID })
	if index < 0 {
		return nil, nil, fmt.Errorf("--initial-nodes omits this node's ID %d", f.nodeID)
	}
	self = &api.NodeInfo{Id: f.nodeID, Address: cmp.Or(f.advertiseAddress, founders[index].Address), Zone: cmp.Or(f.zone, founders[index].Zone)}
	if host, _, _ := net.SplitHostPort(self.Address); checkAddress(self.Address) != nil || net.ParseIP(host).IsUnspecified() {
		return nil, nil, fmt.Errorf("others cannot reach this node at %q: pass --advertise HOST:PORT", self.Address)
	}
	return self, founders, nil
}

// parseNodes parses entries of the form ID=HOST:PORT[@ZONE], and sorts them by ID.
func parseNodes(entries []string) ([]*api.NodeInfo, error) {
	var nodes []*api.NodeInfo
	for _, entry := range entries {
		idText, location, _ := strings.Cut(entry, "=")
		address, zone, _ := strings.Cut(location, "@")
		id, err := strconv.ParseUint(idText, 10, 32)
		if err != nil || id == 0 || checkAddress(address) != nil || strings.ContainsAny(location, ",= ") {
			return nil, fmt.Errorf("entry is %q, expected ID=HOST:PORT[@ZONE] with an ID of at least 1", entry)
		}
		if slices.ContainsFunc(nodes, func(other *api.NodeInfo) bool { return other.Id == id || other.Address == address }) {
			return nil, fmt.Errorf("entry %q repeats an ID or an address", entry)
		}
		nodes = append(nodes, &api.NodeInfo{Id: id, Address: address, Zone: zone})
	}
	slices.SortFunc(nodes, api.CompareNodes)
	return nodes, nil
}
