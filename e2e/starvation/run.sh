#!/bin/bash
# Runs a benchmark on three one-core nodes while node 1 is short of CPU, and prints one JSON object.
#
# Usage: e2e/starvation/run.sh storm|payments none|loops|quota [BENCHMARK_FLAG...]
#
#   storm     starves the node from the start of its drain, with 60,000 active transactions
#   payments  starves it without a drain, at half of the cluster's capacity
#   loops     runs seven busy loops on the node's CPU
#   quota     limits the node to 25% of its CPU, which needs root
#
# STARVED_NODE_IDS="1 2 3" starves all nodes alike. HANDOFFDB_BINARY replaces a build of the working
# directory. The nodes take the first three CPUs of the affinity mask, and the driver the others.
set -euo pipefail
scenario=${1:?expected storm or payments} fault=${2:?expected none, loops or quota}
read -ra cpus < <(python3 -c 'import os; print(*sorted(os.sched_getaffinity(0)))')
((${#cpus[@]} >= 4)) || { echo "affinity mask has ${#cpus[@]} CPUs, expected at least 4" >&2; exit 2; }
work_directory=$(mktemp -d)
cluster_directory=$work_directory/cluster
binary=${HANDOFFDB_BINARY:-$work_directory/handoffdb}
child_pids=() cgroup_directories=()

remove_resources() {
	set +e
	kill "${child_pids[@]}" 2>/dev/null
	"$binary" cluster stop --dir "$cluster_directory" >/dev/null
	((${#cgroup_directories[@]} == 0)) || rmdir "${cgroup_directories[@]}"
	rm -rf "$work_directory"
}
trap remove_resources EXIT

get_node_pid() { jq ".nodes[] | select(.id == $1) | .pid" "$cluster_directory/cluster.json"; }

# start_cluster PARTITION_COUNT makes node 1 lead the last partition, so that "bench storm" drains it.
start_cluster() {
	local keys_file=$work_directory/split-keys.txt node_id partition_id
	"$binary" bench split-keys --partitions "$1" >"$keys_file"
	GOMAXPROCS=1 "$binary" cluster start --dir "$cluster_directory" --split-keys-file "$keys_file" --detach -- --cache-size 1GiB >/dev/null
	for node_id in 1 2 3; do
		taskset -apc "${cpus[node_id - 1]}" "$(get_node_pid $node_id)" >/dev/null
	done
	partition_id=$("$binary" partition locate "$(tail -1 "$keys_file")" --cluster "$cluster_directory" | jq .id)
	"$binary" partition transfer-leader "$partition_id" --to 1 --cluster "$cluster_directory" >/dev/null
}

# start_benchmark PROGRESS_TEXT ARGUMENT... returns once the benchmark has logged PROGRESS_TEXT.
start_benchmark() {
	taskset -c "$(IFS=,; echo "${cpus[*]:3}")" "$binary" bench "${@:2}" --cluster "$cluster_directory" --output json \
		>"$work_directory/report.json" 2>"$work_directory/progress.log" &
	benchmark_pid=$!
	child_pids+=("$benchmark_pid")
	while kill -0 "$benchmark_pid" && ! grep -qs "$1" "$work_directory/progress.log"; do sleep 0.02; done
}

start_busy_loops() {
	for _ in {1..7}; do
		taskset -c "${cpus[$1 - 1]}" bash -c 'while :; do :; done' &
		child_pids+=($!)
	done
}

# set_quota NODE_ID allows 25 ms of each default period of 100 ms.
set_quota() {
	local parent=/sys/fs/cgroup quota_file=cpu.max directory
	[ -f $parent/cgroup.controllers ] || parent=$parent/cpu quota_file=cpu.cfs_quota_us
	directory=$(mktemp -d "$parent/handoffdb-XXXXXX")
	cgroup_directories+=("$directory")
	echo 25000 >"$directory/$quota_file"
	get_node_pid "$1" >"$directory/cgroup.procs"
}

starve_nodes() {
	for node_id in ${STARVED_NODE_IDS:-1}; do
		case $fault in
		loops) start_busy_loops "$node_id" ;;
		quota) set_quota "$node_id" ;;
		none) ;;
		*) echo "fault is $fault, expected none, loops or quota" >&2; exit 2 ;;
		esac
	done
}

# measure_shedding prints the milliseconds until node 1 leads no partition, or null if the benchmark ends first.
measure_shedding() {
	local start_time=${EPOCHREALTIME/./} leader_count
	while kill -0 "$benchmark_pid" 2>/dev/null; do
		leader_count=$("$binary" node list --cluster "$cluster_directory" --output json | jq '.. | objects | select(.id == 1) | .leader_count // empty')
		if [ "$leader_count" = 0 ]; then
			echo $(((${EPOCHREALTIME/./} - start_time) / 1000))
			return
		fi
		sleep 0.1
	done
	echo null
}

[ -n "${HANDOFFDB_BINARY:-}" ] || go build -o "$binary" ./cmd/handoffdb
case $scenario in
storm)
	start_cluster 60
	start_benchmark "draining node" storm --statement-interval 1.25s --idle-time 2s --capacity-duration 100ms --max-statement-load 50 "${@:3}"
	starve_nodes
	fields='survived, drain_ms, switch_pause_max_ms, commit_max_ms, aborts'
	;;
payments)
	start_cluster 16
	start_benchmark "running payments" payments --load-fraction 0.5 --capacity-duration 3s --duration 12s --hot-payee-rate 5 "${@:3}"
	starve_nodes
	fields="shed_ms: $(measure_shedding), capacity_per_second, committed, failed, latency"
	;;
*) echo "scenario is $scenario, expected storm or payments" >&2; exit 2 ;;
esac
wait "$benchmark_pid" || { tail -5 "$work_directory/progress.log" >&2; exit 1; }
jq -c --arg lines "$(grep -rhI --include='*.log' 'node is degraded' "$cluster_directory")" \
	"{verified, steal_percent, $fields, degradations: (\$lines | split(\"\\n\"))}" "$work_directory/report.json"
