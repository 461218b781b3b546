#!/usr/bin/env bash
# Usage: check.sh [MODEL...]
#
# Runs the checks of the given models, or of all, one per processor. Needs spin and a C compiler.
# MODEL.checks lists the checks of MODEL.pml, one per line:
#
#   verify NAME MACRO...          An exhaustive search finds no error.
#   detect BUG PROPERTY MACRO...  With BUG_<BUG> and PROPERTIES=<PROPERTY> defined, an assertion fails.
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

# verify_model MODEL NAME MACRO...
verify_model() {
	local report name=$1/$2
	report=$(run_verifier "$1" -O1 "${@:3}" 2>&1) || fail "$name: the verifier did not run" "$report"
	# The verifier also reports no errors if it runs out of depth or memory.
	if ! grep -q 'errors: 0$' <<<"$report" || grep -qE 'too small|not completed|MEMLIM' <<<"$report"; then
		fail "$name: expected a complete search without errors" "$report"
	fi
	echo "ok   $name: $(awk '/states, stored/ { print $1 }' <<<"$report") states"
}

# require_violation MODEL BUG PROPERTY MACRO...
require_violation() {
	local report name=$1/$2
	report=$(run_verifier "$1" -O0 "BUG_$2" "PROPERTIES=$3" "${@:4}" 2>&1) || fail "$name: the verifier did not run" "$report"
	grep -q '^pan:1: assertion violated' <<<"$report" || fail "$name: expected a violation of $3" "$report"
	echo "ok   $name violates $3"
}

# run_check MODEL KIND ARGUMENT...
run_check() {
	case $2 in
	verify) verify_model "$1" "${@:3}" ;;
	detect) require_violation "$1" "${@:3}" ;;
	*) fail "$1.checks: expected a line that starts with verify or detect" "${*:2}" ;;
	esac
}

# list_checks MODEL... prints each check after its model's name. It fails if a model has no check.
list_checks() {
	local model
	for model in "$@"; do
		model=$(basename "$model" .checks)
		grep -vE '^[[:space:]]*(#|$)' "$model_directory/$model.checks" | awk -v model="$model" '{ $1 = $1; print model, $0 }'
	done
}

(($# > 0)) || set -- "$model_directory"/*.checks
export model_directory build_directory
export -f run_verifier fail verify_model require_violation run_check
list_checks "$@" | xargs -r -L 1 -P "$(nproc)" bash -euo pipefail -c 'run_check "$@"' check.sh
