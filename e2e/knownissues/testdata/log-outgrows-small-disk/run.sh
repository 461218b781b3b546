#!/usr/bin/env bash
source "$(dirname "$0")/../lib.sh"
build_driver "$(dirname "$0")/driver"
disk=$WORK_DIRECTORY/disk endpoint=127.0.0.1:27401
mkdir "$disk" && mount -t tmpfs -o size=200M tmpfs "$disk" || exit 2
trap 'umount --lazy "$disk"; remove_work_directory' EXIT
"$HANDOFFDB_BINARY" server --cluster-id small --node-id 1 --data-dir "$disk/node" --listen $endpoint --initial-nodes 1=$endpoint 2>"$WORK_DIRECTORY/node.log" &
disown
sleep 1
"$HANDOFFDB_BINARY" cluster init --endpoints $endpoint >/dev/null || exit 2
"$WORK_DIRECTORY/driver" $endpoint && exit 0
grep -q 'fatal error.*no space left on device' "$WORK_DIRECTORY/node.log" || exit 2
echo "BUG: the node has exited for lack of space during deletes"
exit 1
