#!/usr/bin/env python3
"""UDP is blocked for Bob, and only his channel's introducer serves tunnels. He is subscribed, discards the channel while his node sleeps, wakes the node, restarts it
and stays online. Then Ann writes. It needs ntfy.
Right (docs/visits.md: Discard ends pushes, and the node brings the keepers what it owes whenever it is awake): he gets no push. With `control` UDP works."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from fleet import *
from ntfy import Endpoint, Gateway

def case(net):
    gateway, fleet, host = Gateway(net), Fleet(net, "--push-gateway", Gateway.url), Node(net)
    cert, key = host.dir + ".pem", host.dir + ".key"
    os.environ.update(SSL_CERT_FILE=cert, NO_PROXY="*")
    sh("openssl", "req", "-x509", "-newkey", "rsa:2048", "-nodes", "-subj", "/CN=i", "-keyout", key, "-out", cert, "-addext", "subjectAltName=IP:" + host.ip)
    command = [net.binary, "introducer", "--listen", host.ip + ":7400", "--tunnel", ":443", "--tunnel-cert", cert, "--tunnel-key", key, "--tunnel-allow", "10.20.0.0/24"]
    net.inside(host.ns, lambda: subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL))
    ann, bob, pushes = Node(net).start().create(introducers=[host.ip + ":7400"]), Node(net), []
    fleet.attach(ann), kept(ann, ann.send("welcome"))
    if "control" not in sys.argv:
        net.rule("udp", f"ip saddr {bob.ip} ip protocol udp", f"ip daddr {bob.ip} ip protocol udp")
    bob.start().join(ann).ok("POST", "/sync?by=keepers", timeout=40)
    bob.ok("PUT", "/subscription", Endpoint(gateway, pushes.append).subscription, timeout=40)
    bob.ok("POST", "/v1/node/sleep"), sleep(3), bob.ok("DELETE", "?discard=true")
    bob.ok("POST", "/v1/node/wake"), sleep(20), bob.kill(), bob.start(), sleep(20)
    if not kept(ann, ann.send("news")):
        raise RuntimeError("the message was not kept")
    until(lambda: pushes, 6)
    return not pushes, f"40 s online after the Discard, Bob gets {len(pushes)} push(es); his way is {bob.ok('GET', '/v1/node')['way']['state']}"

launch(case)
