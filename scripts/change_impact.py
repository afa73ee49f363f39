"""Selects the C++ objects, programs, sources and tests that `make check` covers for a set of changed files."""

import re
from functools import cache
from pathlib import Path
from typing import NamedTuple

from build_graph import TranslationUnit


class Selection(NamedTuple):
    build_targets: set[str]
    linted_units: list[TranslationUnit]
    test_programs: set[str]
    test_suites: set[str]
    # Test programs that link changed code and have suites that are not selected.
    remaining_test_programs: set[str]


@cache
def list_test_suites(source: Path) -> frozenset[str]:
    return frozenset(re.findall(r"^\w*TEST(?:_F|_P|_PROP)?\(\s*(\w+),", source.read_text(), re.MULTILINE))


def includes_directly(source: Path, headers: set[Path]) -> bool:
    names = re.findall(r'^#include "(.+)"', source.read_text(), re.MULTILINE)
    return any(header.match(name) for header in headers for name in names)


def find_module_directory(path: Path) -> Path | None:
    return next((directory for directory in path.parents if (directory / "CMakeLists.txt").exists()), None)


def list_affected_units(changed_files: set[Path], units: list[TranslationUnit]) -> list[TranslationUnit]:
    """A CMake file, a deleted source or an embedded page is no unit's input, and affects its whole module."""
    input_files = set().union(*(unit.input_files for unit in units))
    module_directories = {find_module_directory(path) for path in changed_files - input_files
                          if any(map(path.match, ["*.cmake", "CMake*", "*.cpp", "page/*"]))}
    return [unit for unit in units
            if unit.input_files & changed_files or module_directories.intersection(unit.source.parents)]


def list_linted_units(changed_files: set[Path], units: list[TranslationUnit]) -> list[TranslationUnit]:
    """Returns the changed sources, and for each changed header that none of them includes, one source that does."""
    sources = {unit.source for unit in units} & changed_files
    for path in sorted(changed_files):
        includers = [unit for unit in units if path in unit.input_files]
        if includers and not any(unit.source in sources for unit in includers):
            sources.add(min(includers, key=lambda unit: (unit.source.stem != path.stem, len(unit.input_files))).source)
    return [unit for unit in units if unit.source in sources]


def select_targets(changed_files: set[Path], units: list[TranslationUnit], program_inputs: dict[str, set[str]],
                   includes_dependents: bool) -> Selection:
    """Without `includes_dependents`, selects only the tests that are changed, belong to a changed module, or directly
    include a changed header or the header of a changed source."""
    affected_units = list_affected_units(changed_files, units)
    objects = {unit.object_name for unit in affected_units}
    affected_programs = {program for program, inputs in program_inputs.items() if inputs & objects}
    changed_code = {path for path in changed_files if path.suffix in (".cpp", ".hpp")}
    headers = {path.with_suffix(".hpp") for path in changed_code}
    module_programs = {f"test-bin/{directory.name}_tests" for path in changed_code
                       if (directory := find_module_directory(path)) and directory.parent.parent.name == "src"}

    test_programs, test_suites, remaining_test_programs = set(), set[str](), set()
    for program in (program for program in affected_programs if program.startswith("test-bin/")):
        for unit in units:
            if unit.object_name not in program_inputs[program] or not list_test_suites(unit.source):
                continue
            if (includes_dependents or program in module_programs or unit.source in changed_files
                    or includes_directly(unit.source, headers & unit.input_files)):
                test_programs.add(program)
                test_suites |= list_test_suites(unit.source)
            else:
                remaining_test_programs.add(program)

    return Selection(
        build_targets=objects | (affected_programs if includes_dependents else test_programs),
        linted_units=affected_units if includes_dependents else list_linted_units(changed_files, units),
        test_programs=test_programs, test_suites=test_suites, remaining_test_programs=remaining_test_programs)
