#!/usr/bin/env bash
# Usage: run.sh [LOAD PARTITION_COUNT MAX_LATENCY PAYER_COUNT]
source "$(dirname "$0")/../lib.sh"
load=${1:-wide-commits} partition_count=${2:-1024} max_latency=${3:-500ms} payer_count=${4:-1}
build_driver "$(dirname "$0")/driver"
seq -f 'p%05g' $((partition_count - 1)) >"$WORK_DIRECTORY/split-keys"
"$HANDOFFDB_BINARY" cluster start --dir "$WORK_DIRECTORY/cluster" --detach --split-keys-file "$WORK_DIRECTORY/split-keys" >/dev/null || exit 2
endpoints=$(jq -r '[.nodes[].address] | join(",")' "$WORK_DIRECTORY/cluster/cluster.json") || exit 2
"$WORK_DIRECTORY/driver" "$endpoints" "$load" "$partition_count" "$max_latency" "$payer_count"
