"""Lets a test that runs as root start its jobs as an ordinary user, as Sluice's users do.

The test keeps root's rights for its rigs and faults. It gets a mount namespace in which that user
exists, and can reach the build wherever it lies. No other process sees any of this.
"""

import atexit
import contextlib
import ctypes
import functools
import os
import re
import stat
import subprocess
import sys
import tempfile
from pathlib import Path

from job_test import BUILD, SLUICE, SOURCE, scratch_folder

NAME = "sluice-tester"
# Each test has its own, since the kernel limits what one user's processes may have together.
ID = 30000 + os.getpid() % 30000
BECOME = {"user": ID, "group": ID, "extra_groups": []}
CLONE_NEWNS, MS_BIND, MS_REC, MS_PRIVATE = 0x20000, 0x1000, 0x4000, 0x40000
_libc = ctypes.CDLL(None, use_errno=True)


def _checked(result):
    if result != 0:
        raise OSError(ctypes.get_errno(), os.strerror(ctypes.get_errno()))


def _mount(source, target, kind="", flags=0, options=""):
    _checked(_libc.mount(os.fsencode(source), os.fsencode(target), kind.encode(),
                         ctypes.c_ulong(flags), options.encode()))


def _open_up(folder):
    """Covers a folder that only its owner can enter by one that all can, with the same entries."""
    covered = os.open(folder, os.O_RDONLY)
    _mount("tmpfs", folder, "tmpfs", options="mode=755")
    for entry in Path(f"/proc/self/fd/{covered}").iterdir():
        try:
            if entry.is_symlink():
                (folder / entry.name).symlink_to(entry.readlink())
                continue
            (folder / entry.name).mkdir() if entry.is_dir() else (folder / entry.name).touch()
            _mount(entry, folder / entry.name, flags=MS_BIND | MS_REC)
        except FileNotFoundError:  # another test's, which has just gone
            continue
    os.close(covered)


def _add_line(table, line):
    copy = scratch_folder(atexit.register) / "table"
    copy.write_text(line + "\n" + Path(table).read_text())
    _mount(copy, table, flags=MS_BIND)


def _prepare():
    _checked(_libc.unshare(CLONE_NEWNS))
    _mount("none", "/", flags=MS_REC | MS_PRIVATE)
    home = Path(tempfile.gettempdir()).resolve()
    for needed in SOURCE, BUILD, home, Path(sys.executable).resolve().parent:
        for folder in *reversed(needed.parents), needed:
            if not folder.stat().st_mode & stat.S_IXOTH:
                _open_up(folder)
    os.chdir(os.getcwd())
    _add_line("/etc/passwd", f"{NAME}:x:{ID}:{ID}::{home}:/bin/sh")
    _add_line("/etc/group", f"{NAME}:x:{ID}:")
    for probe in [SLUICE, "--version"], [sys.executable, "-c", "open(input())"]:
        subprocess.run(probe, input=__file__, text=True, check=True, stdout=subprocess.DEVNULL,
                       **BECOME)


@functools.cache
def is_ready():
    """False if we are not root, or if this host does not let root play another user."""
    if os.geteuid() != 0:
        return False
    os.umask(0o022)
    try:
        _prepare()
    except (OSError, subprocess.CalledProcessError) as error:
        print(f"no ordinary user can run this build here, so root does: {error}", file=sys.stderr)
        return False
    return True


def hide_processes():
    """From now on /proc shows the user only their own, as on many clusters."""
    _mount("proc", "/proc", "proc", options="hidepid=2")


def start(command, cwd, **options):
    """As subprocess.Popen. A command that makes namespaces stays root's."""
    own = 2 if command[0] == "nsenter" else 0  # root takes it to its host
    if not re.search(r"\b(unshare|nsenter|setpriv|netns) ", " ".join(command[own:])):
        _give(cwd)
        if own:
            command = [*command[:own], f"--setuid={ID}", f"--setgid={ID}", *command[own:]]
        else:
            options |= BECOME
    return subprocess.Popen(command, cwd=cwd, **options)


def variables():
    return {"HOME": tempfile.gettempdir(), "USER": NAME, "LOGNAME": NAME}


def _give(folder):
    """With all that the test has put into it, and the terminals and pipes that it has made."""
    for link in Path("/proc/self/fd").iterdir():
        with contextlib.suppress(FileNotFoundError):
            if int(link.name) > 2 and re.match(r"/dev/pts/\d|pipe:", os.readlink(link)):
                os.chown(link, ID, ID)
    for parent, _, names in os.walk(folder):
        for path in parent, *(os.path.join(parent, name) for name in names):
            with contextlib.suppress(FileNotFoundError):  # a running job's
                if os.lstat(path).st_uid == 0:
                    os.lchown(path, ID, ID)
