#!/usr/bin/env python3
"""A channel names an introducer, and a tunnel on another host (`wss://HOST`, docs/tunnels.md). Bob's office drops UDP, so he is in that tunnel, and linked
to Ann, who has a public address. The introducer stops. The tunnel's server and Ann stay up.
Right (Z2; docs/operating.md: "running channels go on meanwhile"): Bob gets what Ann writes 40 s later. With `control` the introducer stays. Needs openssl."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from inet import *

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
    internet(net)
    server, meet = serve(net, Host(net, "v4")), Host(net, "v4").introduce()
    ann, bob = Host(net, "v4").start(), Host(net, Home(net)).start()
    drop(f"ip saddr {bob.ip4} meta l4proto udp")
    first = ann.create(introducers=[meet.at4, "wss://" + server.ip4]).send("hello")
    bob.join(ann)
    assert until(lambda: bob.has(first) and not any(n["relayed"] for n in bob.status()["neighbours"]), 30), f"no direct link through the tunnel: {way(bob)}"
    if not CONTROL:
        meet.kill()
    sleep(40)
    began, id = now(), ann.send("news")
    return until(lambda: bob.has(id), 80, 0.5), f"after {now() - began:.0f} s Bob has it: {bob.has(id)}; {way(bob)}"

launch(case, 175)
