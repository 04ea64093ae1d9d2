#!/usr/bin/env python3
"""Packs all that a real machine needs into one small archive: a build without its symbols, these
scripts, and libfabric and nftables with the libraries that a plain Debian lacks."""

import argparse
import re
import shutil
import subprocess
import tempfile
from pathlib import Path

HERE = Path(__file__).resolve().parent
BUILT = (
    "bin/sluice",
    "lib/libmpich.so.12",
    "tests/audit_client",
    "bench/main_job",
)
ON_EVERY_MACHINE = re.compile(r"lib(c|m|gcc_s|stdc\+\+)\.so")


def output_of(*command):
    return subprocess.check_output(command, text=True, cwd=HERE)


def libraries_of(path):
    found = map(Path, re.findall(r"=> (/\S+)", output_of("ldd", path)))
    return [each for each in found if not ON_EVERY_MACHINE.match(each.name)]


def fill(kit, build):
    for name in BUILT:
        (kit / name).parent.mkdir(exist_ok=True)
        subprocess.run(["strip", "-o", kit / name, build / name], check=True)
    libfabric = re.search(r"libfabric\.so\.1 .*=> (\S+)", output_of("ldconfig", "-p"))[1]
    nft = shutil.copy(shutil.which("nft"), kit / "bin")
    for library in (libfabric, *libraries_of(libfabric), *libraries_of(nft)):
        shutil.copy(library, kit / "lib")
    (kit / "audit").mkdir()
    for script in HERE.glob("*.py"):
        shutil.copy(script, kit / "audit")
    (kit / "COMMIT").write_text(output_of("git", "describe", "--always", "--dirty", "--exclude=*"))


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("archive", type=Path, help="NAME.tar.xz")
    parser.add_argument("--build", type=Path, default=HERE.parents[1] / "build")
    arguments = parser.parse_args()
    arguments.archive.parent.mkdir(parents=True, exist_ok=True)
    with tempfile.TemporaryDirectory() as folder:
        kit = Path(folder) / "kit"
        kit.mkdir()
        fill(kit, arguments.build)
        subprocess.run(
            ["tar", "-C", folder, "-cJf", arguments.archive.resolve(), "kit"], check=True
        )
    print(f"{arguments.archive}: {arguments.archive.stat().st_size >> 10} KiB")


if __name__ == "__main__":
    main()
