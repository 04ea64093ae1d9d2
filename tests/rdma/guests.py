"""Two emulated machines with two cables between them, as in a cluster: eth0 is for the job's links,
and eth1 belongs to a Soft-RoCE device.

They see this machine's files, read-only, and share one folder with it. The cables are Unix sockets
and the guests have no other network, so none of their traffic can leave this machine.
"""

import shutil
import subprocess
from pathlib import Path

from job_test import BUILD
from processes import wait_until

SYSTEM = (BUILD / "tools" / "guest").resolve()  # see tools/unpack-guest-kernel
CABLES = ("eth0", "eth1")
PATIENCE_SECONDS = 600  # an emulated processor is 10 to 50 times slower than its host


def make_initial_files(folder):
    """Returns an initramfs with just enough to mount the host's files."""
    root = folder / "initramfs"
    for name in ("bin", "boot-modules"):
        (root / name).mkdir(parents=True)
    shutil.copy(SYSTEM / "bin/busybox", root / "bin")
    shutil.copy(Path(__file__).with_name("init"), root)
    (version,) = (SYSTEM / "lib/modules").iterdir()
    steps = subprocess.check_output(
        ["/sbin/modprobe", "--dirname", SYSTEM, "--set-version", version.name, "--show-depends",
         "--all", "virtio_pci", "9pnet_virtio", "9p"], text=True)
    modules = dict.fromkeys(line.split()[1] for line in steps.splitlines())
    for position, module in enumerate(modules):
        shutil.copy(module, root / "boot-modules" / f"{position:02}.ko")
    subprocess.run("find . | cpio --quiet --create --format newc > ../initramfs.cpio", shell=True,
                   cwd=root, check=True)
    return folder / "initramfs.cpio"


class Command:
    """A shell command in a guest, whose output and exit code appear in the shared folder."""

    def __init__(self, guest, text, stem):
        self.guest, self.text, self.stem = guest, text, stem
        self.log, self.ending = stem.with_suffix(".output"), stem.with_suffix(".code")

    @property
    def output(self):
        return self.log.read_text(errors="replace") if self.log.exists() else ""

    def has_ended(self):
        self.guest.check_running()
        return self.ending.exists() and self.ending.read_text().endswith("\n")

    def wait(self, seconds=PATIENCE_SECONDS):
        """Returns the exit code."""
        try:
            wait_until(self.has_ended, seconds, self.text)
        except AssertionError as error:
            raise AssertionError(f"{error}\n{self.output[-3000:]}") from None
        return int(self.ending.read_text())


class Guest:
    def __init__(self, number, folder, initial_files):
        self.number, self.address = number, f"192.0.2.{number + 1}"
        self.shared, self.console = folder / "shared", folder / f"guest{number}.console"
        self.commands = []
        (kernel,) = SYSTEM.glob("boot/vmlinuz-*")
        settings = (f"console=ttyS0 quiet panic=-1 mitigations=off tsc=reliable init_on_alloc=0 number={number} "
                    f"address={self.address} shared={self.shared} modules={SYSTEM}/lib/modules")
        command = [
            "setpriv", "--pdeathsig", "KILL",  # so that not even a killed test leaves it behind
            "qemu-system-x86_64", "-nodefaults", "-display", "none", "-serial", "stdio",
            # This processor has no instructions for GMAC, which are slow to emulate.
            "-no-reboot", "-accel", "tcg", "-cpu", "Nehalem", "-smp", "4", "-m", "2G",
            "-kernel", kernel, "-initrd", initial_files, "-append", settings,
            "-virtfs", "local,path=/,mount_tag=host,security_model=none,readonly=on,multidevs=remap",
            "-virtfs", f"local,path={self.shared},mount_tag=shared,security_model=none",
        ]
        for cable in CABLES:
            command += [
                "-netdev", f"stream,id={cable},addr.type=unix,addr.path={folder / cable},"
                           f"server={'off' if number else 'on'}",
                "-device", f"virtio-net-pci,netdev={cable},romfile=,"
                           f"mac=02:00:00:00:0{CABLES.index(cable)}:0{number + 1}"]
        with open(self.console, "w") as console:
            self.emulator = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=console,
                                             stderr=console, text=True)

    def check_running(self):
        if self.emulator.poll() is not None:
            raise RuntimeError(f"guest {self.number} ended:\n{self.console.read_text()[-3000:]}")

    def wait_for_file(self, path):
        wait_until(lambda: self.check_running() or path.exists(), PATIENCE_SECONDS, path)

    def start(self, text):
        stem = self.shared / f"command-{self.number}-{len(self.commands)}"
        stem.write_text(f"echo $$ > {stem}.group\n{text}\n")
        print(stem, file=self.emulator.stdin, flush=True)
        self.commands.append(Command(self, text, stem))
        return self.commands[-1]

    def run(self, text):
        """Returns the output of a command that must succeed."""
        command = self.start(text)
        if command.wait() != 0:
            raise AssertionError(f"in guest {self.number}, {text} failed:\n{command.output}")
        return command.output

    def reset(self):
        """Ends the commands that a failed test has left running, and removes firewall rules."""
        for command in [each for each in self.commands if not each.has_ended()]:
            self.start(f"kill -HUP -- -$(< {command.stem}.group)")
            command.wait()
        self.run("nft flush ruleset")

    def power_off(self):
        self.emulator.kill()
        self.emulator.communicate()


def boot_pair(folder, add_cleanup):
    (folder / "shared").mkdir()
    initial_files = make_initial_files(folder)
    guests = []
    for number in range(2):
        guests.append(Guest(number, folder, initial_files))
        add_cleanup(guests[-1].power_off)
        guests[0].wait_for_file(folder / CABLES[-1])
    for guest in guests:
        guest.wait_for_file(guest.shared / f"guest{guest.number}.booted")
    return guests
