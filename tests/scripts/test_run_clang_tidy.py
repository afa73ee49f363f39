import os
import subprocess
import tempfile
import unittest
from pathlib import Path

from sample_project import create_project


class RunClangTidyTest(unittest.TestCase):
    def setUp(self):
        self.directory = Path(self.enterContext(tempfile.TemporaryDirectory()))
        self.root = create_project(self.directory / "first")

    def run_tidy(self, root, expected_exit_code=0):
        result = subprocess.run(["python3", "-B", "scripts/run_clang_tidy.py", "build", "--jobs", "1"], cwd=root,
                                env={**os.environ, "XDG_CACHE_HOME": str(self.directory / "cache")},
                                capture_output=True, text=True)
        self.assertEqual(result.returncode, expected_exit_code, result.stdout + result.stderr)
        return result.stdout

    def append_text(self, name, text):
        (self.root / name).write_text((self.root / name).read_text() + text + "\n")

    def replace_text(self, name, original, replacement):
        (self.root / name).write_text((self.root / name).read_text().replace(original, replacement))

    def read_cache_times(self):
        return {path: path.stat().st_mtime_ns for path in self.directory.glob("cache/proofledger/clang-tidy/*")}

    def test_another_checkout_uses_the_cache(self):
        self.run_tidy(self.root)
        cache_times = self.read_cache_times()
        self.assertEqual(len(cache_times), 5)
        self.run_tidy(create_project(self.directory / "second"))
        self.assertEqual(self.read_cache_times(), cache_times)

    def test_removed_nolint_comment_of_an_indirect_header_fails_every_run(self):
        self.append_text("src/group/low/low.hpp", "void BadName();  // NOLINT")
        self.run_tidy(self.root)
        self.replace_text("src/group/low/low.hpp", "// NOLINT", "")
        for _ in range(2):
            self.assertIn("5 sources, 4 findings", self.run_tidy(self.root, 1))

    def test_changed_configuration_is_applied(self):
        self.run_tidy(self.root)
        self.replace_text(".clang-tidy", "ClassCase: CamelCase", "ClassCase: lower_case")
        self.assertIn("readability-identifier-naming", self.run_tidy(self.root, 1))

    def test_misspelled_error_code_in_a_comparison_fails_until_it_is_declared(self):
        self.append_text("src/group/low/low.cpp",
                         'bool is_corrupt(proofledger::ErrorCode code) { return code == "corupt"; }')
        for _ in range(2):
            self.assertRegex(self.run_tidy(self.root, 1), r'low.cpp:2: error: .* "corupt"')
        self.append_text("src/group/low/error_codes.txt", "corupt")
        self.run_tidy(self.root)
