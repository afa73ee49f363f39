#!/usr/bin/env bash
# Starts the default cluster, pays, verifies receipts, runs load, audits, and stops the cluster.
source "$(dirname "$0")/common.sh"

PATH=$PWD/build/release/bin:$PATH
demo_directory=$(mktemp --directory build/demo-XXXXXX)
cluster=$demo_directory/cluster
receipt=$demo_directory/receipt.json
core_count=$(nproc)
rate=$((500 * (core_count < 32 ? core_count : 32)))

run_command() {
  printf '$ %s\n' "$*"
  "$@"
}

stop_cluster() {
  local exit_code=$?
  trap '' INT TERM HUP PIPE
  set +e
  if [[ -e $cluster/deployment.json ]]; then
    print_heading "Stopping the cluster"
    run_command proofledger cluster down --cluster "$cluster" || exit_code=1
  fi
  if ((exit_code == 0)); then
    rm -r "$demo_directory"
    print_heading "The demo passed. The programs are in build/release/bin, and docs/use/commands.md describes them."
  else
    echo "The demo failed. The nodes' logs are in $cluster/logs." >&2
  fi
  exit "$exit_code"
}
trap stop_cluster EXIT
trap 'exit 1' INT TERM HUP PIPE

print_heading "Starting 5 producers, 4 provers and 32 validators"
run_command proofledger cluster up --cluster "$cluster"

print_heading "Paying, and verifying the receipt offline"
run_command proofledger transfer --cluster "$cluster" --from 1 --to 2 --amount 12.50 --receipt "$receipt"
run_command proofledger receipt verify "$receipt" --genesis "$cluster/genesis.json"

print_heading "Paying under load; the client verifies every receipt"
run_command proofledger bench --cluster "$cluster" --rate "$rate" --seconds 15

print_heading "Auditing the chain from its genesis"
run_command proofledger audit --cluster "$cluster"
