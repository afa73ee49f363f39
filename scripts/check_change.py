"""Builds, lints and tests what has changed since the merge base, including uncommitted and untracked files."""

import argparse
import os
import subprocess
import sys
import time
from collections.abc import Callable, Iterable, Iterator
from fnmatch import fnmatch
from functools import partial
from pathlib import Path
from typing import NamedTuple

from build_graph import ROOT_DIRECTORY, read_program_inputs, scan_units
from change_impact import Selection, select_targets
from run_clang_tidy import check_units

BUILD_DIRECTORY = ROOT_DIRECTORY / "build/release"
JOB_COUNT = int(os.environ["JOBS"])
STEP_KINDS = ["lint", "build", "test", "cluster", "tidy"]
# The inputs of the stages of test.sh that Ninja does not know, as (kind of step, patterns) by stage.
QUICK_STAGES = {
    "scripts": ("lint", ["*.py", "*.sh", ".ci/*", "packaging/*.in", "mypy.ini"]),
    "links": ("lint", ["*"]),
    "sdk": ("test", ["sdk/*", "src/*/explorer/page/*", "src/*/explorer/*js*",
                     "docs/openapi.yaml", "docs/test-vectors.json"]),
    "checker": ("test", ["checker/*", "docs/test-vectors.json"]),
}
DEPENDENT_STAGES = {
    "model": ("test", ["spec/*"]),
    "cluster": ("cluster", ["src/*", "tests/cluster/*", "tests/faults/*", "tests/fixtures/*", "monitoring/*",
                            "python/*"]),
    "sdk-cluster": ("cluster", ["src/*", "sdk/*"]),
    "history": ("cluster", ["src/*", "checker/*"]),
    "packages": ("cluster", ["src/*", "cmake/*", "examples/*", "packaging/*", "python/*", "tests/packaging/*"]),
}


class Step(NamedTuple):
    kind: str
    description: str
    run: Callable[[], bool]


def list_changed_files(base: str) -> list[str]:
    commands = [["diff", "--name-only", "--no-renames", "-z", "--merge-base", base, "--"],
                ["ls-files", "--others", "--exclude-standard", "-z"]]
    return "".join(subprocess.check_output(["git", *command], text=True) for command in commands).split("\0")[:-1]


def filter_names(names: Iterable[str], *patterns: str) -> list[str]:
    return [name for name in names if any(fnmatch(name, pattern) for pattern in patterns)]


def make_step(kind: str, description: str, *commands: list[str]) -> Step:
    return Step(kind, description, lambda: all(subprocess.call(command) == 0 for command in commands))


def make_ctest_command(directory: str, *options: str) -> list[str]:
    return ["ctest", "--test-dir", str(BUILD_DIRECTORY / directory), "--parallel", str(JOB_COUNT), "--progress",
            "--output-on-failure", "--timeout", "1200", *options]


def join_names(paths: Iterable[str], separator: str = " ") -> str:
    return separator.join(sorted(Path(path).name.partition(".")[0] for path in paths))


def list_stage_steps(changed_names: list[str], stages: dict[str, tuple[str, list[str]]]) -> Iterator[Step]:
    for stage, (kind, patterns) in stages.items():
        if filter_names(changed_names, *patterns):
            yield make_step(kind, stage, ["scripts/test.sh", stage])


def list_cpp_steps(existing_names: list[str], selection: Selection) -> Iterator[Step]:
    if sources := filter_names(existing_names, "*.[ch]pp"):
        yield make_step("lint", "clang-format", ["clang-format-22", "--dry-run", "--Werror", *sources])
    yield make_step("lint", "architecture and mutations",
                    make_ctest_command("tests", "--label-regex", "^static$"))
    if filter_names(existing_names, "scripts/*.py", "tests/scripts/*", ".clang-tidy"):
        yield make_step("test", "scripts", make_ctest_command("tests/scripts"))
    if targets := sorted(selection.build_targets):
        yield make_step("build", f"{len(targets)} targets", ["scripts/build.sh", "release", *targets])
    if selection.test_suites:
        yield make_step("test", f"{len(selection.test_suites)} suites of {join_names(selection.test_programs)}",
                        ["scripts/build.sh", "release", *selection.test_programs],
                        make_ctest_command("tests", "-L", rf"^unit\.({join_names(selection.test_programs, '|')})$",
                                           "-R", f"(^|/)({'|'.join(selection.test_suites)})[./]"))
    if selection.linted_units:
        yield Step("tidy", f"{len(selection.linted_units)} sources",
                   partial(check_units, selection.linted_units, BUILD_DIRECTORY, JOB_COUNT))


def list_changed_cluster_test_steps(existing_names: list[str]) -> Iterator[Step]:
    build_command = ["scripts/build.sh", "release", "programs", "sign_transactions", "python_package"]
    if names := filter_names(existing_names, "tests/cluster/test_*.py"):
        yield make_step("cluster", join_names(names), build_command, ["scripts/build-previous-release.sh"],
                        make_ctest_command("tests/cluster", "-R", rf"^cluster\.({join_names(names, '|')})$"))
    if names := filter_names(existing_names, "sdk/test/cluster/*.test.ts"):
        yield make_step("cluster", f"SDK {join_names(names)}", build_command, ["npm", "--prefix=sdk", "run", "build"],
                        *(["env", "--chdir=sdk", "node", "--test", f"dist/test/cluster/{Path(name).stem}.js"]
                          for name in names))


def run_steps(steps: list[Step]) -> dict[Step, str]:
    """Returns the result of each step. After a failed build, the remaining steps would only repeat its errors."""
    results = dict.fromkeys(steps, "not run")
    for step in steps:
        print(f"\n== Check {step.kind}: {step.description}", flush=True)
        start_time = time.monotonic()
        has_passed = step.run()
        results[step] = f"{'passed' if has_passed else 'FAILED'} in {time.monotonic() - start_time:.0f} s"
        if step.kind == "build" and not has_passed:
            break
    return results


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="check-change.sh", description=__doc__)
    parser.add_argument("--base", default="main", help="the change starts at the merge base with it (default: main)")
    parser.add_argument("--dependents", action="store_true", help="also check everything that depends on the change")
    parser.add_argument("--only", nargs="+", choices=STEP_KINDS, default=STEP_KINDS, help="run only these kinds")
    parser.add_argument("--dry-run", action="store_true", help="only print the steps")
    return parser.parse_args()


def main() -> int:
    arguments = parse_arguments()
    start_time = time.monotonic()
    changed_names = list_changed_files(arguments.base)
    if not changed_names:
        print(f"no file differs from the merge base with {arguments.base}; pass another --base")
        return 0
    existing_names = list(filter(os.path.exists, changed_names))
    subprocess.check_call(["scripts/build.sh", "release", "build.ninja"])
    selection = select_targets({ROOT_DIRECTORY / name for name in changed_names},
                               scan_units(BUILD_DIRECTORY, JOB_COUNT), read_program_inputs(BUILD_DIRECTORY),
                               arguments.dependents)
    dependent_steps = list(list_stage_steps(changed_names, DEPENDENT_STAGES))
    steps = [*list_cpp_steps(existing_names, selection), *list_stage_steps(changed_names, QUICK_STAGES),
             *(dependent_steps if arguments.dependents else list_changed_cluster_test_steps(existing_names))]
    steps = [step for kind in STEP_KINDS for step in steps if step.kind == kind and kind in arguments.only]
    results = dict.fromkeys(steps, "not run") if arguments.dry_run else run_steps(steps)

    print(f"\n== Summary for {len(changed_names)} changed files, after {time.monotonic() - start_time:.0f} s")
    for step, result in results.items():
        print(f"{step.kind:8}{result:17}{step.description}")
    if not arguments.dependents and (selection.remaining_test_programs or dependent_steps):
        print("--dependents adds:", join_names(selection.remaining_test_programs),
              *(step.description for step in dependent_steps))
    return 1 if any(result.startswith("FAILED") for result in results.values()) else 0


if __name__ == "__main__":
    try:
        sys.exit(main())
    except subprocess.CalledProcessError as error:
        sys.exit(f"error: {error}")
