#!/usr/bin/env python3
"""Dan keeps 1 MiB. He sleeps through 20 confirmed photos of 50 KB, meets only a newcomer, and gives them up by himself. Ann returns, and he refills until half of his limit is used. Then Ann, their last holder, leaves.
Right (limits.md: a leaver keeps its copy until no known member wants more): she is done within 45 s, and does not upload one photo again and again. With `control` Dan gives nothing up.
With `unconfirmed` nobody else ever had the photos. Ann must then keep them, and upload less than one of them in those 45 s."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from fleet import *

def case(net):
    intro, (ann, cay, dan, bob), began = Node(net), [Node(net).start() for _ in range(4)], now()
    net.inside(intro.ns, lambda: subprocess.Popen([net.binary, "introducer", "--listen", intro.ip + ":7400"], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL))
    tell, control = lambda verb, *nodes: [n.ok("POST", "/v1/node/" + verb) for n in nodes], "control" in sys.argv
    received = lambda: net.inside(dan.ns, lambda: json.loads(sh("ip", "-j", "-s", "link", "show", "eth0"))[0]["stats64"]["rx"]["bytes"])
    leaving = lambda: bool(ann.ok("GET", "/v1/node")["leaving"])
    ann.create(introducers=[intro.ip + ":7400"]), cay.join(ann), dan.join(ann, retain_bytes=1 << 20), chatter(ann, 1, readers=[cay, dan])
    unconfirmed = "unconfirmed" in sys.argv
    dan.ok("POST", "/sync"), sleep(2), tell("sleep", dan, *[cay] * unconfirmed), chatter(ann, 20, 50000, [] if unconfirmed else [cay], rate=5), sleep(3)
    bob.join(ann, from_now=True).ok("POST", "/sync"), chatter(ann, 1, readers=[bob])
    if not unconfirmed:
        assert until(lambda: not ann.status()["outbox"], 20), "the photos were not confirmed"
        cay.ok("DELETE", "")
        assert until(lambda: not cay.ok("GET", "/v1/node")["leaving"], 20), "Cay could not leave"
    if not control:
        tell("sleep", ann), sleep(1), tell("wake", dan)
        assert until(lambda: dan.status()["gaps"], 75), "Dan gave nothing up: " + dan.brief()
    sleep(3), tell("wake", ann, dan), sleep(max(15, began + 65 - now()))  # leavers believe an introducer only after its first minute
    had, bytes_before, left_at = len(dan.ids()), received(), now()
    ann.ok("DELETE", ""), until(lambda: not leaving(), 45)
    right = leaving() and received() - bytes_before < 50000 if unconfirmed else not leaving()
    return right, (f"after {now() - left_at:.0f} s Ann {'is still leaving' if leaving() else 'has left'}; "
        f"her outbox is {sum(c['outbox'] for c in ann.ok('GET', '/v1/node')['leaving'])}; Dan has downloaded {(received() - bytes_before) // 1000} KB meanwhile, and logged {len(dan.ids()) - had} more messages; {dan.brief()}")

launch(case, 200)
