import tempfile
import unittest
from pathlib import Path

from build_graph import read_program_inputs, scan_units
from change_impact import select_targets
from sample_project import create_project


class ChangeImpactTest(unittest.TestCase):
    @classmethod
    def setUpClass(cls):
        cls.root = create_project(Path(cls.enterClassContext(tempfile.TemporaryDirectory())) / "path with spaces")
        cls.units = scan_units(cls.root / "build", 1)
        cls.program_inputs = read_program_inputs(cls.root / "build")

    def assert_selection(self, changed_name, targets, linted_sources, suites, includes_dependents=False):
        selection = select_targets({self.root / changed_name}, self.units, self.program_inputs, includes_dependents)
        self.assertCountEqual([Path(target).name.partition(".")[0] for target in selection.build_targets], targets)
        self.assertCountEqual([unit.source.stem for unit in selection.linted_units], linted_sources)
        self.assertCountEqual(selection.test_suites, suites)
        return selection

    def test_page_selects_nothing(self):
        self.assert_selection("README.md", [], [], [])

    def test_test_source_selects_only_its_suites(self):
        self.assert_selection("tests/direct_test.cpp", ["direct_test", "high_tests"], ["direct_test"], ["DirectTest"])

    def test_source_selects_its_module_and_the_direct_includers_of_its_header(self):
        selection = self.assert_selection("src/group/low/low.cpp", ["low", "low_tests", "high_tests"], ["low"],
                                          ["LowTest", "DirectTest"])
        self.assertEqual(selection.remaining_test_programs, {"test-bin/high_tests"})

    def test_header_compiles_every_includer_and_lints_one(self):
        self.assert_selection("src/group/low/low.hpp",
                              ["low", "high", "direct_test", "indirect_test", "low_tests", "high_tests"], ["low"],
                              ["LowTest", "DirectTest"])

    def test_dependents_include_every_suite_that_links_the_source(self):
        self.assert_selection("src/group/low/low.cpp", ["low", "low_tests", "high_tests"], ["low"],
                              ["LowTest", "DirectTest", "IndirectTest"], includes_dependents=True)

    def test_deleted_source_selects_its_module(self):
        self.assert_selection("src/group/high/deleted.cpp", ["high", "high_tests"], [], ["DirectTest", "IndirectTest"])
