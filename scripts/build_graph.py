"""The dependencies of a configured build directory: the headers of each object, and the objects of each program."""

import json
import os
import re
import shlex
import subprocess
import sys
from functools import cache
from pathlib import Path
from typing import NamedTuple

ROOT_DIRECTORY = Path(__file__).resolve().parents[1]


class TranslationUnit(NamedTuple):
    source: Path
    # Relative to the build directory, as Ninja names it.
    object_name: str
    command: str
    # The source and every file that it includes, directly or not.
    input_files: frozenset[Path]


@cache
def parse_make_path(text: str) -> Path:
    return Path(os.path.normpath(re.sub(r"\\(.)", r"\1", text)))


def scan_units(build_directory: Path, job_count: int) -> list[TranslationUnit]:
    """Returns the C++ units. Ninja's own log of headers would omit those that are not compiled yet."""
    database_path = build_directory / "compile_commands.json"
    scan = subprocess.run(["clang-scan-deps-22", "-compilation-database", database_path, "-j", str(job_count)],
                          stdout=subprocess.PIPE, text=True)
    if scan.returncode != 0:
        sys.exit(f"error: the preprocessor failed for a file of {database_path}")
    rules = dict(rule.split(": ", 1) for rule in scan.stdout.replace("\\\n", " ").splitlines())
    units = []
    for entry in json.loads(database_path.read_text()):
        if entry["file"].endswith(".cpp"):
            arguments = shlex.split(entry["command"])
            object_name = arguments[arguments.index("-o") + 1]
            input_files = frozenset(map(parse_make_path, re.findall(r"(?:\\.|\S)+", rules[object_name])))
            units.append(TranslationUnit(Path(entry["file"]), object_name, entry["command"], input_files))
    return units


def read_program_inputs(build_directory: Path) -> dict[str, set[str]]:
    """Returns the direct and indirect inputs of each executable, by its Ninja target."""
    def run_ninja_tool(*arguments: str) -> str:
        return subprocess.check_output(["ninja", "-t", *arguments], cwd=build_directory, text=True)

    programs = re.findall(r"^(.+): CXX_EXECUTABLE_LINKER", run_ninja_tool("targets", "all"), re.MULTILINE)
    return {program: set(run_ninja_tool("inputs", program).splitlines()) for program in programs}
