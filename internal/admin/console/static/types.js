// The JSON of console/state, as the Go types of the same names define it. The ID "0" means none.

/**
 * @typedef {{cluster_id: string, refresh_ms: number, error: string, view: View | null}} State
 *
 * @typedef {{age_ms: number, nodes: NodeView[], metadata: PartitionView, partition_count: number,
 *   unavailable_count: number, unwritable_count: number, match_count: number, page: number, page_size: number,
 *   partitions: PartitionView[], lookup: LookupView | null, samples: Sample[], changes: LeaderChange[],
 *   policy: string, policy_violations: {message: string}[] | null,
 *   requested_key: RequestedKeyView | null, backup: BackupView | null, feeds: FeedView[], catalog_error: string,
 *   busiest_partition: PartitionView | null, busiest_key: KeyView | null, selected_node: string, selection_error: string}} View
 *
 * @typedef {{id: string, address: string, zone?: string, state: string, reachable: boolean, leader_count: number,
 *   replica_count: number, recovering_count: number, open_transactions: number, disk_full?: boolean, stalled?: boolean,
 *   degraded?: boolean, build_version?: string, detail?: string, resident_bytes: number, drain_total: number}} NodeView
 *
 * @typedef {{id: string, start: string, state: string, leader: string, voters: string[], learners: string[],
 *   open_transactions: number, detail: string, commits_per_second: number | null, size_bytes: number | null}} PartitionView
 *
 * @typedef {{key: string, partition: string, wait_count: number, wait_ms: number, refusal_count: number}} KeyView
 *
 * @typedef {{key: string, partition: string, requests_per_second: number}} RequestedKeyView
 *
 * @typedef {{age_s: number | null, archive_lag_s: number | null, archiving: boolean, archive_error: string}} BackupView
 *
 * @typedef {{name: string, lag_ms: number | null}} FeedView
 *
 * @typedef {{partition: PartitionView | null, end: string, error: string}} LookupView
 *
 * @typedef {{time: number, nodes: number, members: number, commits: number, p50_ms: number, p99_ms: number, switches: number,
 *   failovers: number, handed_off: number, rebuilt: number, aborts: number}} Sample
 *
 * @typedef {{time: number, partition: string, term: number, from: string, to: string, kind: string}} LeaderChange
 */

export {};
