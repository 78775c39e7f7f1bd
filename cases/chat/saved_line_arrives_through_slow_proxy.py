#!/usr/bin/env python3
"""UDP is blocked, and the proxy takes 3.2 s for each CONNECT. While it is down, a piped chat beside another saves a line in the folder chat-2, and says that it is saved. Later three more chats send lines.
Right (G2, docs/cli.md: "do not send it again"): the saved line reaches Ann. With `control` the proxy takes 0.2 s."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
import contextlib, select
from owned_club import *

def case(net):
    sh("ip", "addr", "add", "10.20.0.254/24", "dev", "br0")
    fleet, ann, host = Fleet(net, "--tunnel", ":443"), Node(net).start().create(), Node(net)
    fleet.attach(ann), kept(ann, ann.send("welcome")), net.rule("udp", f"ip saddr {host.ip} ip protocol udp")
    def relay(near):
        with contextlib.suppress(OSError, IndexError), near:
            ip = near.recv(4096).split()[1].decode().split(":")[0]
            sleep(0.2 if CONTROL else 3.2)
            with socket.create_connection((ip, 443)) as far:
                near.sendall(b"HTTP/1.1 200 OK\r\n\r\n")
                while data := (ready := select.select([near, far], [], [])[0][0]).recv(65536):
                    (far if ready is near else near).sendall(data)
    def serve(listener):
        while True:
            net.spawn(relay, listener.accept()[0])
    def start(*flags):
        command = [net.binary, "chat", "--proxy", "http://10.20.0.254:8888", *flags, ann.invite()]
        return net.inside(host.ns, lambda: subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.DEVNULL, stderr=subprocess.PIPE, text=True, env={**os.environ, "XDG_CONFIG_HOME": host.dir}))
    def chat(line, *flags):
        notes = (p := start(*flags)).communicate(line + "\n")[1]
        return p.returncode, notes
    first = start("--follow")
    sleep(2)
    status, notes = chat("disk is full", "--wait=2s")
    first.terminate(), first.wait()
    if status != 1 or "chat-2" not in notes or "saved but not yet confirmed" not in notes:
        raise RuntimeError("the line was not left over: " + notes)
    net.spawn(serve, socket.create_server(("10.20.0.254", 8888)))
    if any(chat(f"line {i}")[0] for i in range(3)):
        raise RuntimeError("a later chat failed")
    got = until(lambda: shows(ann, "disk is full"), 5)
    return got, f"three later chats exited 0, and Ann {'has' if got else 'lacks'} the saved line"

launch(case)
