#!/usr/bin/env bash
# Usage: fuzz.sh [SECONDS [TARGET...]]
# Fuzzes each target for SECONDS, and keeps its corpus. Without arguments: a short run with fixed seeds and counts.
source "$(dirname "$0")/common.sh"

export program=build/fuzz/bin/proofledger-fuzz output_directory=build/fuzz/output seconds=${1:-}

run_target() {
  local target=$1 directory=$output_directory/$1 program=$program
  if [[ $target == ed25519_bulk ]]; then program+=-signatures; fi
  local limits=(-max_total_time="$seconds")
  if [[ -z $seconds ]]; then
    rm -rf "$directory"
    case $target in
      lying_peer) limits=(-seed=1 -runs=30) ;;
      *_restart) limits=(-seed=1 -runs=10) ;;
      ed25519_bulk) limits=(-seed=1 -runs=300) ;;
      *_store | payout_zip | payout_xlsx | payout_pain001) limits=(-seed=1 -runs=2000) ;;
      *) limits=(-seed=1 -runs=10000) ;;
    esac
  fi
  mkdir -p "$directory"
  if "$program" --target="$target" --write-seeds="$directory/corpus" >"$directory/log" 2>&1 &&
    "$program" --target="$target" "${limits[@]}" -max_len=65536 -timeout=120 -malloc_limit_mb=256 \
      -artifact_prefix="$directory/" "$directory/corpus" >"$directory/log" 2>&1; then
    printf '%-20s %s\n' "$target" "$(grep DONE "$directory/log")"
  else
    printf '%-20s FAILED, see %s\n%s\n' "$target" "$directory/log" "$(tail -n 60 "$directory/log")"
    return 1
  fi
}
export -f run_target

scripts/build.sh fuzz proofledger-fuzz proofledger-fuzz-signatures
# shellcheck disable=SC2016 # The inner shell expands $1.
if (($# > 1)); then printf '%s\n' "${@:2}"; else "$program" --list && "$program-signatures" --list; fi |
  xargs --max-args 1 --max-procs "$(get_job_count)" bash -c 'run_target "$1"' run_target
