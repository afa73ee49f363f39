#!/usr/bin/env bash
# Usage: check-change.sh [OPTION...]
# Builds, lints and tests what a change touches. `--help` lists the options.
source "$(dirname "$0")/common.sh"

JOBS=$(get_job_count) exec python3 -B scripts/check_change.py "$@"
