#!/usr/bin/env python3
"""In each of 30 owned channels a moderator bans a member and redacts a post. All phones sleep. One keeper after another loses its folder, each once the fleet's status is whole.
Right (docs/keepers.md, docs/abuse.md): a reader that wakes gets the ban and the redaction. With `control` each loss comes 15 s later."""
import os, sys
sys.dont_write_bytecode = True
from fleet import *

def case(net):
    fleet, (mod, sam, bob), channels = Fleet(net), [Node(net).start() for _ in range(3)], {}
    for _ in range(30):
        fleet.attach(mod.create(owner_key=os.urandom(32).hex())), sam.join(mod), bob.join(mod)
        kept(sam, id := sam.send("spam")), bob.ok("POST", "/sync"), mod.ok("POST", "/sync")
        channels[mod.channel] = id
    sleep(2), bob.ok("POST", "/v1/node/sleep"), sam.kill()
    for mod.channel, id in channels.items():
        mod.ok("PUT", f"/members/{sam.key}", {"role": "none", "redact": True, "keep": []})
    sleep(10), mod.kill(), net.loss(10)
    def whole():
        return all((s := k["status"]) and s["ready"] == s["seats"] and not s["unfilled"] for k in json.loads(fleet.command("status", "--json"))["keepers"])
    for keeper in fleet.keepers:
        keeper.kill(), shutil.rmtree(keeper.dir), fleet.start(keeper)
        if not until(whole, 45, 0.5):
            return False, f"keeper {keeper.n} did not refill in 45 s"
        sleep(15 * ("control" in sys.argv))
    bob.ok("POST", "/v1/node/wake"), bob.ok("POST", "/v1/node/sync?by=keepers", timeout=40)
    def lacking():
        return sum(not bob.ok("GET", f"/messages/{id}").get("erased") or sam.key in str(bob.ok("GET", "/members")) for bob.channel, id in channels.items())
    at_once = lacking()
    until(lambda: not lacking(), 30, 1)
    return not at_once, f"after its sync the reader lacks the ban or the redaction in {at_once} of 30 channels, and 30 s later in {lacking()}"

launch(case)
