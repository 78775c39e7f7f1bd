#!/usr/bin/env python3
"""The examples run on a machine whose environment sets http_proxy, here to a mock on loopback. Right (threat-model.md: the API is on loopback only;
the examples' docstrings): they read the node's message, and the proxy sees no token. With `control` no proxy is set. Run it from a checkout."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
import rig
from rig import *

def case(net):
    examples = os.path.join(os.path.dirname(os.path.realpath(rig.__file__)), "../../examples")
    node = Node(net).start().create()
    id, seen = node.send("hello"), []
    proxy = net.inside(node.ns, lambda: socket.create_server(("127.0.0.1", 3128)))
    def serve():
        while True:
            with proxy.accept()[0] as c:
                seen.append(c.recv(65536).decode())
                c.sendall(b"HTTP/1.1 502 Bad Gateway\r\nContent-Length: 0\r\n\r\n")
    net.spawn(serve)
    env = {k: v for k, v in os.environ.items() if not k.lower().endswith("_proxy")}
    if "control" not in sys.argv:
        env["http_proxy"] = "http://127.0.0.1:3128"
    runs = [net.inside(node.ns, lambda: subprocess.Popen([sys.executable, os.path.join(examples, path), node.dir, *args], env=env, text=True,
                                                         stdout=subprocess.PIPE, stderr=subprocess.DEVNULL))
            for path, *args in (("inbox/inbox.py", node.dir + ".a", "follow"), ("exactly-once/archive.py", node.channel, node.dir + ".b"))]
    sleep(8)
    got = sum(id in (p.kill() or p.communicate()[0]) for p in runs)
    leaks = sum(node.token in request for request in seen)
    return got == 2 and not leaks, f"{got} of 2 examples read the message; the proxy got the token {leaks} times"

launch(case)
