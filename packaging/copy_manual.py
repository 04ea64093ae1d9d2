"""copy_manual.py SOURCE TARGET: copies the manual. A link to a file that is not part of it, such as
a test or the journal, would be dead there, so it becomes that file's name in the source."""

import os
import re
import shutil
import sys
from pathlib import Path

LINK = re.compile(r"!?\[(?P<words>[^\]]*)\]\((?P<path>[^)#:\s]+)(#[^)]*)?\)")


def spell_out_dead_links(page: Path, manual: Path) -> None:
    def replace(link: re.Match[str]) -> str:
        name = os.path.relpath(page.parent / link["path"], manual)
        if (manual / name).exists():
            return link[0]
        if link["words"].strip("`") == name:
            return f"`{name}` in the source"
        return f"{link['words']} (`{name}` in the source)"

    page.write_text(LINK.sub(replace, page.read_text("utf-8")), "utf-8")


def main(source: Path, manual: Path) -> None:
    shutil.rmtree(manual, ignore_errors=True)
    shutil.copytree(source / "docs", manual / "docs")
    for name in "README.md", "CHANGELOG.md":
        shutil.copy(source / name, manual)
    for page in manual.rglob("*.md"):
        spell_out_dead_links(page, manual)


if __name__ == "__main__":
    main(Path(sys.argv[1]), Path(sys.argv[2]))
