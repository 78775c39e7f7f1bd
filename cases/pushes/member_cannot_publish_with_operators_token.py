#!/usr/bin/env python3
"""The operator's ntfy denies all to strangers, and the keepers have a token that may write to its topics, as docs/keepers.md sets it up. A member subscribes
with an endpoint that names the operator's own topic `alerts`, and a title and a link of the member's choice.
Right (P8: keepers post only encrypted pushes; "other endpoints get ErrBadPush"): no readable words of the member's appear there. With `control` the endpoint is a plain one. Needs ntfy."""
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
    bob = Node(net).start().join(ann)
    bob.ok("POST", "/sync?by=keepers")
    Endpoint.listen = lambda *_: None  # it has no token
    subscription = Endpoint(gateway, print).subscription | ({} if CONTROL else {"endpoint": Gateway.url + "/alerts?up=1&title=Words+of+Bob&priority=5&click=http://bob.test/"})
    status = bob.call("PUT", "/subscription", subscription, timeout=40)[0]
    bob.ok("POST", "/v1/node/sleep"), sleep(1), kept(ann, ann.send("news")), sleep(5)
    events = [json.loads(l) for l in ask("GET", "/alerts/json?poll=1", {"Authorization": "Bearer " + token})]
    return not any("title" in e for e in events), f"Subscribe gave {status}; the topic `alerts` has {[(e.get('title'), e.get('click'), e.get('priority')) for e in events]}"

launch(case, 175)
