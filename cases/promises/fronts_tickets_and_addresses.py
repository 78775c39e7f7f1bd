#!/usr/bin/env python3
"""Keepers listen on a wildcard. Two are listed under their hosts' second addresses, one of them with an MTU of 1,000, and the third is behind
a NAT of its own. A phone takes packets only from where it has sent some. It wakes and syncs while an author writes: as it is, from a new address, and after the keepers have restarted.
Then its address changes while it follows. Right (docs/fronts.md): each Sync brings all that was kept, wakes resume their sessions except
for the first after a restart, the follower goes on, and a second keeper on the same port does not start."""
import sys
sys.dont_write_bytecode = True
from collections.abc import Callable
from feeds import *

WAKES = 5


def translate(node: Node, public: str) -> None:
    """Shows the network another address than the node's own, which its host does not have."""
    rules = (f"chain o {{ type filter hook postrouting priority 500; oifname eth0 ip protocol udp ip saddr set {public}; }}; "
             f"chain i {{ type filter hook prerouting priority -500; iifname eth0 ip daddr != {public} drop; iifname eth0 ip daddr set {node.ip}; }};")
    script = (f"nft 'table ip nat1; delete table ip nat1; table ip nat1 {{ {rules} }}' && "
              f"ip route replace {public} dev lo && sysctl -qw net.ipv4.ip_forward=1 net.ipv4.neigh.eth0.proxy_delay=0 && ip neigh add proxy {public} dev eth0")
    node.net.inside(node.ns, lambda: sh("sh", "-c", script))


class SecondAddresses(Fleet):
    def enrol(self, k: Node) -> str:
        listed = f"10.20.0.{100 + k.n}"
        if k is self.keepers[2]:
            translate(k, listed)
        else:
            self.net.inside(k.ns, lambda: sh("ip", "addr", "add", listed + "/24", "dev", "eth0"))
        k.ip = listed
        return super().enrol(k)


def case(net: Net) -> tuple[bool, str]:
    fleet, author, record = SecondAddresses(net, "--metrics", "127.0.0.1:7001"), Node(net).start().create(), Record(net)
    net.inside(fleet.keepers[1].ns, lambda: sh("ip", "route", "replace", "10.20.0.0/24", "dev", "eth0", "mtu", "1000"))
    fleet.attach(author)
    phone, addresses = sleeper(author), itertools.count(200)
    keep_apart([author, phone]), net.rule("moved apart", f"ip saddr {author.ip} ip daddr 10.20.0.192/26", f"ip daddr {author.ip} ip saddr 10.20.0.192/26")
    net.inside(phone.ns, lambda: sh("nft", "table ip wall { chain i { type filter hook input priority 0; iifname eth0 ct state new drop; }; }"))
    record.write(author, 50, 2000)

    def move() -> None:
        translate(phone, f"10.20.0.{next(addresses)}")

    def wakes(when: str, count: int, before: Callable[[], None] = lambda: None) -> float:
        """Returns how many sessions were resumed."""
        resumed = -sum(metric(k, "resumed_total") for k in fleet.keepers)
        for _ in range(count):
            before(), sleep(0.5), phone.ok("POST", "/v1/node/wake")
            record.expect(record.sync(phone, 5), f"a Sync failed {when}"), phone.ok("POST", "/v1/node/sleep")
        return resumed + sum(metric(k, "resumed_total") for k in fleet.keepers)

    resumed = [wakes("at first", WAKES), wakes("from a new address", WAKES, move)]
    for keeper in fleet.keepers:
        keeper.kill(), fleet.start(keeper), await_whole(fleet)
    resumed += [wakes("with tickets of an earlier run", 1), wakes("after that", WAKES)]
    record.expect(resumed[2] == 0 and min(resumed[:2] + resumed[3:]) >= 2 * WAKES, "sessions were not resumed as promised")
    for shunned in fleet.keepers:
        net.rule("shunned", f"ip saddr {shunned.ip} ip daddr 10.20.0.192/26")
        wakes(f"without keeper {shunned.n}", 2, lambda: sleep(1))
    net.heal("shunned")

    pauses = []
    for _ in range(3):
        phone.ok("POST", "/v1/node/wake"), record.sync(phone, 5), sleep(1), move()
        began, next_one = now(), len(record.sent[author]) + 1
        record.expect(until(lambda: len(record.sent[author]) > next_one and phone.state(record.sent[author][next_one]) == "confirmed", 15), "the follower stopped after a move")
        pauses.append(f"{now() - began:.1f}"), phone.ok("POST", "/v1/node/sleep")

    first, twin = fleet.keepers[0], os.path.join(net.folder, "twin")
    sh(net.binary, "keeper", "init", twin)
    second = net.inside(first.ns, lambda: subprocess.run([net.binary, "keeper", "run", twin, "--list", fleet.dir + "/list"], capture_output=True, text=True, timeout=10))
    record.expect("in use" in second.stderr, f"a second keeper on the port said {second.stderr!r}")
    return record.verdict([author, phone], f"resumed {resumed}; a move held the follower up for {', '.join(pauses)} s")


launch(case)
