package console

import (
	"cmp"
	"fmt"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/admin"
	"github.com/handoffdb/handoffdb/internal/util/keytext"
)

// These limits keep a view at a size that does not grow with partitions or keys.
const (
	pageSize = 100
	// A key of more than maxKeyBytes is shown as its first keyHeadBytes, and the bytes
	// around the positions at which it differs from the keys of its neighbors.
	maxKeyBytes     = 48
	keyHeadBytes    = 12
	keyContextBytes = 8
)

// selection is the part of the partitions that a page asks for.
type selection struct {
	// nodeID selects the partitions with a replica on that node, unless it is 0.
	nodeID uint64
	// pageIndex is reduced to that of the last page.
	pageIndex uint64
	// keyText is a key in the syntax of keytext, or empty.
	keyText string
	// errors describes the invalid parameters, which are ignored.
	errors []string
}

func parseSelection(query url.Values) selection {
	var messages []string
	parseNumber := func(name string) uint64 {
		number, err := strconv.ParseUint(cmp.Or(query.Get(name), "0"), 10, 64)
		if err != nil {
			messages = append(messages, fmt.Sprintf("%s is %.80q, expected an unsigned 64-bit integer", name, query.Get(name)))
			return 0
		}
		return number
	}
	nodeID, pageIndex := parseNumber("node"), parseNumber("page")
	return selection{nodeID: nodeID, pageIndex: pageIndex, keyText: query.Get("key"), errors: messages}
}

// view holds IDs as strings, since they can exceed the integers of JavaScript.
type view struct {
	// AgeMilliseconds is the time since the start of the poll.
	AgeMilliseconds  int64             `json:"age_ms"`
	Nodes            []nodeView        `json:"nodes"`
	Metadata         partitionView     `json:"metadata"`
	PartitionCount   int               `json:"partition_count"`
	UnavailableCount int               `json:"unavailable_count"`
	UnwritableCount  int               `json:"unwritable_count"`
	MatchCount       int               `json:"match_count"`
	PageIndex        int               `json:"page"`
	PageSize         int               `json:"page_size"`
	Partitions       []partitionView   `json:"partitions"`
	Lookup           *lookupView       `json:"lookup"`
	Samples          []sample          `json:"samples"`
	Changes          []leaderChange    `json:"changes"`
	BusiestPartition *partitionView    `json:"busiest_partition"`
	BusiestKey       *keyView          `json:"busiest_key"`
	RequestedKey     *requestedKeyView `json:"requested_key"`
	// Backup is nil, and Feeds is empty, until the metadata partition has answered. While CatalogError says why it does not,
	// Backup has at most the age of the last known one.
	Backup       *backupView              `json:"backup"`
	Feeds        []feedView               `json:"feeds"`
	CatalogError string                   `json:"catalog_error"`
	Policy       string                   `json:"policy"`
	Violations   []admin.ViolationSummary `json:"policy_violations"`
	// SelectedNodeID is the node whose partitions are listed, or 0. It need not be a member.
	SelectedNodeID uint64 `json:"selected_node,string"`
	// SelectionError describes the parameters that were ignored.
	SelectionError string `json:"selection_error"`
}

type nodeView struct {
	admin.NodeSummary
	ID            uint64 `json:"id,string"`
	IsReachable   bool   `json:"reachable"`
	ResidentBytes uint64 `json:"resident_bytes"`
	DrainTotal    int    `json:"drain_total"`
}

type partitionView struct {
	ID uint64 `json:"id,string"`
	// Start is quoted, and abbreviated if it is long.
	Start            string               `json:"start"`
	State            admin.PartitionState `json:"state"`
	LeaderID         uint64               `json:"leader,string"`
	Voters           []string             `json:"voters"`
	Learners         []string             `json:"learners"`
	OpenTransactions uint64               `json:"open_transactions"`
	Detail           string               `json:"detail"`
	// CommitsPerSecond and SizeBytes are nil unless the leader has reported them.
	CommitsPerSecond *float64 `json:"commits_per_second"`
	SizeBytes        *uint64  `json:"size_bytes"`
}

// lookupView holds the partition of a key with its whole range, or an error.
type lookupView struct {
	Partition *partitionView `json:"partition"`
	// End is empty for the last partition.
	End   string `json:"end"`
	Error string `json:"error"`
}

// getView lists the selected partitions that do not serve before the others. It returns
// nil for an empty model.
func (m *model) getView(selection selection) *view {
	if m.overview == nil {
		return nil
	}
	partitions := m.overview.Partitions
	result := &view{
		Policy: m.overview.Policy.Describe(), Violations: m.overview.Violations,
		AgeMilliseconds: time.Since(m.time).Milliseconds(), Metadata: m.newPartitionView(m.overview.Metadata, ""), PartitionCount: len(partitions),
		PageSize: pageSize, Partitions: []partitionView{}, Samples: m.timeline.listSamples(), Changes: append([]leaderChange{}, m.changes...),
		BusiestPartition: m.findBusiestPartition(), BusiestKey: m.findBusiestKey(), RequestedKey: m.findRequestedKey(),
		Backup: m.catalog.getBackupView(), Feeds: m.catalog.listFeedViews(m.overview.Diagnostics.GetFeedLags()),
		SelectedNodeID: selection.nodeID, SelectionError: strings.Join(selection.errors, "; "),
	}
	if m.catalog.err != nil {
		result.CatalogError = m.catalog.err.Error()
	}
	for _, node := range m.overview.Nodes {
		result.Nodes = append(result.Nodes, nodeView{node, node.ID, node.Status != nil, node.Status.GetResidentBytes(), m.drainTotals[node.ID]})
	}
	counts, indexes := map[admin.PartitionState]int{}, map[admin.PartitionState][]int{}
	for index, partition := range partitions {
		if counts[partition.State]++; selection.nodeID == 0 || partition.Route.Partition.HasReplica(selection.nodeID) {
			indexes[partition.State] = append(indexes[partition.State], index)
		}
	}
	matches := slices.Concat(indexes[admin.PartitionUnavailable], indexes[admin.PartitionUnwritable], indexes[admin.PartitionServing])
	result.UnavailableCount, result.UnwritableCount, result.MatchCount = counts[admin.PartitionUnavailable], counts[admin.PartitionUnwritable], len(matches)
	result.PageIndex = int(min(selection.pageIndex, uint64(max(len(matches)-1, 0)/pageSize)))
	for _, index := range matches[result.PageIndex*pageSize : min(len(matches), (result.PageIndex+1)*pageSize)] {
		result.Partitions = append(result.Partitions, m.getPartitionRow(index))
	}
	if selection.keyText != "" {
		result.Lookup = m.lookUpKey(selection.keyText)
	}
	return result
}

func (m *model) lookUpKey(text string) *lookupView {
	key, err := keytext.Parse(text)
	if err = cmp.Or(err, api.ValidateRange(key, nil)); err != nil {
		return &lookupView{Error: err.Error()}
	}
	partition := m.overview.Partitions[m.overview.FindPartition(key)]
	descriptor := partition.Route.Partition
	result := &lookupView{Partition: new(m.newPartitionView(partition, strconv.Quote(string(descriptor.Start))))}
	if len(descriptor.End) > 0 {
		result.End = strconv.Quote(string(descriptor.End))
	}
	return result
}

// getPartitionRow returns the overview's partition at index, with an abbreviated first key.
func (m *model) getPartitionRow(index int) partitionView {
	partitions := m.overview.Partitions
	descriptor := partitions[index].Route.Partition
	return m.newPartitionView(partitions[index], abbreviateKey(descriptor.Start, partitions[max(index-1, 0)].Route.Partition.Start, descriptor.End))
}

func (m *model) newPartitionView(partition admin.PartitionSummary, start string) partitionView {
	descriptor := partition.Route.Partition
	result := partitionView{
		ID: descriptor.Id, Start: start, State: partition.State, LeaderID: partition.Route.LeaderId, Detail: partition.Detail,
		Voters: formatIDs(descriptor.Voters), Learners: formatIDs(descriptor.Learners), OpenTransactions: partition.Leader.GetOpenTransactions(),
		SizeBytes: m.sizes.getSize(descriptor),
	}
	if partition.Leader != nil {
		result.CommitsPerSecond = partition.Leader.CommitsPerSecond
	}
	return result
}

func formatIDs(ids []uint64) []string {
	texts := []string{}
	for _, id := range slices.Sorted(slices.Values(ids)) {
		texts = append(texts, strconv.FormatUint(id, 10))
	}
	return texts
}

// abbreviateKey quotes key, with escapes for the bytes that are not printable. Of a long
// key it keeps the parts that tell it from neighbors. An omission is written outside the
// quotes with its byte count, so no key can imitate it.
func abbreviateKey(key []byte, neighbors ...[]byte) (text string) {
	if len(key) <= maxKeyBytes {
		return strconv.Quote(string(key))
	}
	var positions []int
	for _, neighbor := range neighbors {
		position := 0
		for position < min(len(key), len(neighbor)) && key[position] == neighbor[position] {
			position++
		}
		positions = append(positions, position)
	}
	isKept := func(index int) bool {
		return index < keyHeadBytes || slices.ContainsFunc(positions, func(position int) bool { return max(index-position, position-index) <= keyContextBytes })
	}
	for start, end := 0, 0; start < len(key); start = end {
		for end < len(key) && isKept(end) == isKept(start) {
			_, byteCount := utf8.DecodeRune(key[end:])
			end += byteCount
		}
		if isKept(start) {
			text += strconv.Quote(string(key[start:end]))
		} else {
			text += fmt.Sprintf("…%d…", end-start)
		}
	}
	return text
}
