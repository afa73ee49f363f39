"""Runs the commands of docs/use/tutorial.md in order, and finds the lines of each output block in what they print."""

import os
import re
import subprocess
from pathlib import Path

from harness import BIN_DIRECTORY, TIMEOUT_SECONDS, ClusterTestCase

TUTORIAL_FILE = Path(__file__).parents[2] / "docs/use/tutorial.md"


class TutorialTest(ClusterTestCase):
    def test_commands_print_what_the_page_shows(self):
        self.workspace.add_cluster("ledger")
        environment = {**os.environ, "PATH": f"{BIN_DIRECTORY}{os.pathsep}{os.environ['PATH']}"}
        blocks = re.findall(r"^```(\w*)\n(.*?)^```$", TUTORIAL_FILE.read_text(), re.MULTILINE | re.DOTALL)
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
