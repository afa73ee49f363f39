#!/usr/bin/env bash
# Usage: check.sh [--deep | --deep-exhaustive] [NAME...]
# Checks the named configurations, or all, in parallel. JOBS overrides the number of processes.
# --deep reads deep-configurations.txt and uses bitstate hashing in 2^HASH_BITS bits, which misses states.
# --deep-exhaustive reads that file too, and stores every state, in up to 8,000 MiB for each search.
source "$(dirname "$0")/../scripts/common.sh"

configuration_file=spec/configurations.txt
export compiler_options="-DMEMLIM=1500" search_options="-w24"
if [[ ${1:-} == --deep ]]; then
  shift
  configuration_file=spec/deep-configurations.txt
  compiler_options="-DBITSTATE" search_options="-w${HASH_BITS:-24}"
elif [[ ${1:-} == --deep-exhaustive ]]; then
  shift
  configuration_file=spec/deep-configurations.txt
  compiler_options="-DMEMLIM=8000" search_options="-w27"
fi

# Leaves the verifier, its output and any counterexample in build/model/NAME.
check_configuration() {
  local name=$1 expected_result=$2 result=error model_file=consensus.pml
  shift 2
  if [[ $name == handover_* || $name == record_* || $name == endorsement_* || $name == acknowledgement_* ||
    $name == generation_* || $name == adoption_* || $name == suspension_* || $name == reservation_* ]]; then
    model_file=${name%%_*}.pml
  fi
  if [[ $name == halt_* ]]; then model_file=halt_recovery.pml; fi
  local output_directory=build/model/$name
  rm -rf "$output_directory"
  mkdir -p "$output_directory"
  cp spec/*.pml "$output_directory"
  cd "$output_directory" || return 1
  # shellcheck disable=SC2086 # The options are lists of words.
  if { spin "${@/#/-D}" -a $model_file && gcc -O2 -w -DSAFETY -DNOREDUCE -DNOFAIR $compiler_options -o pan pan.c &&
    ./pan -n -m100000 $search_options; } >output.txt 2>&1; then
    if grep --quiet 'assertion violated' output.txt; then
      result=$(sed --quiet 's/^pan:1: assertion violated \([a-z_]*\) .*/\1/p' output.txt)
      spin "${@/#/-D}" -t -T "$model_file" 2>&1 | grep '^step:' >counterexample.txt
    elif grep --quiet 'errors: 0' output.txt && ! grep --quiet -E 'not completed|depth too small' output.txt; then
      result=holds
    fi
  fi
  local state_count verdict=ok
  state_count=$(awk '/states, stored/ { printf "%d", $1 }' output.txt)
  if [[ $result != "$expected_result" ]]; then verdict="FAILED: expected $expected_result, see $output_directory"; fi
  printf '%-28s %-25s %10s states %4d s  %s\n' "$name" "$result" "$state_count" "$SECONDS" "$verdict"
  [[ $verdict == ok ]]
}
export -f check_configuration

list_configurations() {
  if (($# == 0)); then grep -E '^[a-z]' "$configuration_file"; fi
  for name in "$@"; do
    grep "^$name " "$configuration_file" || {
      echo "error: $configuration_file has no configuration $name" >&2
      return 2
    }
  done
}

configurations=$(list_configurations "$@")
xargs --max-lines=1 --max-procs "$(get_job_count)" bash -c 'check_configuration "$@"' check_configuration \
  <<<"$configurations"
