#!/usr/bin/env python3
"""Rewrites the index in journal/README.md, with one section for each directory of journal/.

A listed entry keeps its summary, also after a move. A new one gets its title.
"""

import re
from itertools import groupby
from pathlib import Path

JOURNAL_DIRECTORY = Path(__file__).resolve().parents[1] / "journal"
INDEX_PATH = JOURNAL_DIRECTORY / "README.md"
KINDS = ["decisions", "measurements", "reviews", "bugs"]
ENTRY_PATTERN = re.compile(r"^- \[([^]]+)\]\([^)]+\): (.*)$", re.MULTILINE)


def format_entry(path: Path, summaries: dict[str, str]) -> str:
    summary = summaries.get(path.stem) or path.read_text().partition("\n")[0].removeprefix("# ")
    return f"- [{path.stem}]({path.relative_to(JOURNAL_DIRECTORY)}): {summary}\n"


def main() -> None:
    if unsorted_paths := sorted(set(JOURNAL_DIRECTORY.glob("*.md")) - {INDEX_PATH}):
        raise SystemExit(f"{unsorted_paths[0]} is in none of the directories {', '.join(KINDS)}")
    previous_index = INDEX_PATH.read_text()
    summaries = dict(ENTRY_PATTERN.findall(previous_index))
    index = previous_index.partition("\n## ")[0]
    for kind in KINDS:
        paths = sorted((JOURNAL_DIRECTORY / kind).rglob("*.md"), key=lambda path: (path.parent, path.name))
        for directory, entry_paths in groupby(paths, key=lambda path: path.parent):
            index += f"\n## {directory.relative_to(JOURNAL_DIRECTORY)}\n\n"
            index += "".join(format_entry(path, summaries) for path in entry_paths)
    INDEX_PATH.write_text(index)


if __name__ == "__main__":
    main()
