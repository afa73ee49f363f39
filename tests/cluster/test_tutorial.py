"""Runs the commands of each tutorial in order, and finds the lines of each output block in what they print."""

import os
import re
import subprocess
from pathlib import Path

from harness import BIN_DIRECTORY, TIMEOUT_SECONDS, ClusterTestCase
from python_package import install_wheel

SOURCE_DIRECTORY = Path(__file__).resolve().parents[2]


class TutorialTest(ClusterTestCase):
    def test_commands_print_what_the_page_shows(self):
        self.assert_page_runs("tutorial.md")

    def test_day_of_a_payouts_network(self):
        install_wheel(self.get_path("environment"))
        self.assert_page_runs("go-live.md", self.get_path("environment/bin"))

    def assert_page_runs(self, name, *program_directories):
        self.workspace.add_cluster("ledger")
        search_path = os.pathsep.join(map(str, [BIN_DIRECTORY, *program_directories, os.environ["PATH"]]))
        environment = {**os.environ, "PATH": search_path, "EXAMPLES": SOURCE_DIRECTORY / "examples"}
        page = (SOURCE_DIRECTORY / "docs/use" / name).read_text()
        blocks = re.findall(r"^```(\w*)\n(.*?)^```$", page, re.MULTILINE | re.DOTALL)
        self.assertEqual({language for language, _ in blocks}, {"sh", "text"})
        output_lines = []
        for language, text in blocks:
            if language == "sh":
                result = subprocess.run(["bash", "-euo", "pipefail", "-c", text], cwd=self.workspace.directory,
                                        env=environment, capture_output=True, text=True, timeout=TIMEOUT_SECONDS)
                self.assertEqual(result.returncode, 0, f"{text}\n{result.stdout}\n{result.stderr}")
                output_lines = result.stdout.splitlines()
            else:
                for line in text.splitlines():
                    self.assertIn(line, output_lines)
