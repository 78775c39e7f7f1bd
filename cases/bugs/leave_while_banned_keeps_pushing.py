#!/usr/bin/env python3
"""Bob has subscribed in an owned channel. He is banned, and leaves, while he is online and all keepers run. Later the moderator lifts the ban, and writes.
Right (P6; docs/visits.md: Leave ends a subscription, "unless the keepers are down for a minute"): he gets no push. With `control` he is not banned.
With `asleep` he is not banned, and leaves while his node sleeps. Needs ntfy."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from owned_club import *
from ntfy import *

CONTROL = "control" in sys.argv

def serve(net, host, *flags, names=None):
    """An introducer that serves tunnels, with a certificate that the programs of this run trust."""
    cert, key, os.environ["SSL_CERT_FILE"] = host.dir + ".pem", host.dir + ".key", net.folder + "/roots.pem"
    sh("openssl", "req", "-x509", "-newkey", "rsa:2048", "-nodes", "-subj", f"/CN=s{host.n}", "-keyout", key, "-out", cert, "-addext", "subjectAltName=" + (names or "IP:" + host.ip4))
    with open(os.environ["SSL_CERT_FILE"], "a") as roots, open(host.dir + ".err", "a") as err:
        roots.write(open(cert).read())
        host.proc = net.inside(host.ns, lambda: subprocess.Popen([net.binary, "introducer", "--tunnel", ":443", "--tunnel-cert", cert, "--tunnel-key", key, *flags], stdout=subprocess.PIPE, stderr=err))
    if not host.proc.stdout.readline():
        raise RuntimeError("the introducer did not start: " + host.stderr()[-300:])
    return host

def way(node):
    return node.ok("GET", "/v1/node")["way"]

def case(net):
    gateway, fleet, (ann, bob) = Gateway(net), Fleet(net, "--push-gateway", Gateway.url), club(net, 2)
    fleet.attach(ann), kept(ann, ann.send("welcome")), bob.ok("POST", "/sync?by=keepers")
    pushes = subscribe(gateway, bob)
    if "asleep" in sys.argv:
        bob.ok("POST", "/v1/node/sleep")
    elif not CONTROL:
        assert set_role(ann, bob, "none") == 204 and until(lambda: bob.status()["role"] == "none", 20)
    bob.ok("DELETE", ""), sleep(10), bob.ok("POST", "/v1/node/sleep")
    assert set_role(ann, bob, "writer") == 204
    ann.ok("POST", "/sync?by=keepers"), sleep(2)
    assert kept(ann, ann.send("news"))
    until(lambda: pushes, 15)
    return not pushes, f"{len(pushes)} pushes after the Leave; still leaving: {len(bob.ok('GET', '/v1/node')['leaving'])}"

launch(case, 175)
