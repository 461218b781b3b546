#!/usr/bin/env bash
# Usage: run.sh [LOAD]
# The three nodes share one core, which then has 30,000 replicas.
source "$(dirname "$0")/../lib.sh"
load=${1:-unnamed} partition_count=10000
build_driver "$(dirname "$0")/driver"
seq -f 'p%05g' $((partition_count - 1)) >"$WORK_DIRECTORY/split-keys"
"$HANDOFFDB_BINARY" cluster start --dir "$WORK_DIRECTORY/cluster" --detach --split-keys-file "$WORK_DIRECTORY/split-keys" >/dev/null || exit 2
endpoints=$(jq -r '[.nodes[].address] | join(",")' "$WORK_DIRECTORY/cluster/cluster.json") || exit 2
# The founding could stall on fewer CPUs, so the nodes move there only now.
cpu=$(python3 -c "import os; print(min(os.sched_getaffinity(0)))")
jq '.nodes[].pid' "$WORK_DIRECTORY/cluster/cluster.json" | xargs -n 1 taskset --all-tasks --pid --cpu-list "$cpu" >/dev/null
"$WORK_DIRECTORY/driver" "$endpoints" "$load" "$partition_count"
