"""Pretend machines: network namespaces on a bridge, inside a namespace of the test's own.

Nothing here can reach a real network, and all of it vanishes with the test's processes.
"""

import ctypes
import json
import os
import subprocess
import time
import unittest
from pathlib import Path

import processes

CLONE_NEWUSER, CLONE_NEWNET = 0x10000000, 0x40000000
SUBNET = "192.0.2.0/24"
HUB = "192.0.2.254"  # the test's own address, from which it plays the stranger
TRUNKS = ("trunk_out", "trunk_back")  # the cable's ends: toward the far rack, and from it
IS_REAL_ROOT = os.geteuid() == 0
os.environ["PATH"] += ":/usr/sbin:/sbin"


def run(*command, script=None):
    return subprocess.run(command, input=script, text=True, check=True,
                          stdout=subprocess.PIPE).stdout


def isolate():
    """Moves this process into a network of its own, with loopback only."""
    uid, gid = os.geteuid(), os.getegid()
    flags = CLONE_NEWNET | (0 if uid == 0 else CLONE_NEWUSER)
    if ctypes.CDLL(None).unshare(flags) != 0:
        raise unittest.SkipTest("this user may not make network namespaces")
    if uid != 0:
        Path("/proc/self/setgroups").write_text("deny")
        Path("/proc/self/uid_map").write_text(f"0 {uid} 1")
        Path("/proc/self/gid_map").write_text(f"0 {gid} 1")
    run("ip", "link", "set", "lo", "up")


def address(machine):
    return f"192.0.2.{machine + 1}"


class Network:
    """Faults act on the bridge, so a machine's own kernel learns of them no sooner than it would
    on a real network. The machines of `far_rack` have a second bridge, and one cable joins the two."""

    def __init__(self, machines, mtu=1500, far_rack=()):
        isolate()
        self.machines, self.far_rack = range(machines), far_rack
        self.victims = ("",)
        self.holders = [subprocess.Popen(["unshare", "--net", "sleep", "infinity"])
                        for _ in self.machines]
        run("ip", "-batch", "-", script=f"link add hub mtu {mtu} type bridge\n"
            f"address add {HUB}/24 dev hub\nlink set hub up\n")
        if far_rack:
            self._add_far_rack(mtu)
        for machine in self.machines:
            self._plug_in(machine, mtu)
        # A packet meets the faults once, on its last bridge, so no queue delays a cut's start or end.
        self._nft("""table bridge faults {
            set cuts { type ipv4_addr . ipv4_addr; flags timeout; }
            counter hits {}
            chain forward {
                type filter hook forward priority 0; oifname "trunk*" accept
                ip saddr . ip daddr @cuts drop
            }
        }""")

    def _add_far_rack(self, mtu):
        out, back = TRUNKS
        run("ip", "-batch", "-", script=f"link add far mtu {mtu} up type bridge\n"
            f"link add {out} mtu {mtu} type veth peer name {back} mtu {mtu}\n"
            f"link set {out} master hub up\nlink set {back} master far up\n")

    def _plug_in(self, machine, mtu):
        pid, ours = self.holders[machine].pid, os.readlink("/proc/self/ns/net")
        processes.wait_until(lambda: os.readlink(f"/proc/{pid}/ns/net") != ours, 30, "a namespace")
        bridge = "far" if machine in self.far_rack else "hub"
        run("ip", "-batch", "-", script=f"link add port{machine} mtu {mtu} type veth "
            f"peer name eth0 mtu {mtu} netns {pid}\nlink set port{machine} master {bridge} up\n")
        # Without the limit on segments, TCP's 64 KiB bundles would cross the bridge whole.
        run(*self.on(machine), "ip", "-batch", "-", script="link set lo up\n"
            f"address add {address(machine)}/24 dev eth0\nlink set eth0 gso_max_segs 1 up\n")

    def on(self, machine):
        """What to put before a command to run it on a machine."""
        return ["nsenter", f"--net=/proc/{self.holders[machine].pid}/ns/net"]

    def pass_bundles_whole(self):
        """Receivers then get many packets at once, as from a network card that merges them."""
        for machine in self.machines:
            run(*self.on(machine), "ip", "link", "set", "eth0", "gso_max_segs", "65535")

    def throttle(self, mbit, queue_bytes, queue_packets=None):
        """Slows the cable between the racks, each way. A full queue drops what arrives. One that
        counts bytes often has room left for a short packet; one that counts packets has not."""
        for trunk in TRUNKS:
            run("tc", "qdisc", "replace", "dev", trunk, "root", "handle", "1:", "tbf",
                "rate", f"{mbit}mbit", "burst", str(max(3200, int(mbit * 250))),  # 2 ms of traffic
                "limit", str(queue_bytes))
            if queue_packets:
                run("tc", "qdisc", "replace", "dev", trunk, "parent", "1:1", "pfifo",
                    "limit", str(queue_packets))

    def throttle_with_udp_first(self, kbit, queue_bytes):
        """As throttle(), but UDP has a queue of its own, which may also take what TCP leaves."""
        for trunk in TRUNKS:
            queues = "".join(
                f"class add dev {trunk} parent 1:9 classid 1:{rank} htb rate {kbit // 2}kbit "
                f"ceil {kbit}kbit prio {rank}\n"
                f"qdisc add dev {trunk} parent 1:{rank} bfifo limit {queue_bytes}\n" for rank in (1, 2))
            run("tc", "-batch", "-", script=f"qdisc add dev {trunk} root handle 1: htb default 2\n"
                f"class add dev {trunk} parent 1: classid 1:9 htb rate {kbit}kbit\n{queues}"
                f"filter add dev {trunk} parent 1: protocol ip u32 match ip protocol 17 0xff flowid 1:1\n")

    def throttle_uplink(self, machine, kbit, queue_bytes):
        """The queue is the machine's own, so its TCP holds data back and loses none."""
        run(*self.on(machine), "tc", "qdisc", "replace", "dev", "eth0", "root", "tbf",
            "rate", f"{kbit}kbit", "burst", "3200", "limit", str(queue_bytes))

    def throttle_downlinks(self, kbit, queue_seconds=None):
        """Slows the cable into every machine. With no rate, they are fast again."""
        queue = f"tbf rate {kbit}kbit burst 10k latency {queue_seconds}s" if kbit else "pfifo"
        run("tc", "-batch", "-", script="".join(f"qdisc replace dev port{machine} root {queue}\n"
                                                for machine in self.machines))

    def spare_the_neighbour_table(self):
        """The kernel has room for 1,024 learnt neighbours in all its namespaces together, which 32
        machines would fill. This tells each machine the others' addresses for good."""
        hardware = "02:00:00:00:00:{:02x}".format
        for machine in self.machines:
            run(*self.on(machine), "ip", "-batch", "-", script=(
                f"link set eth0 address {hardware(machine)}\n" +
                "".join(f"neighbour add {address(other)} lladdr {hardware(other)} dev eth0\n"
                        for other in self.machines if other != machine)))

    def bottleneck(self):
        """For each direction of a throttled cable: what it has carried and dropped, and now holds."""
        queues = [json.loads(run("tc", "-s", "-j", "qdisc", "show", "dev", trunk, "root"))[0]
                  for trunk in TRUNKS]
        return [{name: queue[name] for name in ("bytes", "packets", "drops", "backlog")}
                for queue in queues]

    def kernel_count(self, protocol, name):
        """A counter of /proc/net/snmp, such as Tcp's ActiveOpens, summed over the machines."""
        total = 0
        for holder in self.holders:
            lines = Path(f"/proc/{holder.pid}/net/snmp").read_text().splitlines()
            names, values = (line.split() for line in lines if line.startswith(f"{protocol}:"))
            total += int(values[names.index(name)])
        return total

    def use_congestion_control(self, name):
        """For connections that are made from now on, whatever the host's default is."""
        for machine in self.machines:
            run(*self.on(machine), "ip", "route", "replace", SUBNET, "dev", "eth0", "congctl", name)

    def _nft(self, script):
        return run("nft", "-f", "-", script=script + "\n")

    def cut(self, side, seconds, outward=True, inward=True, others=None):
        """Drops packets between `side` and the others. The kernel times the cut exactly."""
        pairs = [(inside, outside) for inside in side for outside in others or self.machines
                 if outside not in side]
        pairs = pairs * outward + [pair[::-1] for pair in pairs] * inward
        elements = ", ".join(f"{address(source)} . {address(target)} timeout {seconds * 1000:.0f}ms"
                             for source, target in pairs)
        self._nft(f"add element bridge faults cuts {{ {elements} }}")

    def cut_beside(self, machine, seconds):
        """As cut(), with a timer of its own, so that it can overlap another cut of the same paths."""
        self._nft(f"""table bridge faults {{
            set cut{machine} {{ type ipv4_addr; flags timeout;
                                elements = {{ {address(machine)} timeout {seconds * 1000:.0f}ms }} }}
            chain forward {{ ip saddr @cut{machine} drop; ip daddr @cut{machine} drop; }}
        }}""")

    def cut_with_gaps(self, machine, count, seconds, gap):
        """Several cuts in a row. The kernel times them, so the gaps can be a few milliseconds."""
        sets, rules, end = "", "", 0
        for index, (length, verdict) in enumerate([(seconds, "drop"), (gap, "accept")] * count):
            end += length
            sets += f"""set phase{index} {{ type ipv4_addr; flags timeout;
                                           elements = {{ {address(machine)} timeout {end * 1000:.0f}ms }} }}\n"""
            rules += f"ip saddr @phase{index} {verdict}; ip daddr @phase{index} {verdict}; "
        self._nft(f"table bridge faults {{\n{sets}chain forward {{ {rules}}}\n}}")

    def cut_rack(self, rack, seconds, protocol=None, longer_than=0):
        """Drops packets between these machines and the others, with a timer of its own."""
        name, only = f"rack{rack[0]}", f"meta l4proto {protocol}" if protocol else ""
        only += f" ip length > {longer_than}"
        members = ", ".join(f"{address(machine)} timeout {seconds * 1000:.0f}ms" for machine in rack)
        self._nft(f"""table bridge faults {{
            set {name} {{ type ipv4_addr; flags timeout; elements = {{ {members} }} }}
            chain forward {{
                {only} ip saddr @{name} ip daddr != @{name} drop
                {only} ip daddr @{name} ip saddr != @{name} drop
            }}
        }}""")

    def unplug(self, machine, seconds):
        """The machine sees its cable go, and forgets its neighbours. Returns when it is back."""
        back_at = time.monotonic() + seconds
        run("ip", "link", "set", f"port{machine}", "down")
        time.sleep(max(0, back_at - time.monotonic()))
        run("ip", "link", "set", f"port{machine}", "up")

    def refuse_tcp(self, machine, seconds):
        """Has it answer every TCP packet with a reset. The kernel times it exactly."""
        run(*self.on(machine), "nft", "-f", "-", script=f"""table ip faults {{
            set refusing {{ type ipv4_addr; flags timeout;
                            elements = {{ {address(machine)} timeout {seconds * 1000:.0f}ms }} }}
            chain input {{
                type filter hook input priority 0
                ip daddr @refusing meta l4proto tcp reject with tcp reset
            }}
        }}\n""")

    def drop_longer_than(self, length, source, target=None):
        """For good, and one way: from one machine to another, or to all."""
        only = "" if target is None else f"ip daddr {address(target)}"
        self._nft(f"add rule bridge faults forward ip saddr {address(source)} {only} "
                  f"ip length > {length} counter name hits drop")

    def drop_long_packets(self, seconds, protocol=None):
        """Everywhere, so that handshakes pass and data does not. The kernel times it exactly."""
        senders = ", ".join(f"{address(machine)} timeout {seconds * 1000:.0f}ms"
                            for machine in self.machines)
        only = f"meta l4proto {protocol}" if protocol else ""
        self._nft(f"""table bridge faults {{
            set holes {{ type ipv4_addr; flags timeout; elements = {{ {senders} }} }}
            chain forward {{ {only} ip length > 300 ip saddr @holes counter name hits drop; }}
        }}""")

    def probe_path_mtu(self):
        """Has TCP try shorter packets when long ones go unanswered, as some hosts are set to."""
        for machine in self.machines:
            run(*self.on(machine), "tee", "/proc/sys/net/ipv4/tcp_mtu_probing", script="1")

    def spoil_lanes_only(self):
        """Later losses, corruptions and reorderings strike only lanes that open from now on."""
        self._nft(f"""table bridge faults {{
            set lanes {{ type ipv4_addr . inet_service; flags dynamic; }}
            chain forward {{
                tcp flags & (syn | ack) == syn delete @lanes {{ ip saddr . tcp sport }}
                ip daddr . tcp dport != @lanes @ih,0,64 0x{b'sluiceN1'.hex()} \
                    add @lanes {{ ip saddr . tcp sport }}
            }}
        }}""")
        self.victims = ("ip saddr . tcp sport @lanes", "ip daddr . tcp dport @lanes")

    def _sometimes(self, per_mille, action, protocol, only=""):
        for victim in self.victims:
            self._nft(f"add rule bridge faults forward meta l4proto {protocol} {victim} {only} "
                      f"numgen random mod 1000 < {per_mille} counter name hits {action}")

    def lose(self, per_mille, protocol="tcp"):
        self._sometimes(per_mille, "drop", protocol)

    def block_datagrams(self):
        self._nft("add rule bridge faults forward meta l4proto udp counter name hits drop")

    def limit_bursts_of_datagrams(self, burst):
        self._nft("add rule bridge faults forward meta l4proto udp "
                  f"limit rate over 1000/second burst {burst} packets drop")

    def block_tcp(self):
        self._nft("add rule bridge faults forward meta l4proto tcp counter name hits drop")

    def drop_dials(self, source, target):
        self._nft(f"add rule bridge faults forward ip saddr {address(source)} ip daddr {address(target)} "
                  "tcp flags & (syn | ack) == syn drop")

    def drop_ranks_dials(self):
        self.drop_dials_that_greet(b"sluiceR1")

    def drop_dials_that_greet(self, magic):
        """Lanes and the ranks' connections share the links' port, and differ in their greeting."""
        self._nft(f"add rule bridge faults forward meta l4proto tcp @ih,0,64 0x{magic.hex()} "
                  "counter name hits drop")

    def drop_ranks_dials_from(self, machine):
        """Its answers to other machines' dials begin the same way, so this notes who sent a SYN."""
        own = f"ip saddr {address(machine)}"
        self._nft(f"""table bridge faults {{
            set dialling {{ type inet_service . inet_service; flags dynamic; }}
            chain forward {{
                {own} tcp flags & (syn | ack) == syn add @dialling {{ tcp sport . tcp dport }}
                {own} tcp sport . tcp dport @dialling @ih,0,64 0x{b'sluiceR1'.hex()} drop
            }}
        }}""")

    def corrupt(self, per_mille, protocol="tcp"):
        """Overwrites payload bytes. A veth does not verify checksums, so TCP lets them through."""
        for offset in (0, 2, 8, 20, 40, 700):
            self._sometimes(per_mille, f"@ih,{offset * 8},16 set 0x5aa5", protocol,
                            only=f"ip length > {offset + 60}")

    def reorder(self, per_mille, protocol="tcp"):
        """Sends some packets through a slow lane, where the others overtake them."""
        for machine in self.machines:
            run("tc", "-batch", "-", script=f"qdisc add dev port{machine} root handle 1: htb\n"
                f"class add dev port{machine} parent 1: classid 1:2 htb rate 3mbit burst 1 cburst 1"
                " quantum 1500\n")
        self._sometimes(per_mille, "meta priority set 1:2", protocol)

    def duplicate(self, per_mille):
        for machine in self.machines:
            rules = "\n".join(f"ip daddr {address(target)} numgen random mod 1000 < {per_mille} "
                              f"counter name hits dup to port{target}" for target in self.machines)
            self._nft(f"table netdev faults {{ counter hits {{}}\nchain from{machine} {{ type "
                      f"filter hook ingress device port{machine} priority 0;\n{rules}\n}}\n}}")

    def packets_hit(self):
        words = run("nft", "list", "counters").split()
        return sum(int(count) for word, count in zip(words, words[1:]) if word == "packets")

    def reset_connections(self, machine):
        """Resets the machine's connections to other machines. Returns how many there were."""
        return len(run(*self.on(machine), "ss", "--kill", "-Htn", "state", "established",
                       "not", "dst", HUB).splitlines())

    def connections_of(self, machine, name):
        """The local ports of the connections that processes of this name hold."""
        lines = run(*self.on(machine), "ss", "-Htnp", "state", "established").splitlines()
        return [int(line.split()[2].rpartition(":")[2]) for line in lines if f'"{name}' in line]

    def silence_connections(self, machine, ports):
        """For good, and both ways. Other connections between the same machines are not affected."""
        listed = ", ".join(map(str, ports))
        for end in "sd":
            self._nft(f"add rule bridge faults forward ip {end}addr {address(machine)} "
                      f"tcp {end}port {{ {listed} }} counter name hits drop")

    def listening_ports(self, machine, protocol="tcp"):
        return [port for _, port in listeners(self.on(machine), [protocol])]


def listeners(prefix=(), protocols=("tcp", "udp")):
    """The (address, port) of each TCP or UDP socket that waits for callers."""
    rows = [line.split() for line in run(*prefix, "ss", "-Hltun").splitlines()]
    local = [row[4] for row in rows if row[0] in protocols]
    return [(name.rpartition(":")[0], int(name.rpartition(":")[2])) for name in local]
