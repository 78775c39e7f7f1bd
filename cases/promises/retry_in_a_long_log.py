#!/usr/bin/env python3
"""Ann sends a post, and 140,000 keyed ones follow. Her folder is then put back from an earlier snapshot, and she retries the post. Bob's index of posts is then
deleted, damaged, cut short, interrupted while it is built, left with no room, and lost in a backup.
Right (docs/storage.md: "a missing or damaged table is built again"): each time the retry is the only repeat in Bob's log, and the index returns.
With `old=SKEIN` that release writes the folders."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from bulk import *

POSTS = 140_000

def tables(node: Node) -> list[str]:
    return glob.glob(f"{node.dir}/log/*/*.posts")

def spoil(path: str) -> None:
    with open(path, "r+b") as f:
        for at in range(5000, os.path.getsize(path) - 5000, 20_000):
            os.pwrite(f.fileno(), b"zzzz", at)

def case(net):
    new = net.binary
    net.binary = next((os.path.abspath(a[4:]) for a in sys.argv if a.startswith("old=")), new)
    ann, bob, snapshot = Node(net).start().create(), Node(net), net.folder + "/snapshot"
    os.mkdir(bob.dir), sh("mount", "-t", "tmpfs", "-o", "size=200m", "none", bob.dir)
    linked([ann, bob.start().join(ann)])
    ann.kill(), shutil.copytree(ann.dir, snapshot), ann.start()
    ann.send("so that the two tries cite different messages")
    first = ann.send("pay 5", "order-1")
    bulk(ann, POSTS, 10, keyed=True)
    assert until(lambda: count(bob) == POSTS + 2, 90, 0.5), "the posts did not spread"
    ann.kill(), bob.kill()
    for name in "key", "birth":  # a snapshot keeps these files' identity, so the node cannot tell
        os.rename(f"{ann.dir}/{name}", f"{snapshot}/{name}")
    shutil.rmtree(ann.dir), os.rename(snapshot, ann.dir)
    net.binary = new
    retry = ann.start().send("pay 5", "order-1")
    assert retry != first, "Ann knew the key"
    bob.start()
    assert until(lambda: bob.state(retry) == "confirmed", 60), "the retry did not arrive"
    ann.kill()

    def kill_while_building() -> None:
        [os.remove(t) for t in tables(bob)]
        for _ in range(8):
            bob.start(), sleep(random.random() / 20), bob.kill()

    def fill_disk() -> None:
        [os.remove(t) for t in tables(bob)]
        with open(bob.dir + "/ballast", "wb") as f:
            os.posix_fallocate(f.fileno(), 0, shutil.disk_usage(bob.dir).free - 300_000)

    def restore() -> None:
        os.remove(bob.dir + "/ballast"), bob.start()
        net.inside(bob.ns, lambda: sh(new, "backup", "--dir", bob.dir, bob.dir + ".tar")), bob.kill()
        sh("find", bob.dir, "-mindepth", "1", "-delete"), sh("tar", "-xf", bob.dir + ".tar", "-C", bob.dir)

    harms = {"none": lambda: None, "damaged": lambda: [spoil(t) for t in tables(bob)], "cut short": lambda: [os.truncate(t, 40_960) for t in tables(bob)],
             "killed": kill_while_building, "full disk": fill_disk, "restored": restore}
    wrong = []
    for name, harm in harms.items():
        bob.kill(), harm(), bob.start()
        log = bob.log()
        repeats, rebuilt = [m["id"] for m in log if m.get("repeat")], name == "full disk" or bool(until(lambda: tables(bob), 20))
        if repeats != [retry] or len(log) != POSTS + 3 or not rebuilt:
            wrong.append(f"{name}: {len(repeats)} repeats in {len(log)} messages; the index is back: {rebuilt}")
    return not wrong, "; ".join(wrong) or f"the retry was the only repeat in each of {len(harms)} reads of the whole log"

launch(case, 400)
