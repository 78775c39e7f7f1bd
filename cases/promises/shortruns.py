"""For the cases on short runs of a phone with a few channels on a thin line."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from feeds import *
from bulk import uplink

ARGS = dict(a.split("=", 1) for a in sys.argv[2:] if "=" in a)

def arg(name, default):
    return type(default)(ARGS.get(name, default))

def rooms(net, count):
    """Returns an author, a sleeping phone that is up to date, and the paths of their kept channels."""
    fleet, ann, phone = Fleet(net), Node(net).start(), Node(net).start()
    paths = []
    for _ in range(count):
        fleet.attach(ann.create()), phone.join(ann), paths.append("/v1/channels/" + ann.channel)
    phone.ok("POST", "/v1/node/sync?wait=60", timeout=70), sleep(2), phone.ok("POST", "/v1/node/sleep")
    return ann, phone, paths

def runs(phone, done, goal):
    """Wakes the phone for 2 s at a time on a thin line, until done(its channels) is the goal. Each run is a new process that opens awake, unless killed=0."""
    phone.net.loss(arg("loss", 10)), thin(phone, arg("mbit", 0.064)), uplink(phone, arg("mbit", 0.064))
    down, up, counts, links = got_bytes(phone), sent_bytes(phone), [0], []
    while counts[-1] < goal and len(links) < arg("runs", 25):
        if arg("killed", 1):
            phone.kill(), phone.start()
        began = now()
        phone.ok("POST", "/v1/node/wake"), phone.call("POST", "/v1/node/sync?wait=2"), sleep(max(0, began + 2 - now()))
        channels = phone.ok("GET", "/v1/channels")["channels"]
        counts.append(done(channels)), links.append(sum(n.get("linked", True) for c in channels for n in c["neighbours"]))
        phone.kill() if arg("killed", 1) else phone.ok("POST", "/v1/node/sleep")
        sleep(arg("gap", 2.0))
    return counts[-1] == goal, (f"{counts[-1]} of {goal} after {len(links)} runs; the phone got {(got_bytes(phone) - down) // 1000} KB and sent "
                                f"{(sent_bytes(phone) - up) // 1000} KB; links at each run's end: {links}; messages: {counts[1:]}")
