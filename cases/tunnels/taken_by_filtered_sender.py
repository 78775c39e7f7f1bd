#!/usr/bin/env python3
"""As taken_when_long_packets_are_filtered, but the filter begins while Bob runs, and the long message is his own.
Right (B2, and that case's mark): he takes a tunnel, and Ann gets it. With `control` all UDP is dropped. Needs openssl."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from inet import *
from tunnel_server import way

def certificate(net, name, names):
    """Makes one that the programs of this run trust."""
    cert, key = f"{net.folder}/{name}.pem", f"{net.folder}/{name}.key"
    sh("openssl", "req", "-x509", "-newkey", "rsa:2048", "-nodes", "-subj", "/CN=" + name, "-keyout", key, "-out", cert, "-addext", "subjectAltName=" + names)
    os.environ["SSL_CERT_FILE"] = net.folder + "/roots.pem"
    with open(os.environ["SSL_CERT_FILE"], "a") as roots:
        roots.write(open(cert).read())
    return cert, key

def introducer(net, host, *flags, wrap=()):
    with open(host.dir + ".err", "a") as err:
        host.proc = net.inside(host.ns, lambda: subprocess.Popen([*wrap, net.binary, "introducer", *flags], stdout=subprocess.PIPE, stderr=err))
    if not host.proc.stdout.readline():
        raise RuntimeError("the introducer did not start: " + host.stderr()[-300:])

def case(net):
    internet(net)
    server = Host(net, "v4")
    names(net, {"meet.test": [server.ip4]})
    cert, key = certificate(net, "meet", "DNS:meet.test")
    introducer(net, server, "--tunnel", ":443", "--tunnel-cert", cert, "--tunnel-key", key)
    ann, bob = Host(net, "v4").start(), Host(net, Home(net)).start()
    hello = ann.create(introducers=["meet.test:7400"]).send("hello")
    sleep(1), bob.join(ann)
    assert until(lambda: bob.has(hello), 20)
    sleep(3), drop(*(f"ip {side} {bob.ip4} udp length > {0 if 'control' in sys.argv else 500}" for side in ("saddr", "daddr")))
    id = bob.send(payload("agenda", 2000))
    began, got = now(), until(lambda: ann.has(id), 60, 0.5)
    return got, f"after {now() - began:.0f} s Ann has it: {got}; Bob: {bob.brief()}; synced: {bob.status()['synced']}; {way(bob)}"

launch(case)
