#!/usr/bin/env python3
"""Checks that each relative link in the Markdown files names an existing file and, if it has an anchor, a heading."""

import re
import sys
from collections.abc import Iterator
from pathlib import Path

ROOT_DIRECTORY = Path(__file__).resolve().parents[1]
PAGE_PATTERNS = ["*.md", "docs/**/*.md", "journal/**/*.md", "sdk/*.md", "sdk/store-export/*.md"]


def read_without_code_blocks(page: Path) -> str:
    return re.sub(r"^```.*?^```", "", page.read_text(), flags=re.DOTALL | re.MULTILINE)


def list_anchors(page: Path) -> list[str]:
    headings = re.findall(r"^#+ (.*)", read_without_code_blocks(page), flags=re.MULTILINE)
    return [re.sub(r"[^\w -]", "", heading.lower()).replace(" ", "-") for heading in headings]


def find_broken_links(page: Path) -> Iterator[str]:
    for link in re.findall(r"\]\((?!https?:)([^)\s]+)\)", read_without_code_blocks(page)):
        path, _, anchor = link.partition("#")
        target = page.parent / path if path else page
        if not target.exists() or (anchor and anchor not in list_anchors(target)):
            yield link


def main() -> int:
    pages = sorted(page for pattern in PAGE_PATTERNS for page in ROOT_DIRECTORY.glob(pattern))
    errors = [f"{page.relative_to(ROOT_DIRECTORY)}: broken link {link}"
              for page in pages for link in find_broken_links(page)]
    print(*errors, f"{len(pages)} pages, {len(errors)} broken links", sep="\n")
    return 1 if errors else 0


if __name__ == "__main__":
    sys.exit(main())
