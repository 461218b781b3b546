#!/bin/bash
# Usage: pause-with-many-clients.sh BINARY FRACTION [PAYMENTS_FLAG...]
# Offers FRACTION of two one-core nodes' capacity from 10,000 clients in four drivers, and pauses one of the three
# for 2 s. The nodes use the first three CPUs of the affinity mask. See journal/many-clients.md.
set -u
binary=$1 fraction=$2 directory=$(mktemp -d) driver_count=4 client_count=${CLIENT_COUNT:-2500}
shift 2
flags=("$@")
read -ra cpus < <(python3 -c 'import os; print(*sorted(os.sched_getaffinity(0)))')
driver_cpus=$(IFS=,; echo "${cpus[*]:3}")
trap '"$binary" cluster stop --dir "$directory/cluster" >/dev/null; rm -rf "$directory"' EXIT

get_pid() { jq ".nodes[$1].pid" "$directory/cluster/cluster.json"; }

run_driver() {
	taskset -c "$driver_cpus" "$binary" bench payments --cluster "$directory/cluster" --data-set "$data_set" --output json "${flags[@]}" "$@" 2>>"$directory/progress"
}

# run_phase DATA_SET PAUSE_OFFSET PAUSE_SECONDS FLAG... pauses a node PAUSE_OFFSET seconds into the run, and prints the drivers' sums.
run_phase() {
	local data_set=$1 start_time index
	run_driver --phases load >/dev/null
	start_time=$(($(date +%s) + 8))
	for ((index = 0; index < driver_count; index++)); do
		run_driver --phases run --clients "$client_count" --shard-count $driver_count --shard-index $index \
			--start-time "$(date -u -d @$start_time +%FT%TZ)" "${@:4}" >"$directory/report-$index" &
	done
	sleep "$(python3 -c "import time; print($start_time + $2 - time.time())")"
	kill -STOP "$paused_pid" && sleep "$3" && kill -CONT "$paused_pid"
	wait
	jq -cs --argjson audit "$(run_driver --phases verify --shard-count $driver_count)" \
		'{rate: map(.payments_per_second) | add, failed: map(.failed) | add, p99_ms: map(.latency.p99_ms) | max, max_ms: map(.latency.max_ms) | max, verified: $audit.verified}' \
		"$directory"/report-* || tail -5 "$directory/progress"
}

"$binary" bench split-keys --partitions 16 >"$directory/keys"
GOMAXPROCS=1 "$binary" cluster start --dir "$directory/cluster" --split-keys-file "$directory/keys" --detach -- --cache-size 1GiB >/dev/null
for index in 0 1 2; do taskset -apc "${cpus[index]}" "$(get_pid $index)" >/dev/null; done
# The drain spares each client a timeout at the paused node.
"$binary" node drain 2 --cluster "$directory/cluster" >/dev/null
paused_pid=$(get_pid 1)
capacity=$(run_phase capacity -0.5 6 --concurrency $((512 / driver_count)) --duration 5s | jq .rate)
echo "capacity $capacity"
"$binary" node undrain 2 --cluster "$directory/cluster" >/dev/null
sleep 5
# Node 2 may not have got its leaders back yet.
paused_pid=$(get_pid 0)
run_phase pause 4 2 --rate "$(jq -n "$fraction * $capacity / $driver_count")" --duration 10s
