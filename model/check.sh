#!/usr/bin/env bash
# Verifies handoff.pml for each workload, and the other models, exhaustively. Requires
# each planted bug to violate the property that should detect it. Needs spin and a C compiler.
set -euo pipefail

model_directory=$(cd "$(dirname "$0")" && pwd)
build_directory=$(mktemp -d)
trap 'rm -rf "$build_directory"' EXIT

# run_verifier MODEL OPTIMIZATION MACRO... prints the verifier's report.
run_verifier() (
	model=$1 optimization=$2
	shift 2
	cd "$(mktemp -d "$build_directory/XXXXXX")" &&
		cp "$model_directory"/*.pml . &&
		spin "${@/#/-D}" -a "$model.pml" &&
		cc "$optimization" -w -DSAFETY -DNOREDUCE -DMEMLIM=1500 -o pan pan.c &&
		./pan -n -w22 -m1000000
)

fail() {
	printf 'FAIL %s\n%s\n' "$1" "$2" >&2
	exit 1
}

# verify_model NAME MODEL MACRO...
verify_model() {
	local report
	report=$(run_verifier "$2" -O1 "${@:3}" 2>&1) || fail "$1: the verifier did not run" "$report"
	# The verifier also reports no errors if it runs out of depth or memory.
	if ! grep -q 'errors: 0$' <<<"$report" || grep -qE 'too small|not completed|MEMLIM' <<<"$report"; then
		fail "$1: expected a complete search without errors" "$report"
	fi
	echo "ok   $1: $(awk '/states, stored/ { print $1 }' <<<"$report") states"
}

# require_violation BUG MODEL PROPERTY MACRO...
require_violation() {
	local report
	report=$(run_verifier "$2" -O0 "BUG_$1" "${@:4}" 2>&1) || fail "$1: the verifier did not run" "$report"
	grep -q '^pan:1: assertion violated' <<<"$report" || fail "$1: expected a violation of $3" "$report"
	echo "ok   $1 violates $3"
}

# verify_workload WORKLOAD
verify_workload() { verify_model "$1" handoff "WORKLOAD_$1"; }

# detect_bug BUG WORKLOAD PROPERTY
detect_bug() { require_violation "$1" handoff "$3" "WORKLOAD_$2" "PROPERTIES=$3"; }

verify_model RECOVERY recovery
require_violation MARKS_IGNORED recovery DURABILITY
require_violation SNAPSHOT_CLEARS_MARK recovery DURABILITY
require_violation MARK_NOT_DURABLE recovery DURABILITY
require_violation MARKED_FLOOR_LOWERED recovery DURABILITY
verify_model OLD_DISK recovery OLD_DISK
verify_model RESTARTS_MARK_NOTHING recovery OLD_DISK RESTARTS_ONLY
require_violation COUNT_NOT_DURABLE recovery DURABILITY OLD_DISK
require_violation COUNT_NOT_CONFIRMED recovery DURABILITY OLD_DISK
require_violation LATE_COUNT_IGNORED recovery DURABILITY OLD_DISK
require_violation PROBE_DOES_NOT_MARK recovery DURABILITY OLD_DISK
verify_model COPIES recovery COPIES
require_violation FILE_IDENTITY_IGNORED recovery DURABILITY COPIES
require_violation CONFIRMATION_CLEARS_ANY_MARK recovery DURABILITY COPIES
verify_model DROPPED_TAILS recovery DROPPED_TAILS
verify_model TORN_WRITES_BLOCK_NOTHING recovery DROPPED_TAILS RESTARTS_ONLY
require_violation DROPPED_TAIL_IGNORED recovery DURABILITY DROPPED_TAILS
require_violation DROPPED_TAIL_IS_LOSS recovery NO_FALSE_MARK DROPPED_TAILS RESTARTS_ONLY

verify_model ONE_OLD_DISK old_disks FAULT_ONE_OLD
verify_model OLD_AND_EMPTY_DISK old_disks FAULT_OLD_AND_EMPTY
verify_model TWO_OLD_DISKS old_disks FAULT_TWO_OLD
verify_model TWO_OLD_DISKS_AND_GOSSIP old_disks FAULT_TWO_OLD GOSSIP
require_violation GOSSIP_NOT_AWAITED old_disks DURABILITY FAULT_TWO_OLD GOSSIP
require_violation MAJORITY_ENDS_RECOVERY old_disks DURABILITY FAULT_ONE_OLD
require_violation MISSING_COUNT_IS_UNKNOWN old_disks DURABILITY FAULT_OLD_AND_EMPTY
require_violation MISSING_COUNT_IS_ZERO old_disks NO_FALSE_MARK FAULT_OLD_AND_EMPTY
require_violation LEARNER_NOT_AWAITED old_disks DURABILITY FAULT_OLD_AND_EMPTY
require_violation RUNNING_LEARNER_NOT_ASKED old_disks DURABILITY FAULT_TWO_OLD
require_violation NO_HISTORY_POINT old_disks DIVERGENCE_DETECTED FAULT_TWO_OLD

verify_model RELAY relay
verify_model STALE_RELAYED_PROBE relay STALE_PROBE
require_violation RELAY_DOES_NOT_FENCE relay DURABILITY
require_violation RELAY_NODE_ANSWERS relay DURABILITY
require_violation RELAYED_PROCESS_NOT_CHECKED relay DURABILITY STALE_PROBE

verify_model REMOVAL removal
require_violation ONLY_OWN_RANGE_ASKED removal LAST_COPY
require_violation SNAPSHOT_NOT_DELAYED removal LAST_COPY
require_violation EMPTY_MEMBER_REPLIES removal LAST_COPY
require_violation NONCE_IGNORED removal LAST_COPY
require_violation REPLIES_NEVER_EXPIRE removal LAST_COPY
require_violation ONE_RANGE_PER_REQUEST removal LAST_COPY
require_violation PREMISE_NOT_CHECKED removal NO_ROLLBACK

verify_model MEMBERSHIP membership
require_violation PENDING_VOTER_NOT_ASKED membership DURABILITY
require_violation DEPARTING_VOTER_COUNTED membership REDUNDANCY
require_violation MARKED_LEARNER_PROMOTED membership ONE_MARK

verify_model MOVE move
verify_model JOINT_MOVE move JOINT DAMAGED_DISK
verify_model SOURCE_RETURNS move SOURCE_RETURNS DAMAGED_DISK
require_violation CHANGE_TERM_IGNORED move AGREEMENT
require_violation OLD_VOTERS_IGNORED move DURABILITY

verify_model ELECTION election
require_violation RESTART_FORGETS_EMPTY_VOTE election ONE_LEADER
require_violation SPLIT_FORGETS_EMPTY_VOTE election ONE_LEADER
require_violation TOMBSTONE_IGNORED election ONE_LEADER
require_violation OLD_SPLIT_IS_NEW election ONE_LEADER

verify_workload TRANSFER
verify_workload PAYMENT
verify_workload WRITE_SKEW
verify_workload SINGLE_PARTITION

detect_bug READ_LOCKS_DROPPED WRITE_SKEW SERIALIZABILITY
detect_bug HANDOFF_REUSED SINGLE_PARTITION NO_LOST_UPDATE
detect_bug SERVING_AFTER_SEAL SINGLE_PARTITION NO_LOST_UPDATE
detect_bug EPOCH_IGNORED SINGLE_PARTITION NO_LOST_UPDATE
detect_bug TAKEOVER_BEFORE_SEAL PAYMENT CONTEXT_KEPT
detect_bug STATUS_WITHOUT_FENCE PAYMENT AGREEMENT
detect_bug RESOLUTION_WITHOUT_FENCE PAYMENT ATOMICITY
detect_bug DUPLICATE_PREPARE PAYMENT EXACTLY_ONCE
detect_bug PARTICIPANT_NEVER_ASKS PAYMENT RESOLUTION
