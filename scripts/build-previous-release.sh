#!/usr/bin/env bash
# Builds the programs of the previous release from git history into build/previous-release/bin, unless they are there.
source "$(dirname "$0")/common.sh"

commit=ca8430d73a21646e74f24c601676d6b0e01d1f07
directory=build/previous-release
mkdir -p "$directory"
exec 9>"$directory/build.lock"
flock 9
if [[ -f $directory/commit && $(<"$directory/commit") == "$commit" ]]; then exit 0; fi

rm -rf "${directory:?}"/{commit,source,bin}
mkdir "$directory/source"
if [[ $(git rev-parse --is-shallow-repository) == true ]]; then git fetch --unshallow; fi
git archive "$commit" | tar --extract --directory "$directory/source"
"$directory/source/scripts/build.sh" release proofledger proofledger-{producer,replica,prover,validator,aggregator}
mv "$directory/source/build/release/bin" "$directory/bin"
rm -rf "${directory:?}/source"
echo "$commit" >"$directory/commit"
