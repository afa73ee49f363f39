#!/usr/bin/env python3
"""Removes each safety rule in turn from a copy of the sources, and requires the named tests to fail."""

import argparse
import fnmatch
import os
import queue
import re
import runpy
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from definitions import SEEDS

ROOT = Path(__file__).resolve().parents[2]
BUILD_INPUTS = ["CHANGELOG.md", "CMakeLists.txt", "CMakePresets.json", "bench", "cmake", "examples", "packaging",
                "python", "src", "tests", "docs/test-vectors.json"]
# A mutant can loop for ever.
TEST_TIMEOUT_S = 900
# Those of header files are last, because they rebuild the most.
MUTATIONS = sorted((mutation for path in sorted(ROOT.glob("tests/mutation/areas/*.py"))
                    for mutation in runpy.run_path(str(path))["MUTATIONS"]),
                   key=lambda mutation: mutation.path.endswith(".hpp"))


def find_stale_entries():
    """Returns a message for each substitution that does not apply, and for each test name that does not exist."""
    test_sources = "".join(path.read_text() for path in (ROOT / "tests").rglob("*_test.cpp"))
    test_names = {f"{suite}.{name}" for suite, name in re.findall(r"TEST(?:_F|_P)?\((\w+),\s+(\w+)\)", test_sources)}
    messages = []
    for mutation in MUTATIONS:
        count = (ROOT / mutation.path).read_text().count(mutation.original)
        if count != 1:
            messages.append(f"{mutation.name}: {mutation.path} has {mutation.original!r} {count} times, expected 1")
        messages += [f"{mutation.name}: the test {test.name} does not exist"
                     for test in mutation.tests if test != SEEDS and test.name not in test_names]
    documented_names = re.findall(r"`(\w+Test\.\w+|test_\w+)`", (ROOT / "docs/reference/promises.md").read_text())
    for path in (ROOT / "tests/cluster").glob("test_*.py"):
        test_names.update(re.findall(r"def (test_\w+)", path.read_text()))
    return messages + [f"docs/reference/promises.md: the test {name} does not exist"
                       for name in documented_names if name not in test_names]


class BuildError(Exception):
    """A build command failed. The message has the command and its output."""


class SourceCopy:
    """A copy of the sources with its own build directory. It is kept between runs, so that builds are incremental."""

    def __init__(self, index):
        self.directory = ROOT / "build" / "mutation" / str(index)
        self.build_directory = self.directory / "build" / "release"
        self.copy_changed_files()
        # The same relative paths as in the repository let ccache reuse its objects.
        download_link = self.directory / "build" / "downloads"
        if not download_link.is_symlink():
            (ROOT / "build" / "downloads").mkdir(exist_ok=True)
            download_link.parent.mkdir(exist_ok=True)
            download_link.symlink_to(ROOT / "build" / "downloads")
        self.run_build_command(["cmake", "--preset", "release"])

    def copy_changed_files(self):
        def list_files(root):
            return {path.relative_to(root) for name in BUILD_INPUTS
                    for path in [root / name, *root.glob(f"{name}/**/*")] if path.is_file()}

        source_paths = list_files(ROOT)
        for path in list_files(self.directory) - source_paths:
            (self.directory / path).unlink()
        for path in source_paths:
            contents, destination = (ROOT / path).read_bytes(), self.directory / path
            if not destination.exists() or destination.read_bytes() != contents:
                destination.parent.mkdir(parents=True, exist_ok=True)
                destination.write_bytes(contents)

    def run_build_command(self, command):
        environment = {**os.environ, "CCACHE_BASEDIR": str(self.directory), "CCACHE_NOHASHDIR": "1"}
        result = subprocess.run(command, cwd=self.directory, env=environment, capture_output=True, text=True)
        if result.returncode != 0:
            raise BuildError(f"{' '.join(command)} failed in {self.directory}:\n{result.stdout}{result.stderr}")

    def find_failure(self, test):
        """Builds and runs `test`. Returns a summary of its failure, or None if it passes."""
        self.run_build_command(["ninja", "-C", str(self.build_directory), "-j1", test.program])
        if test == SEEDS:
            command = [self.build_directory / "bin" / test.program, "--seeds", test.name]
        else:
            # The second pattern matches the instances of a parameterized test.
            command = [self.build_directory / "test-bin" / test.program, f"--gtest_filter={test.name}:*/{test.name}/*"]
        try:
            result = subprocess.run(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True,
                                    timeout=TEST_TIMEOUT_S)
        except subprocess.TimeoutExpired:
            return f"timeout after {TEST_TIMEOUT_S} s"
        if result.returncode == 0:
            return None
        seed_count = re.search(r"\d+ of \d+ seeds failed", result.stdout)
        cause = re.search(r'(?:exception with description "|FAILED: )([^"\n]*)', result.stdout)
        summary = cause[1] if cause else f"exit code {result.returncode}"
        return f"{seed_count[0]}: {summary}" if seed_count else summary

    def check_baseline(self, test):
        """Returns True if `test` passes without a mutation."""
        failure = self.find_failure(test)
        if failure:
            print(f"error: {test.name} fails without a mutation: {failure}", flush=True)
        return not failure

    def check_mutation(self, mutation):
        """Returns True if `mutation` compiles, and each of its tests fails with it."""
        path = self.directory / mutation.path
        source = path.read_text()
        path.write_text(source.replace(mutation.original, mutation.replacement))
        try:
            failures = [self.find_failure(test) for test in mutation.tests]
        except BuildError as error:
            print(f"INVALID {mutation.name} | does not compile | {error}", flush=True)
            return False
        finally:
            path.write_text(source)
        for test, failure in zip(mutation.tests, failures):
            print(f"{'caught' if failure else 'MISSED'} {mutation.name} | {test.name} | {failure or 'passed'}",
                  flush=True)
        return all(failures)


def count_failed_checks(idle_copies, check, items):
    """Calls check(copy, item) for each of `items`, in parallel on the copies in the queue `idle_copies`."""
    def check_item(item):
        copy = idle_copies.get()
        try:
            return check(copy, item)
        finally:
            idle_copies.put(copy)

    with ThreadPoolExecutor(idle_copies.qsize()) as executor:
        return list(executor.map(check_item, items)).count(False)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--check", action="store_true", help="only check that substitutions apply and tests exist")
    parser.add_argument("--jobs", type=int, default=4, choices=range(1, 65), metavar="N", help="parallel source copies")
    parser.add_argument("patterns", nargs="*", default=["*"], help="glob patterns of mutation names")
    arguments = parser.parse_args()
    if messages := find_stale_entries():
        sys.exit("\n".join(messages))
    mutations = [mutation for mutation in MUTATIONS
                 if any(fnmatch.fnmatch(mutation.name, pattern) for pattern in arguments.patterns)]
    if not mutations:
        parser.error(f"no mutation matches {arguments.patterns}")
    if arguments.check:
        print(f"all {len(MUTATIONS)} substitutions apply")
        return
    idle_copies = queue.SimpleQueue()
    for index in range(min(arguments.jobs, len(mutations))):
        idle_copies.put(SourceCopy(index))
    tests = sorted({test for mutation in mutations for test in mutation.tests})
    if count_failed_checks(idle_copies, SourceCopy.check_baseline, tests):
        sys.exit(1)
    missed_count = count_failed_checks(idle_copies, SourceCopy.check_mutation, mutations)
    print(f"{len(mutations) - missed_count} of {len(mutations)} mutations were caught by all their tests")
    sys.exit(1 if missed_count else 0)


if __name__ == "__main__":
    try:
        main()
    except BuildError as build_error:
        sys.exit(f"error: {build_error}")
