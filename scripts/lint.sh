#!/usr/bin/env bash
# Usage: lint.sh format|fix-format|scripts|links|checker|sdk|tidy
source "$(dirname "$0")/common.sh"

source_directories=(src tests bench examples python)

list_sources() {
  find "${source_directories[@]}" \( -name '*.cpp' -o -name '*.hpp' \) -print0
}

case "${1:-}" in
  format) list_sources | xargs -0 clang-format-22 --dry-run --Werror ;;
  fix-format)
    list_sources | xargs -0 clang-format-22 -i
    npm --prefix checker run --silent format
    npm --prefix sdk run --silent format
    ;;
  checker) npm --prefix checker run --silent lint ;;
  sdk)
    npm --prefix sdk run --silent lint
    env --chdir=src/full_node/explorer "$PWD/sdk/node_modules/.bin/eslint" page
    ;;
  scripts)
    shellcheck --external-sources --source-path=SCRIPTDIR .ci/run scripts/*.sh spec/*.sh packaging/{postinst,prerm,postrm}.in
    flake8 --max-line-length 120 scripts "${source_directories[@]}"
    mypy
    ;;
  links) scripts/check_links.py ;;
  tidy)
    cmake --preset release -B build/tidy --log-level=WARNING >/dev/null
    python3 -B scripts/run_clang_tidy.py build/tidy --jobs "$(get_job_count)"
    ;;
  *)
    echo "usage: $0 format|fix-format|scripts|links|checker|sdk|tidy" >&2
    exit 2
    ;;
esac
