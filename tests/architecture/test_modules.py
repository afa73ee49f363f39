"""Compares the includes and links of src/ with the module table of docs/internals/architecture.md."""

import json
import re
import unittest
from collections import defaultdict
from functools import cache
from pathlib import Path

ROOT = Path(__file__).resolve().parents[2]
SOURCE_DIRECTORY = ROOT / "src"
MODULE_DIRECTORIES = [path for path in SOURCE_DIRECTORY.glob("*/*") if path.is_dir()]
MODULES = {path.name: path for path in MODULE_DIRECTORIES}
# These headers define only data, so a module may include them without linking theirs.
DATA_HEADER_PATTERN = re.compile(r"\w+/settings\.hpp|prover/messages\.hpp")
THREAD_PATTERN = re.compile(r"std::(j?thread|async|\w*mutex|atomic)\b|base/parallel\.hpp")


def read_table_directories():
    """Returns the directory of each module in the table. A row without a group continues the group above it."""
    section = (ROOT / "docs/internals/architecture.md").read_text().split("## Modules")[1]
    directories, group = [], None
    for group_cell, module_cell in re.findall(r"^\|([^|]*)\|([^|]*)\|", section, re.MULTILINE):
        group = group_cell.strip(" `") or group
        directories += [SOURCE_DIRECTORY / group / module for module in re.findall(r"`(\w+)`", module_cell)]
    return directories


def read_direct_links(module):
    arguments = re.search(r"add_module\(([^)]*)\)", (MODULES[module] / "CMakeLists.txt").read_text())[1]
    return set(re.findall(r"proofledger_(\w+)", arguments))


@cache
def collect_linked_modules(module):
    return {module}.union(*map(collect_linked_modules, read_direct_links(module)))


def list_includes(module):
    """Returns (file name, included header, the header's module) for each project include of `module`."""
    return [(path.name, *match) for path in MODULES[module].rglob("*.[ch]pp")
            for match in re.findall(r'^#include "((\w+)/[^"]+)"', path.read_text(), re.MULTILINE)]


class ModuleTest(unittest.TestCase):
    def test_table_lists_each_module_once(self):
        self.assertCountEqual(read_table_directories(), MODULE_DIRECTORIES)
        self.assertCountEqual(MODULES.values(), MODULE_DIRECTORIES, "two groups have a module of the same name")

    def test_clients_link_no_full_node_module(self):
        for directory in (SOURCE_DIRECTORY / "clients").iterdir():
            groups = {MODULES[module].parent.name for module in collect_linked_modules(directory.name)}
            self.assertNotIn("full_node", groups, f"groups that {directory.name} links")

    def test_modules_depend_only_on_earlier_ones(self):
        order = [directory.name for directory in read_table_directories()]
        for index, module in enumerate(order):
            dependencies = read_direct_links(module) | {owner for _, _, owner in list_includes(module)}
            self.assertEqual(dependencies - set(order[:index + 1]), set(), f"later modules that {module} uses")

    def test_included_modules_are_linked(self):
        unlinked = [f"{module}/{name} includes {header}" for module in MODULES
                    for name, header, owner in list_includes(module)
                    if owner not in collect_linked_modules(module) and not DATA_HEADER_PATTERN.fullmatch(header)]
        self.assertEqual(unlinked, [])

    def test_linked_modules_are_included(self):
        for module in MODULES:
            included = {owner for _, _, owner in list_includes(module)}
            self.assertEqual(read_direct_links(module) - included, set(), f"unused links of {module}")

    def test_modules_that_thread_sanitizer_omits_use_no_threads(self):
        presets = json.loads((ROOT / "CMakePresets.json").read_text())["configurePresets"]
        variables = next(preset["cacheVariables"] for preset in presets if preset["name"] == "tsan")
        paths = [path for module in variables["PROOFLEDGER_EXCLUDED_TESTS"].split(";") if module in MODULES
                 for path in MODULES[module].rglob("*.[ch]pp") if THREAD_PATTERN.search(path.read_text())]
        self.assertEqual(paths, [], "remove their modules from PROOFLEDGER_EXCLUDED_TESTS in CMakePresets.json")

    def test_type_names_are_unique(self):
        """All modules share one namespace, and the linker does not report two definitions of a type."""
        headers_by_name = defaultdict(list)
        for path in SOURCE_DIRECTORY.glob("*/*/*.hpp"):
            for name in re.findall(r"^(?:class|struct|enum class) (\w+) (?:final )?[{:]", path.read_text(), re.M):
                headers_by_name[name].append(str(path.relative_to(ROOT)))
        self.assertEqual({name: headers for name, headers in headers_by_name.items() if len(headers) > 1}, {})


if __name__ == "__main__":
    unittest.main()
