"""Machines as network namespaces on a bridge, where nftables cuts and corrupts what passes."""

import itertools
import os
import subprocess
import time

RULES = """
table bridge audit {
  set cut { type ifname . ifname; flags timeout; }
  chain passing {
    type filter hook forward priority 0;
    iifname . oifname @cut drop
    jump spoil
  }
  chain spoil {}
}
"""

RESETS = """
table ip resets {
  chain arriving {
    type filter hook input priority 0;
    ip protocol tcp numgen random mod %d == 0 reject with tcp reset
  }
}
"""


# A connection between two ranks uses the links' port, and is known by the start of its greeting.
# Packets that belong to one pass through the chain `ranks`, those of a lane through `lanes`, and all
# other TCP through `links`.
# The connections of libfabric's providers use other ports. They too are between ranks, so they pass
# through `ranks`, and before that through `provider`.
PATHS = """
table ip paths {
  set dialers { type ipv4_addr . inet_service . ipv4_addr; flags dynamic; size 65535; }
  set lane_dialers { type ipv4_addr . inet_service . ipv4_addr; flags dynamic; size 65535; }
  chain ranks {}
  chain lanes {}
  chain provider {}
  chain links {}
  chain datagrams {}
  chain own_datagrams {}
  chain learn {
    tcp flags syn delete @dialers { ip saddr . tcp sport . ip daddr }
    tcp dport 7001 @th,256,64 0x736c756963655231 add @dialers { ip saddr . tcp sport . ip daddr }
    tcp flags syn delete @lane_dialers { ip saddr . tcp sport . ip daddr }
    tcp dport 7001 @th,256,64 0x736c756963654e31 add @lane_dialers { ip saddr . tcp sport . ip daddr }
  }
  chain leaving {
    type filter hook output priority 0;
    ip protocol udp goto own_datagrams
    jump learn
  }
  chain arriving {
    type filter hook input priority 0;
    ip protocol udp goto datagrams
    jump learn
    ip saddr . tcp sport . ip daddr @dialers goto ranks
    ip daddr . tcp dport . ip saddr @dialers goto ranks
    ip saddr . tcp sport . ip daddr @lane_dialers goto lanes
    ip daddr . tcp dport . ip saddr @lane_dialers goto lanes
    tcp sport != 7000-7001 tcp dport != 7000-7001 jump provider
    tcp sport != 7000-7001 tcp dport != 7000-7001 goto ranks
    ip protocol tcp goto links
  }
}
"""


def is_possible():
    return (
        subprocess.run("unshare -n nft list ruleset", shell=True, capture_output=True).returncode
        == 0
    )


class Namespace:
    """Lasts as long as the pipe to its one process, so not even a killed audit leaves it behind."""

    def __init__(self):
        self.holder = subprocess.Popen(["unshare", "-n", "cat"], stdin=subprocess.PIPE)
        self.path = f"/proc/{self.holder.pid}/ns/net"
        while os.readlink(self.path) == os.readlink("/proc/self/ns/net"):
            time.sleep(0.005)
        self.prefix = ["nsenter", f"--net={self.path}"]

    def run(self, *command, script):
        subprocess.run([*self.prefix, *command], input=script, text=True, check=True)

    def ip(self, *lines):
        self.run("ip", "-batch", "-", script="\n".join(lines))

    def nft(self, script):
        self.run("nft", "-f", "-", script=script)


class Network:
    def __init__(self, hosts, mtu):
        self.switch = Namespace()
        self.hosts = [Namespace() for _ in range(hosts)]
        self.switch.ip("link add name switch type bridge", "link set dev switch up")
        for number, host in enumerate(self.hosts):
            self.switch.ip(
                f"link add name port{number} mtu {mtu} type veth "
                f"peer name eth0 mtu {mtu} netns {host.holder.pid}",
                f"link set dev port{number} master switch up",
            )
            host.ip(
                f"address add {self.address(number)}/24 dev eth0",
                "link set dev eth0 up",
                "link set dev lo up",
            )
        self.switch.nft(RULES)

    def tell_paths_apart(self):
        """Must come before the job starts."""
        for host in self.hosts[:-1]:
            host.nft(PATHS)

    def filter_paths(self, rules, machines=None):
        """Replaces the rule of each of the chains of PATHS that `rules` names."""
        script = "".join(
            f"flush chain ip paths {chain}\n" + (f"add rule ip paths {chain} {rule}\n" * bool(rule))
            for chain, rule in rules.items()
        )
        for number in machines or range(len(self.hosts) - 1):
            self.hosts[number].nft(script)

    def counted_on_lanes(self, machine):
        """The packets that have met a `counter` in that machine's rule for lanes."""
        command = [*self.hosts[machine].prefix, "nft", "list chain ip paths lanes"]
        words = subprocess.check_output(command, text=True).split()
        return sum(int(count) for word, count in zip(words, words[1:]) if word == "packets")

    @staticmethod
    def address(number):
        return f"192.0.2.{number + 1}"

    def cut(self, senders, receivers, seconds, both_ways):
        """The kernel itself ends the cut, so it is exact however busy this machine is."""
        pairs = list(itertools.product(senders, receivers))
        pairs += [pair[::-1] for pair in pairs] if both_ways else []
        timeout = f"timeout {round(seconds * 1000)}ms" if seconds else ""
        elements = ", ".join(f'"port{one}" . "port{other}" {timeout}' for one, other in pairs)
        self.switch.nft(f"add element bridge audit cut {{ {elements} }}")

    def spoil(self, rule, seconds):
        self.switch.nft(f"add rule bridge audit spoil {rule}")
        if seconds:
            time.sleep(seconds)
            self.switch.nft("flush chain bridge audit spoil")

    def reset_connections(self, seconds, one_in):
        """Every host answers some of its packets with a reset."""
        for host in self.hosts[:-1]:
            host.nft(RESETS % one_in)
        time.sleep(seconds)
        for host in self.hosts[:-1]:
            host.nft("delete table ip resets")

    def close(self):
        for namespace in (self.switch, *self.hosts):
            namespace.holder.communicate()
