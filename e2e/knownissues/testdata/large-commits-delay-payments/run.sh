#!/usr/bin/env bash
source "$(dirname "$0")/../lib.sh"
build_driver "$(dirname "$0")/driver"
"$HANDOFFDB_BINARY" cluster start --dir "$WORK_DIRECTORY/cluster" --detach --split-keys "$(seq -s, -f 'p%04g' 1023)" >/dev/null || exit 2
endpoints=$(jq -r '[.nodes[].address] | join(",")' "$WORK_DIRECTORY/cluster/cluster.json") || exit 2
"$WORK_DIRECTORY/driver" "$endpoints"
