"""A front whose hosts know it only by an address that none of its cards has."""

import network
import ssh_hosts
from harness import subject

PUBLIC = "192.0.2.200"


class Nat(ssh_hosts.SshTest):
    HOSTS = 1

    def test_a_keeper_calls_the_address_that_its_login_came_from(self):
        network.run(*self.network.on(0), "ip", "route", "add", PUBLIC, "via", network.HUB)
        network.run("nft", "-f", "-", script=f"""
            table ip cloud {{
                chain wall {{ type filter hook prerouting priority -300
                    ip daddr {network.HUB} drop; }}
                chain inward {{ type nat hook prerouting priority -100
                    ip daddr {PUBLIC} dnat to {network.HUB}; }}
                chain outward {{ type nat hook postrouting priority 100
                    oif hub snat to {PUBLIC}; }}
            }}""")
        self.assert_sums([self.spread("-n", 2, subject(), "sum")], 2)
