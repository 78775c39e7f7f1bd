"""For the cases on mirrors, followers and helpers: a fleet with spare keepers, and a crowd of phones."""
import sys
sys.dont_write_bytecode = True
import contextlib
from collections.abc import Callable, Iterator
from feeds import *

# OLD is the program of an earlier release, if the case has been given one.
OLD = next((os.path.abspath(word) for word in sys.argv[2:] if os.path.isfile(word)), None)


@contextlib.contextmanager
def release(net: Net, old: bool) -> Iterator[None]:
    """Has the nodes that start meanwhile run OLD, if there is one."""
    new, net.binary = net.binary, OLD if old and OLD else net.binary
    yield
    net.binary = new


def fix_neighbours(nodes: list[Node]) -> None:
    """Gives the nodes permanent ARP entries. All namespaces share one table of 1,024 others, which a crowd would overflow."""
    table = "".join(f"neigh replace {n.ip} lladdr 02:00:00:00:00:{n.n:02x} dev eth0 nud permanent\n" for n in nodes)
    for n in nodes:
        n.net.inside(n.ns, lambda: sh("ip", "-batch", "-", text=f"link set eth0 address 02:00:00:00:00:{n.n:02x}\n{table}"))


def bytes_between(sources: list[Node], reader: Node) -> Callable[[], dict[Node, int]]:
    """Starts to count what each source sends a reader, and returns the function that reads the counts."""
    table, rules = f"t{os.urandom(4).hex()}", "".join(f"ip saddr {n.ip} counter; " for n in sources)
    reader.net.inside(reader.ns, lambda: sh("nft", "-f", "-", text=f"table ip {table} {{ chain c {{ type filter hook input priority 0; {rules} }}; }}"))
    def read() -> dict[Node, int]:
        rows = json.loads(reader.net.inside(reader.ns, lambda: sh("nft", "-j", f"list table ip {table}")))["nftables"]
        return dict(zip(sources, (row["rule"]["expr"][1]["counter"]["bytes"] for row in rows if "rule" in row)))
    return read


class WideFleet(Fleet):
    """A fleet with more keepers than seats, for one channel. With OLD, one seat and one spare stay on that release."""

    def __init__(self, net: Net, mbit: int, size: int = 7):
        self.upgraded: list[Node] = []
        super().__init__(net, "--uplink", str(mbit), "--metrics", "127.0.0.1:7001", size=size)

    def start(self, keeper: Node) -> None:
        with release(self.net, old=keeper not in self.upgraded):
            super().start(keeper)

    def attach(self, node: Node, *terms: str) -> None:
        super().attach(node, *terms)
        seated = lambda: [k for k in self.keepers if glob.glob(f"{k.dir}/**/{node.channel}*", recursive=True)]
        assert until(lambda: len(seated()) == 3, 20), "the channel has no three seats"
        self.seats = seated()
        self.spares = [k for k in self.keepers if k not in self.seats]
        for keeper in self.seats[1:] + self.spares[1:] if OLD else []:
            self.upgraded.append(keeper), keeper.kill(), self.restart(keeper)

    def mirrors(self) -> list[Node]:
        return [k for k in self.spares if k.proc.poll() is None and metric(k, "mirror_bytes")]

    def restart(self, keeper: Node) -> None:
        self.start(keeper), await_whole(self)


def wake_often(record: Record, phone: Node, checked: bool) -> None:
    """Has a phone wake, sync, answer and sleep until the record's `stop`. To check each Sync takes a read of the whole log."""
    def run() -> None:
        while record.writing:
            sleep(random.uniform(1.5, 4.5))
            phone.ok("POST", "/v1/node/wake")
            if record.sync(phone, 8) if checked else phone.call("POST", "/sync?by=keepers&wait=8")[0] == 204:
                record.send(phone), sleep(1)
            phone.ok("POST", "/v1/node/sleep")
    record.threads.append(record.net.spawn(run))


def overhear(phone: Node) -> list[str]:
    """Returns a list that gains each ephemeral message that the phone gets."""
    heard, connection = [], phone.dial(600)
    connection.request("GET", f"/v1/channels/{phone.channel}/events", headers={"Authorization": "Bearer " + phone.token})
    def read(events: http.client.HTTPResponse) -> None:
        try:
            for line in events:
                if line.startswith(b"event: ephemeral"):
                    heard.append(base64.b64decode(json.loads(events.readline()[5:])["payload"]).decode())
        except DOWN:  # the phone was killed
            pass
    phone.net.spawn(read, connection.getresponse())
    return heard


def introducer(host: Node) -> list[str]:
    """Starts one beside a node, and returns its address as a channel's `introducers`."""
    command = [host.net.binary, "introducer", "--listen", host.ip + ":7400"]
    host.net.inside(host.ns, lambda: subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL))
    return command[-1:]


def gather(first: Node, fleet: Fleet, count: int, **options: bool) -> list[Node]:
    """Returns so many new members. Every fifth runs OLD."""
    phones, invite = [Node(first.net) for _ in range(count)], first.invite()
    fix_neighbours([first, *fleet.keepers, *phones])
    for phone in phones:
        with release(first.net, old=phone.n % 5 == 0):
            phone.start().join(invite, **options)
    return phones


def followers(phones: list[Node]) -> list[Node]:
    """Returns the phones that are synced, and have no links."""
    return [p for p in phones if (s := p.status())["synced"] and not s["neighbours"]]


def crashes(net: Net) -> list[str]:
    """Names the nodes whose logs show a panic, or a race in a build with -race."""
    def line(path: str) -> str:
        with open(path) as log:
            text = log.read()
        at = max(text.find("DATA RACE"), text.find("panic:"), text.find("fatal error:"))
        if at >= 0:
            print(text[at:at + 5000])
        return f"{os.path.basename(path)} shows a crash or a race" if at >= 0 else ""
    return list(filter(None, map(line, glob.glob(net.folder + "/*.err"))))
