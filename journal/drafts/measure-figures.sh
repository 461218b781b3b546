#!/bin/bash
# Each subshell selects its own cpus and binary.
# shellcheck disable=SC2030,SC2031
# Runs one group of the benchmarks of docs/performance.md on a 32-core machine, and prints a line for each.
#
# Usage: measure-figures.sh GROUP, with the binaries in $CURRENT_BINARY and $RELEASE_BINARY.
#
# A line has the name, wall seconds, V if verified, steal percent, failed payments, switch aborts,
# the slowest commit in ms, and the values of the benchmark's own jq filter.
repository=$(cd "$(dirname "$0")/../.." && pwd)
binary=$CURRENT_BINARY
cpus=${CPUS:-0-31}

# print_result NAME FILTER TIMEOUT COMMAND...
print_result() {
	local start=$SECONDS report log
	report=$(mktemp) log=$(mktemp)
	taskset -c "$cpus" timeout -s INT -k 10 "$3" "${@:4}" >"$report" 2>"$log"
	if [ -s "$report" ]; then
		echo "$1 $((SECONDS - start))s $(jq -c "[(if .verified then \"V\" else .verification_error end), .steal_percent, .failed, .switch_aborts, .commit_max_ms, $2]
			| walk(if type == \"number\" then (if . >= 20 then round else . * 100 | round / 100 end) else . end)" "$report" 2>&1 |
			tr -d '"' | sed 's/null/-/g' | cut -c1-330)"
	else
		echo "$1 $((SECONDS - start))s ERROR $(tail -1 "$log" | tail -c 150)"
	fi
}

# run_benchmark NAME FILTER TIMEOUT ARGUMENT...
run_benchmark() { print_result "$1" "$2" "$3" "$binary" bench "${@:4}" --output json; }

load=(--server-cores 2 --load-fraction 0.6 --hot-payee-rate 20 --capacity-duration 4s --control-duration 4s)
storm='.survived, .drain_ms, .switch_pause_max_ms, .statements.offered_per_second'
failover='.background_per_second, .control.latency.p99_ms, (.rounds[] | [.fault, .survived, .failover_ms, .during.latency.max_ms, .return.latency.max_ms])'

measure_switches() {
	(
		cpus=0-15
		run_benchmark idle "$storm" 90 storm --server-cores 2 --idle-time 3s
		run_benchmark active "$storm" 90 storm --server-cores 2 --statement-interval 1.25s --idle-time 1s
	) &
	(
		cpus=16-31
		run_benchmark pause '.switch_count, .switch_pause_p99_ms, .switch_pause_max_ms, .switch_latency.p99_ms, .latency.p50_ms, .latency.p99_ms' 40 payments --rate 3000 --switch-interval 100ms --duration 10s
		run_benchmark double '.survived, .open_transactions' 60 double-switch
		run_benchmark credit '.credits_per_second' 40 hot-account --duration 5s
		run_benchmark debit '.debits_per_second, .rundown.wrong_refusals' 50 hot-account --debit --round-trip 2ms --duration 5s
	) &
	wait
	run_benchmark large '.large_txn_committed, .write_mb_per_second, .switch_pause_max_ms, .extra_memory_mb' 90 large-txn --cleanup-duration 2s
}

measure_failures() {
	(
		cpus=0-15
		run_benchmark failover "$failover" 130 failover --faults kill,pause,cut --fault-duration 6s --repeats 1 --settle-duration 2s "${load[@]}"
		run_benchmark failover3000 "$failover" 130 failover --faults kill,pause,cut --fault-duration 6s --repeats 1 --settle-duration 2s --clients 3000 "${load[@]}"
	) &
	(
		cpus=16-31
		run_benchmark rolling '.background_per_second, .snapshot_count, .catch_up_max_ms, .control.latency.p99_ms, .upgrade_latency.p99_ms, .upgrade_latency.max_ms' 180 \
			rolling-upgrade --accounts 4000000 --partitions 150 --absence 15s --settle-duration 1s "${load[@]}"
	) &
	wait
}

throughput='.payments_per_second, .payments_per_core_second, .latency.p50_ms, .latency.p99_ms, .memory_mb, .disk_bytes_per_payment, .client_cpu_ms_per_payment * 1000'
full_size=(--accounts 40000000 --partitions 150 --hot-payee-rate 20)

# run_on_cluster NAME NODE_COUNT PARTITION_COUNT ARGUMENT... runs the current driver against one-core nodes of $binary.
run_on_cluster() {
	local directory
	directory=$(mktemp -d)
	"$CURRENT_BINARY" bench split-keys --partitions "$3" >"$directory/keys"
	GOMAXPROCS=1 taskset -c "$cpus" "$binary" cluster start --dir "$directory/cluster" --nodes "$2" --split-keys-file "$directory/keys" --detach >/dev/null
	print_result "$1" "$throughput, .shed, .unknown, .first_error" 100 "$CURRENT_BINARY" bench payments --cluster "$directory/cluster" --output json "${@:4}"
	"$binary" cluster stop --dir "$directory/cluster" >/dev/null
	rm -rf "$directory"
}

measure_load() {
	for binary in "$RELEASE_BINARY" "$CURRENT_BINARY"; do
		run_benchmark load "$throughput" 420 payments "${full_size[@]}" --cache-dir "$binary.cache" --duration 1s --rate 100 --phases load,run &
	done
	wait
}

measure_comparison() {
	(
		cpus=0-11
		for binary in "$RELEASE_BINARY" "$CURRENT_BINARY"; do
			run_benchmark full "$throughput" 170 payments "${full_size[@]}" --server-cores 2 --cache-dir "$binary.cache" --duration 60s
		done
	) &
	(
		cpus=12-31
		for binary in "$RELEASE_BINARY" "$CURRENT_BINARY"; do
			run_on_cluster fleet 12 600 --accounts 4000000 --clients 1000 --concurrency 2048 --cross-partition 0.8 --hot-payee-rate 20 --duration 30s
		done
		for flag in --feed=false --feed; do
			binary=$CURRENT_BINARY run_benchmark "$flag" "$throughput, .feed_lag_ms.p99_ms, .feed_lag_ms.max_ms" 60 \
				payments --accounts 1000000 --partitions 150 --server-cores 2 --hot-payee-rate 20 --duration 12s $flag
		done
	) &
	wait
}

measure_peers() {
	run_benchmark peak "$throughput" 170 payments "${full_size[@]}" --cache-dir "$binary.cache" --concurrency 4096 --clients 8 --duration 60s
	for binary in "$RELEASE_BINARY" "$CURRENT_BINARY"; do
		run_benchmark low '.cpu_ms_per_payment * 1000, .latency.p50_ms, .latency.p99_ms, .client_cpu_ms_per_payment * 1000' 40 payments --rate 750 --partitions 150 --duration 10s
	done
	local start_times
	start_times=$(head -1 /proc/stat)
	taskset -c 8-15 timeout -s INT -k 10 200 peers --server-cpus 0-7 --systems handoffdb,postgresql,etcd,mongodb \
		--duration 4s --switches 3 --kills 1 2>/tmp/peers.log | tr -s ' -'
	echo "$start_times $(head -1 /proc/stat)" | awk '{ print "steal", 100 * ($20 - $9) / ($13 + $15 + $18 + $19 + $20 - $2 - $4 - $7 - $8 - $9) }'
	tail -1 /tmp/peers.log | tail -c 150
}

measure_regions() {
	local event client_count=$((($(ulimit -Hn) - 2400) / 80))
	for event in ${EVENTS:-evacuate blackhole}; do
		run_benchmark "$event" '.survived, .drain_ms, .preference_restored_ms, .leaders_by_region, .phases[0].latency.p50_ms, .phases[0].latency.p99_ms, (.phases[] | [.name, .latency.max_ms]), .first_error' 170 \
			regions --event "$event" --clients $client_count --control-duration 10s --fault-duration 8s --settle-duration 2s
	done
}

measure_reader() {
	run_benchmark reader "$throughput, .feed_lag_ms.p99_ms, .feed_lag_ms.max_ms" 40 payments --feed --hot-payee-rate 20 --concurrency 2048 --clients 4 --duration 10s
}

measure_pressure() {
	export HANDOFFDB_BINARY=$binary
	(
		cpus=0-7
		for fault in loops quota; do
			print_result "storm-$fault" '.survived, .drain_ms' 75 "$repository/e2e/starvation/run.sh" storm $fault
		done
		print_result starved-one '.shed_ms, .latency.max_ms' 35 "$repository/e2e/starvation/run.sh" payments loops --duration 6s
	) &
	(
		cpus=8-19
		for arguments in "10 1" "2 3000" "4 3000" "10 3000"; do
			read -r factor client_count <<<"$arguments"
			run_benchmark "overload-$factor-$client_count" '.capacity.payments_per_second, .overload.submitted_per_second, .goodput_ratio, .min_goodput_ratio, .recovery_ms, .unknown_outcomes' 35 \
				overload --factor "$factor" --clients "$client_count" --duration 4s --accounts 50000 --hot-payee-rate 5 --flood-concurrency 0
		done
		run_benchmark pause80 "$failover, .rounds[0].return.p99_ratio" 50 failover --faults pause --fault-duration 2s --repeats 1 --settle-duration 3s --clients 3000 "${load[@]}" --load-fraction 0.8
		run_benchmark batch '.control.latency.p99_ms, (.phases[] | [.name[:4], .p99_ratio, .work_per_second])' 55 batch --server-cores 2 --duration 4s --rows 100000
	) &
	(
		cpus=20-31
		run_benchmark range '.capacity_per_second, .recovery_seconds, (.leaders | length), (.goodput_shares | min)' 55 hot-range --server-cores 2 --duration 25s
		run_benchmark wipe '.background_per_second, .rounds[0].replica_mb, .rounds[0].rebuild_mb_per_second, .rounds[0].return.p99_ratio' 60 \
			rolling-upgrade --wipe --absence 0s --rounds 1 --accounts 4000000 --settle-duration 1s "${load[@]}"
		run_on_cluster fleet 12 600 --accounts 4000000 --clients 1000 --concurrency 2048 --cross-partition 0.8 --hot-payee-rate 20 --duration 20s
	) &
	wait
}

measure_remainder() {
	export HANDOFFDB_BINARY=$binary
	local fields='.shed_ms, .capacity_per_second, .latency.p99_ms, .latency.max_ms, (.degradations | length), .degradations[0][-120:]'
	(
		cpus=0-7
		for fault in loops quota; do
			print_result "starved-$fault" "$fields" 35 "$repository/e2e/starvation/run.sh" payments $fault
		done
		STARVED_NODE_IDS="1 2 3" print_result starved-all "$fields" 35 "$repository/e2e/starvation/run.sh" payments loops --duration 8s
	) &
	(
		cpus=12-31
		run_on_cluster fleet 12 600 --accounts 4000000 --clients 1000 --concurrency 2048 --cross-partition 0.8 --hot-payee-rate 20 --duration 30s
	) &
	wait
	echo "autogroup $(cat /proc/sys/kernel/sched_autogroup_enabled)"
}

"measure_$1"
