"""Faults that a real machine makes in its own network. They touch only packets to and from the
job's other machines, and never those of the spared ports."""

import os
import subprocess
import time

# A fault lasts while its set has elements. The kernel removes those, so that a cut is exact on a
# busy machine, and heals even if the script is killed.
RULES = """
table ip sluice_audit {
  set deaf { type ipv4_addr; flags timeout; }
  set mute { type ipv4_addr; flags timeout; }
  set resetting { type ipv4_addr; flags timeout; }
  set lossy { type ipv4_addr; flags timeout; }
  chain arriving {
    type filter hook input priority 0;
    %(spare)s
    ip saddr @deaf drop
    ip saddr @resetting tcp flags & rst == 0 numgen random mod 200 == 0 reject with tcp reset
    ip saddr @lossy ip protocol udp numgen random mod 20 == 0 drop
  }
  chain leaving {
    type filter hook output priority 0;
    %(spare)s
    ip daddr @mute drop
  }
}
"""
REMOVE_RULES = "table ip sluice_audit {}\ndelete table ip sluice_audit\n"


def succeeds(*command, script="", environment=None):
    try:
        result = subprocess.run(
            command, input=script, text=True, capture_output=True, env=environment
        )
    except OSError:
        return False
    return result.returncode == 0


class Nftables:
    """Each fault returns when it is over, and says whether it could be made."""

    name = "nftables"

    def __init__(self, build, spared_ports):
        carried = build / "bin/nft"
        self.program = carried if carried.exists() else "nft"
        self.environment = os.environ | {"LD_LIBRARY_PATH": str(build / "lib")}
        self.spare = "\n".join(
            f"meta l4proto {{ tcp, udp }} th {end} {port} accept"
            for port in spared_ports
            for end in ("sport", "dport")
        )

    def nft(self, script):
        return succeeds(self.program, "-f", "-", script=script, environment=self.environment)

    def prepare(self):
        return self.nft(REMOVE_RULES + RULES % {"spare": self.spare})

    def hold(self, sets, peers, seconds):
        elements = ", ".join(f"{peer} timeout {round(seconds * 1000)}ms" for peer in peers)
        is_made = self.nft(
            "".join(f"add element ip sluice_audit {name} {{ {elements} }}\n" for name in sets)
        )
        time.sleep(seconds)
        return is_made

    def cut(self, peers, seconds, both_ways):
        return self.hold(("deaf", "mute") if both_ways else ("deaf",), peers, seconds)

    def reset(self, peers, seconds):
        return self.hold(("resetting",), peers, seconds)

    def lose_datagrams(self, peers, seconds):
        return self.hold(("lossy",), peers, seconds)

    def close(self):
        self.nft(REMOVE_RULES)


class Iproute:
    """For a kernel without nftables. A cut stops only what leaves, and cannot spare a port."""

    name = "iproute2"

    def __init__(self, spared_ports):
        self.spare = "".join(f" and sport != :{each} and dport != :{each}" for each in spared_ports)
        self.cut_off = []

    def routes(self, verb):
        script = "".join(f"route {verb} blackhole {peer}/32\n" for peer in self.cut_off)
        return succeeds("ip", "-force", "-batch", "-", script=script)

    def cut(self, peers, seconds, both_ways):
        self.cut_off, end = peers, time.time() + seconds
        is_made = self.routes("add")
        time.sleep(max(0, end - time.time()))
        self.close()
        return is_made

    def reset(self, peers, seconds):
        """`ss` lists the connections that it has closed, and closes none where it cannot."""
        wanted = f"( {' or '.join(f'dst {peer}' for peer in peers)} ){self.spare}"
        closed, end = "", time.time() + seconds
        while time.time() < end - 1:
            command = ("ss", "-KHtn", "state", "established", wanted)
            closed += subprocess.run(command, capture_output=True, text=True).stdout
            time.sleep(1)
        return bool(closed)

    def lose_datagrams(self, peers, seconds):
        """Not to be had, so a pass goes without it."""
        return None

    def close(self):
        self.routes("delete")
        self.cut_off = []


def best_available(build, spared_ports, without_nftables):
    nftables = Nftables(build, spared_ports)
    return nftables if not without_nftables and nftables.prepare() else Iproute(spared_ports)
