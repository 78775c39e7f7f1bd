#!/usr/bin/env python3
"""The operator's ntfy denies all to strangers, and the keepers' token may write to any topic. Eve subscribes with the operator's own topic `alerts`, and Bob with a push topic.
Right: Bob is pushed, and nothing is posted to `alerts`. With `control` Eve has a push topic too. Needs ntfy."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from fleet import *
from ntfy import *

CONTROL = "control" in sys.argv

def case(net):
    os.environ |= {"NTFY_AUTH_FILE": net.folder + "/auth.db", "NTFY_AUTH_DEFAULT_ACCESS": "deny-all", "NTFY_PASSWORD": "secret"}
    gateway = Gateway(net)
    sh("ntfy", "user", "add", "keepers"), sh("ntfy", "access", "keepers", "*", "rw")
    made = subprocess.run(["ntfy", "token", "add", "keepers"], text=True, capture_output=True)
    token = next(w for w in (made.stdout + made.stderr).split() if w.startswith("tk_"))
    open(net.folder + "/token", "w").write(token)
    def ask(method, path, headers={}):
        c = http.client.HTTPConnection(gateway.ip)
        c.request(method, path, headers=headers)
        return c.getresponse()
    assert ask("POST", "/alerts").status == 403
    fleet, ann = Fleet(net, "--push-gateway", Gateway.url, "--push-token-file", net.folder + "/token"), Node(net).start().create()
    fleet.attach(ann)
    Endpoint.listen = lambda *_: None  # it has no token
    bobs, eves = Endpoint(gateway, print), Endpoint(gateway, print)
    for subscription in bobs.subscription, eves.subscription | ({} if CONTROL else {"endpoint": Gateway.url + "/alerts?up=1"}):
        phone = Node(net).start().join(ann)
        phone.ok("POST", "/sync?by=keepers"), phone.ok("PUT", "/subscription", subscription, timeout=40), phone.ok("POST", "/v1/node/sleep")
    sleep(1), kept(ann, ann.send("news")), sleep(10)
    bob, alerts = (len(ask("GET", f"/{topic}/json?poll=1", {"Authorization": "Bearer " + token}).readlines()) for topic in (bobs.topic, "alerts"))
    return bob > 0 and alerts == 0, f"Bob's topic has {bob} posts, and `alerts` {alerts}"

launch(case, 175)
