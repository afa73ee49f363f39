"""Compares the error codes of the C++ sources with those that the modules declare in error_codes.txt."""

import re
import unittest
from pathlib import Path

ROOT = Path(__file__).resolve().parents[2]
DECLARATIONS = {path: path.read_text().split() for path in ROOT.glob("src/*/*/error_codes.txt")}
USE_PATTERN = re.compile(
    r'(?:\bmake_(?:retryable_)?error\(|\b(?:Query)?Error(?: \w+)?\{|\bErrorCode(?:\(| \w+ =)'
    r'|(?:\.|->|error_)code [!=]=)'
    r'\s*"([a-z0-9_]+)"')


def read_sources(directory):
    """Returns the text of each C++ file without its comment lines."""
    return {path: re.sub(r"(?m)^\s*//.*", "", path.read_text()) for path in (ROOT / directory).rglob("*.[ch]pp")}


class ErrorCodeTest(unittest.TestCase):
    def test_used_codes_are_declared(self):
        declared_codes = set().union(*DECLARATIONS.values())
        undeclared = [f"{path.relative_to(ROOT)}: {code}" for path, text in read_sources("src").items()
                      for code in USE_PATTERN.findall(text) if code not in declared_codes]
        self.assertEqual(undeclared, [], "correct the spelling, or add the code to the module's error_codes.txt")

    def test_declared_codes_are_used(self):
        literals = set(re.findall(r'"(\w+)"', "".join(read_sources("src").values())))
        unused = [f"{path.relative_to(ROOT)}: {code}" for path, codes in DECLARATIONS.items()
                  for code in codes if code not in literals]
        self.assertEqual(unused, [], "never rename a code; delete its declaration only if its cause no longer exists")


if __name__ == "__main__":
    unittest.main()
