#!/usr/bin/env bash
source "$(dirname "$0")/../lib.sh"
build_driver "$(dirname "$0")/driver"
endpoints=(127.0.0.1:2740{1,2,3})
trap 'umount --lazy "$WORK_DIRECTORY"/disk?; remove_work_directory' EXIT
for id in 1 2 3; do
	disk=$WORK_DIRECTORY/disk$id
	mkdir "$disk" && mount -t tmpfs -o size=200M tmpfs "$disk" || exit 2
	"$HANDOFFDB_BINARY" server --cluster-id small --node-id $id --data-dir "$disk/node" --listen "${endpoints[id - 1]}" \
		--initial-nodes "1=${endpoints[0]},2=${endpoints[1]},3=${endpoints[2]}" 2>"$WORK_DIRECTORY/node$id.log" &
	disown
done
sleep 1
"$HANDOFFDB_BINARY" cluster init --endpoints "${endpoints[0]}" >/dev/null || exit 2
timeout 90 "$WORK_DIRECTORY/driver" "${endpoints[@]}"
exited_node_count=$(grep -l 'fatal error.*no space left on device' "$WORK_DIRECTORY"/node?.log | wc -l)
echo "$exited_node_count nodes have exited for lack of space, expected 0"
((exited_node_count == 0)) || exit 1
for _ in {1..20}; do
	full_disk_count=$(df -m --output=avail "$WORK_DIRECTORY"/disk? | awk 'NR > 1 && $1 < 16' | wc -l)
	((full_disk_count == 0)) && exit 0
	sleep 1
done
echo "BUG: a node has too little space to flush"
exit 1
