#!/usr/bin/env bash
# Usage: test.sh [STAGE...]
# Runs the given stages in order, or all but sharded-history in concurrent groups.
# A failed stage does not stop the later ones.
source "$(dirname "$0")/common.sh"

# Ends only a hang.
test_timeout_seconds=1200

# Usage: run_ctest PRESET SUBDIRECTORY OPTION...
run_ctest() {
  local preset=$1 directory=build/$1/$2
  shift 2
  # GCC 12's sanitizers fail at start-up under the address randomization of recent kernels.
  local launcher=()
  if [[ $preset != release ]] && setarch --addr-no-randomize true 2>/dev/null; then
    launcher=(setarch --addr-no-randomize)
  fi
  # The first ctest after a build writes the lists of tests, which a concurrent stage must not read half written.
  flock "build/$preset/build.lock" "${launcher[@]}" ctest --test-dir "build/$preset" --show-only >/dev/null &&
    "${launcher[@]}" ctest --test-dir "$directory" --parallel "${JOBS:-$(nproc)}" --output-on-failure \
      --no-tests=error --timeout "$test_timeout_seconds" "$@"
}

run_unit_tests() {
  run_ctest "$1" . --label-exclude 'cluster|simulation|degradation'
}

# Simulations assert only virtual time, so they can wait for a core. The timeout limits their CPU time instead.
run_simulations() (
  ulimit -t "$test_timeout_seconds"
  # The unwinding of a stack for each allocation takes much of ASan's time. It affects only the reports.
  export ASAN_OPTIONS=malloc_context_size=2${ASAN_OPTIONS:+:$ASAN_OPTIONS}
  test_timeout_seconds=5400
  JOBS=$(get_job_count) run_ctest "$1" tests/simulation
)

run_short_history_check() {
  local faults=(
    change-stake:validator+kill:leader pause:validator-third erase:follower+restore-old-copy:validator-minority
    remove:validator forge-proof:all-producers pause:holder-majority kill:all-nodes
    drop-tail:leader isolate:follower advance-clock:next-leader erase-in-turn:all-holders erase:validator-third
    lose-tail:all-holders restore-and-ignore-generation:all-nodes
  )
  scripts/check-history.sh --seed 1 --seconds 30 --rate 23 --bench-rate 200 --validators 6 --wallets 100 \
    --timeout-seconds 300 --faults "$(IFS=, && echo "${faults[*]}")"
}

run_replica_history_check() {
  local faults=(
    kill:replica+kill:leader pause:all-replicas erase:replica+pause:follower restore-old-copy:replica
    replace:follower pause:holder-majority flip-bits:replica restore-cluster:all-nodes
  )
  scripts/check-history.sh --seed 1 --seconds 30 --rate 15 --bench-rate 200 --validators 4 --replicas 2 --wallets 100 \
    --timeout-seconds 300 --faults "$(IFS=, && echo "${faults[*]}")"
}

# Running replicas preserve the blocks that the backups lack, so only this run loses blocks that a replica has.
# A second restore follows, with a rehearsal and a late recovery.
run_absent_replica_history_check() {
  scripts/check-history.sh --seed 1 --seconds 10 --rate 15 --bench-rate 200 --validators 4 --replicas 1 --wallets 100 \
    --timeout-seconds 300 --faults restore-without-replicas:all-nodes,restore-after-rehearsal:all-nodes
}

run_sharded_history_check() {
  local settings=(
    producer.unsharded_block_count=1 producer.block_interval_ms=25
    producer.snapshot_interval_transactions=2000 producer.snapshot_sync_transactions_min=1000
  )
  scripts/check-history.sh --seed 1 --seconds 120 --rate 15 --bench-rate 300 --producers 10 --validators 4 --wallets 100 \
    --timeout-seconds 300 --block-count-max 500 --set "$(IFS=, && echo "${settings[*]}")" \
    --faults erase-in-turn:all-holders,replace:follower,join:new-producer,replace:leader
}

run_packaging_tests() {
  JOBS=$(get_job_count) PYTHONPATH=tests/cluster /usr/bin/python3 -B -m unittest discover --verbose tests/packaging
}

# The builds are concurrent, because two of them end with single files that compile for minutes.
build_sanitized_programs() {
  printf '%s\n' 'asan test_programs' 'tsan test_programs' 'fuzz proofledger-fuzz proofledger-fuzz-signatures' |
    JOBS=$((($(get_job_count) + 1) / 2)) xargs --max-lines=1 --max-procs 3 scripts/build.sh
}

run_stage() {
  case $1 in
    format | scripts | links | tidy) scripts/lint.sh "$1" ;;
    release) scripts/build.sh release all && run_unit_tests release ;;
    asan | tsan) scripts/build.sh "$1" test_programs && run_unit_tests "$1" ;;
    simulation) scripts/build.sh release test_programs && run_simulations release ;;
    asan-simulation) scripts/build.sh asan test_programs && run_simulations asan ;;
    prebuild) build_sanitized_programs ;;
    model) spec/check.sh ;;
    cluster)
      scripts/build.sh release programs sign_transactions python_package && scripts/build-previous-release.sh &&
        run_ctest release . --label-regex cluster
      ;;
    fuzz) scripts/fuzz.sh ;;
    checker) npm --prefix checker run --silent build && scripts/lint.sh checker && npm --prefix checker test ;;
    sdk) npm --prefix sdk run --silent build && scripts/lint.sh sdk && npm --prefix sdk test ;;
    sdk-cluster)
      scripts/build.sh release programs && npm --prefix sdk run --silent build && npm --prefix sdk run test:cluster
      ;;
    packages) scripts/build-packages.sh && run_packaging_tests ;;
    history)
      scripts/build.sh release programs && run_short_history_check && run_replica_history_check &&
        run_absent_replica_history_check
      ;;
    sharded-history) scripts/build.sh release programs && run_sharded_history_check ;;
    *)
      echo "error: unknown stage $1" >&2
      return 2
      ;;
  esac
}

run_stages() {
  local stage result start_seconds
  for stage in "$@"; do
    print_heading "Stage $stage"
    start_seconds=$SECONDS
    result=passed
    run_stage "$stage" || result=FAILED
    printf '%-15s %s in %d s\n' "$stage" "$result" $((SECONDS - start_seconds)) | tee --append "$summary_file"
  done
}

# These stages have no timeouts in wall time, so they can wait for the cores that the others leave idle. Each group ends
# with a few long jobs, during which the other one has the cores.
run_background_stages() {
  chrt --idle --pid 0 "$BASHPID"
  run_stages prebuild asan-simulation </dev/null >build/sanitized-stages.log 2>&1 |
    (JOBS=$((($(get_job_count) + 1) / 2)) run_stages model tidy simulation </dev/null)
  cat build/sanitized-stages.log
}

run_foreground_stages() {
  run_stages format scripts links release cluster </dev/null
  # Both groups mostly wait for their clusters.
  run_stages checker history </dev/null >build/history-stages.log 2>&1 | (run_stages sdk sdk-cluster packages </dev/null)
  cat build/history-stages.log
  run_stages asan tsan fuzz </dev/null
}

summary_file=$(mktemp)
trap 'rm "$summary_file"' EXIT
if (($# > 0)); then
  run_stages "$@"
else
  mkdir -p build
  # The pipe carries no data. Unlike `&`, it keeps both groups in the foreground, where SIGINT reaches them.
  run_background_stages >build/background-stages.log 2>&1 | run_foreground_stages
  cat build/background-stages.log
fi
print_heading "Summary after $SECONDS s"
cat "$summary_file"
if grep --quiet FAILED "$summary_file"; then exit 1; fi
