#!/usr/bin/env python3
"""A firm runs an introducer with tunnels on its private network, as meet.test, and allows that network. Bob's segment passes no UDP. As on Debian, the server's own
hosts file gives 127.0.1.1 for its name (with `unknown`: it does not know the name). The members resolve it rightly. There is no balancer.
Right (docs/tunnels.md, E1): Bob gets Ann's message through the tunnel, as at bd7c819. With `control` the server resolves its name as the members do. Needs openssl."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from inet import *

def case(net):
    server, ann, bob = Node(net), Node(net), Node(net)
    names(net, {"meet.test": [server.ip]})
    cert, key, own, switch = (net.folder + "/" + n for n in ("cert.pem", "key.pem", "own-hosts", "nsswitch"))
    sh("openssl", "req", "-x509", "-newkey", "rsa:2048", "-nodes", "-subj", "/CN=meet", "-keyout", key, "-out", cert, "-addext", "subjectAltName=DNS:meet.test")
    os.environ["SSL_CERT_FILE"] = cert
    with open(own, "w") as f, open(switch, "w") as g:
        f.write("127.0.0.1 localhost\n" + ("" if "unknown" in sys.argv else f"{server.ip if 'control' in sys.argv else '127.0.1.1'} meet.test\n"))
        g.write("hosts: files\n")
    sh("mount", "--bind", switch, "/etc/nsswitch.conf")
    proc = net.inside(server.ns, lambda: subprocess.Popen(["unshare", "--mount", "sh", "-ec", f'mount --bind {own} /etc/hosts; exec "$@"', "-",
        net.binary, "introducer", "--tunnel", ":443", "--tunnel-cert", cert, "--tunnel-key", key, "--tunnel-allow", "10.20.0.0/24"], stdout=subprocess.PIPE, stderr=subprocess.DEVNULL))
    assert proc.stdout.readline(), "the introducer did not start"
    net.rule("segment", f"ip saddr {bob.ip} ip protocol udp", f"ip daddr {bob.ip} ip protocol udp")
    id = ann.start().create(introducers=["meet.test:7400"]).send("agenda")
    sleep(1), bob.start().join(ann)
    began, got = now(), until(lambda: bob.has(id), 45, 0.5)
    return got, f"after {now() - began:.0f} s Bob has the message: {got}; {bob.ok('GET', '/v1/node')['way']}"

launch(case)
