"""Runs clang-tidy on every source, with a cache that all checkouts share, and checks the error codes that it finds."""

import argparse
import hashlib
import json
import os
import re
import subprocess
import sys
import tempfile
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor
from functools import cache
from pathlib import Path

from build_graph import ROOT_DIRECTORY, TranslationUnit, scan_units

PROGRAM = "clang-tidy-22"
CACHE_DIRECTORY = Path(os.environ.get("XDG_CACHE_HOME") or Path.home() / ".cache") / "proofledger/clang-tidy"
# The check `custom-error-code` of .clang-tidy reports each literal that becomes an ErrorCode.
ERROR_CODE_PATTERN = re.compile(r"^(.+):(\d+):(\d+): warning: error code \[custom-error-code\]$", re.MULTILINE)


@cache
def get_program_version() -> str:
    return subprocess.check_output([PROGRAM, "--version"], text=True).partition("\n")[0]


@cache
def hash_file_version(path: Path, modification_time_ns: int) -> str:
    return hashlib.sha256(path.read_bytes()).hexdigest()


def compute_cache_key(units: list[TranslationUnit], build_directory: Path) -> str:
    """Hashes whole files, because preprocessed text lacks the NOLINT comments and macros that checks read."""
    paths = {Path(__file__).resolve()}.union(*(unit.input_files for unit in units))
    paths.update(path for directory in units[0].source.parents if (path := directory / ".clang-tidy").exists())
    lines = [get_program_version(), *(unit.command for unit in units),
             *(f"{path} {hash_file_version(path, path.stat().st_mtime_ns)}" for path in paths)]
    text = "\n".join(lines).replace(str(build_directory), "BUILD").replace(str(ROOT_DIRECTORY), "ROOT")
    return hashlib.sha256("\n".join(sorted(text.splitlines())).encode()).hexdigest()


def read_error_codes(output: str) -> dict[str, str]:
    """Returns a source location of each error code in clang-tidy's `output`."""
    locations = {}
    for path, line_number, column in ERROR_CODE_PATTERN.findall(output):
        line = Path(path).read_bytes().splitlines()[int(line_number) - 1]
        code = line[int(column):].partition(b'"')[0].decode()
        locations[code] = f"{os.path.relpath(path, ROOT_DIRECTORY)}:{line_number}"
    return locations


def check_source(units: list[TranslationUnit], build_directory: Path, declared_codes: set[str]) -> list[str]:
    """Returns the findings for the one source of `units`. Only a run of clang-tidy without findings is cached."""
    cache_key = compute_cache_key(units, build_directory)
    cache_path = CACHE_DIRECTORY / cache_key
    if cache_path.exists():
        code_locations = json.loads(cache_path.read_text())
    else:
        result = subprocess.run([PROGRAM, "-p", build_directory, "--quiet", "--experimental-custom-checks",
                                 units[0].source], stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
        if result.returncode != 0:
            without_codes = re.sub(ERROR_CODE_PATTERN.pattern + r"(?:\n .*)*\n", "", result.stdout, flags=re.MULTILINE)
            return [f"{PROGRAM} exited with {result.returncode} for {units[0].source}:\n{without_codes}"]
        code_locations = read_error_codes(result.stdout)
        # An input may have been edited during the run.
        if compute_cache_key(units, build_directory) == cache_key:
            with tempfile.NamedTemporaryFile("w", dir=CACHE_DIRECTORY, delete=False) as file:
                json.dump(code_locations, file)
            os.replace(file.name, cache_path)
    return [f'{location}: error: no error_codes.txt of src/ declares the error code "{code}"'
            for code, location in code_locations.items() if code not in declared_codes]


def check_units(units: list[TranslationUnit], build_directory: Path, job_count: int) -> bool:
    """Prints the findings, and returns True if there is none."""
    CACHE_DIRECTORY.mkdir(parents=True, exist_ok=True)
    declared_codes = {row.partition(" ")[0] for path in ROOT_DIRECTORY.glob("src/*/*/error_codes.txt")
                      for row in path.read_text().splitlines()}
    units_by_source = defaultdict(list)
    # Large files start first, so that none of them runs alone at the end.
    for unit in sorted(units, key=lambda unit: -unit.source.stat().st_size):
        units_by_source[unit.source].append(unit)
    with ThreadPoolExecutor(job_count) as executor:
        findings = set().union(*executor.map(lambda group: check_source(group, build_directory, declared_codes),
                                             units_by_source.values()))
    print(*sorted(findings), f"{len(units_by_source)} sources, {len(findings)} findings", sep="\n")
    return not findings


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("build_directory", type=Path)
    parser.add_argument("--jobs", type=int, required=True)
    arguments = parser.parse_args()
    build_directory = arguments.build_directory.resolve()
    return 0 if check_units(scan_units(build_directory, arguments.jobs), build_directory, arguments.jobs) else 1


if __name__ == "__main__":
    sys.exit(main())
