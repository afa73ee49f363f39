#!/usr/bin/env python3
"""Updates the index in journal/README.md from the files of journal/.

A listed entry keeps its section and summary, also after a move. A new one is added to the last section with its title.
"""

import re
from pathlib import Path

JOURNAL_DIRECTORY = Path(__file__).resolve().parents[1] / "journal"
INDEX_PATH = JOURNAL_DIRECTORY / "README.md"
NEW_SECTION_HEADING = "## Recent entries"
ENTRY_PATTERN = re.compile(r"^- \[([^]]+)\]\([^)]+\): (.*)\n", re.MULTILINE)


def format_entry(path: Path, summary: str) -> str:
    return f"- [{path.stem}]({path.relative_to(JOURNAL_DIRECTORY)}): {summary}\n"


def main() -> None:
    unlisted_paths = {path.stem: path for path in sorted(JOURNAL_DIRECTORY.rglob("*.md")) if path != INDEX_PATH}

    def update_entry(match: re.Match[str]) -> str:
        path = unlisted_paths.pop(match[1], None)
        return format_entry(path, match[2]) if path else ""

    index = ENTRY_PATTERN.sub(update_entry, INDEX_PATH.read_text())
    if unlisted_paths and NEW_SECTION_HEADING not in index:
        index += f"\n{NEW_SECTION_HEADING}\n\n"
    for path in unlisted_paths.values():
        index += format_entry(path, path.read_text().partition("\n")[0].removeprefix("# "))
    INDEX_PATH.write_text(index)


if __name__ == "__main__":
    main()
