"""Three `skein keeper` processes on the bridge of rig.py."""
from rig import *

class Fleet:
    def __init__(self, net: Net, *flags: str):
        self.net, self.flags, self.dir, self.keepers = net, flags, net.folder + "/fleet", [Node(net) for _ in range(3)]
        self.command("new", *(f"{sh(net.binary, 'keeper', 'init', k.dir, '--key-file', k.dir + '.key').strip()}@{k.ip}:7500" for k in self.keepers))
        for k in self.keepers:
            self.start(k)

    def start(self, k: Node) -> None:
        command = [self.net.binary, "keeper", "run", k.dir, "--list", self.dir + "/list", "--key-file", k.dir + ".key", *self.flags]
        with open(k.dir + ".err", "a") as err:
            k.proc = self.net.inside(k.ns, lambda: subprocess.Popen(command, stdout=subprocess.PIPE, stderr=err))
        if not k.proc.stdout.readline():
            raise RuntimeError(f"keeper {k.n} did not start: {k.stderr()[-400:]}")

    def command(self, verb: str, *words: str) -> str:
        return self.net.inside(self.keepers[0].ns, lambda: sh(self.net.binary, "fleet", verb, self.dir, *words))

    def attach(self, node: Node, account: str = "app", *limits: str) -> None:
        node.ok("PUT", "/fleet", {"fleet": self.command("pass", "--account", account, *limits)}, timeout=40)

def kept(node: Node, id: str) -> bool:
    return bool(node.call("GET", f"/messages/{id}?wait=10&until=kept")[1].get("kept"))
