#!/usr/bin/env python3
"""An author writes without pause, while keepers are killed, paused, wiped, put back, replaced, added and drained, one at a time.
Right: after each fault messages are kept again, and a reader who cannot reach the author gets every kept one from each Sync."""
import os, sys
sys.dont_write_bytecode = True
from rig import *

class Keeper(Node):
    def __init__(self, net):
        super().__init__(net)
        self.key = sh(net.binary, "keeper", "init", self.dir, "--key-file", self.dir + ".key").strip()
        self.listed = f"{self.key}@{self.ip}:7500"

    def start(self):
        command = [self.net.binary, "keeper", "run", self.dir, "--key-file", self.dir + ".key", "--list", self.net.folder + "/fleet/list"]
        with open(self.dir + ".err", "a") as err:
            self.proc = self.net.inside(self.ns, lambda: subprocess.Popen(command, stdout=subprocess.PIPE, stderr=err))
        if not self.proc.stdout.readline():
            raise RuntimeError(f"keeper {self.n} did not start: {self.stderr()[-400:]}")
        return self

def case(net):
    keepers, office = [Keeper(net) for _ in range(3)], Node(net)
    def fleet(verb, *args):
        return net.inside(office.ns, lambda: sh(net.binary, "fleet", verb, net.folder + "/fleet", *args))
    def ready():
        return all(k["status"] and k["status"]["ready"] == k["status"]["seats"] for k in json.loads(fleet("status", "--json"))["keepers"])
    fleet("new", *(k.listed for k in keepers))
    a, b, c = (k.start() for k in keepers)
    ann, bob = Node(net).start().create(), Node(net).start()
    net.cut("apart", [ann], [bob]), net.loss(10)
    for phone in ann, bob.join(ann):
        phone.ok("PUT", "/fleet", {"fleet": fleet("pass", "--account", "case").strip()})
    kept, writing = [], True
    def write():
        while writing:
            id = ann.send("text")
            if ann.call("GET", f"/messages/{id}?wait=20&until=kept", timeout=30)[1].get("kept"):
                kept.append(id)
    for _ in range(4):
        net.spawn(write)
    wrong = []
    def check(when):
        bob.ok("POST", "/v1/node/sleep")
        before = len(kept)
        if not until(lambda: len(kept) > before + 20, 20):
            wrong.append(f"nothing is kept {when}")
        owed = set(kept)
        bob.ok("POST", "/v1/node/wake")
        status, reply = bob.call("POST", "/sync?wait=20&by=keepers", timeout=30)
        if status != 204 or owed - set(bob.ids()):
            wrong.append(f"{when}, Sync gave {status} {reply.get('error', '')} without {len(owed - set(bob.ids()))} kept messages")
    def mended(what):
        check("after " + what)
        if not until(ready, 30):
            wrong.append(f"not ready after {what}")
    a.kill(), check("with one dead"), shutil.copytree(a.dir, a.dir + ".old"), a.start(), mended("a kill")
    b.proc.send_signal(signal.SIGSTOP), check("with one paused"), sleep(7), b.proc.send_signal(signal.SIGCONT), mended("a pause")
    c.kill(), shutil.rmtree(c.dir), c.start(), mended("a wipe")
    a.kill(), shutil.rmtree(a.dir), os.rename(a.dir + ".old", a.dir), a.start(), mended("an old folder")
    b.kill(), sleep(8), c.kill(), c.start(), check("with one dead and one restarted")
    fleet("replace", b.key, Keeper(net).start().listed, "--wait", "30s"), mended("a replacement")
    fleet("add", Keeper(net).start().listed, "--wait", "30s"), mended("an addition")
    fleet("drain", a.key, "--wait", "30s"), fleet("remove", a.key), a.kill(), mended("a drain")
    writing = False
    return not wrong, "; ".join(wrong) or f"{len(kept)} messages were kept through ten checks, and no Sync lacked one"

launch(case)
