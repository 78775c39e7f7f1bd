#!/usr/bin/env python3
"""Bob's office lets only its web proxy out, so he always gives `--proxy`. While Ann is off, he pipes a line into a second chat beside his first. It takes
the folder chat-2, exits 1, and says that the line is saved. Ann returns, and Bob pipes in two more lines, one chat after the other.
Right (G2, B2; cmd/skein/leftovers.go): the next chat also sends the saved line. With `control` the proxy is named by HTTPS_PROXY. Needs openssl and tinyproxy."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from inet import *
from tunnel_server import serve

CONTROL = "control" in sys.argv

def case(net):
    internet(net)
    server, proxy = serve(net, Host(net, "v4")), Host(net, "v4")
    open(proxy.dir + ".conf", "w").write("Port 3128\nTimeout 600\n")
    net.inside(proxy.ns, lambda: subprocess.Popen(["tinyproxy", "-d", "-c", proxy.dir + ".conf"], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL))
    ann, bob = Host(net, "v4").start(), Host(net, Home(net))
    drop(f"ip saddr {bob.ip4} ip daddr != {proxy.ip4}")
    invite, url = ann.create(introducers=[server.ip4 + ":7400"]).invite(), f"http://{proxy.ip4}:3128"
    env = {k: v for k, v in os.environ.items() if "proxy" not in k.lower()} | {"XDG_CONFIG_HOME": bob.dir} | ({"HTTPS_PROXY": url} if CONTROL else {})
    chat = lambda *flags: net.inside(bob.ns, lambda: subprocess.Popen([net.binary, "chat", *([] if CONTROL else ["--proxy", url]), *flags, invite],
        env=env, text=True, stdin=subprocess.PIPE, stdout=subprocess.DEVNULL, stderr=subprocess.PIPE))
    def pipe(line, *flags):
        p = chat(*flags)
        return p.communicate(line + "\n")[1], p.returncode
    has = lambda text: any(text.encode() in base64.b64decode(m["payload"]) for m in ann.log())
    first = chat()
    print("hello", file=first.stdin, flush=True)
    assert until(lambda: has("hello"), 30), "the first chat did not get through the proxy"
    sleep(2), ann.proc.terminate(), ann.proc.wait(), first.send_signal(signal.SIGSTOP)  # as by Ctrl-Z
    notes, status = pipe("saved line", "--wait", "2s")
    assert status == 1 and "chat-2" in notes and "saved but not" in notes, notes
    first.send_signal(signal.SIGCONT), first.communicate(), ann.start()
    runs = [pipe(f"later {i}") for i in range(2)]
    assert has("later 0") and has("later 1"), runs
    return has("saved line"), f"two later chats exited {[s for _, s in runs]} and their lines came; Ann has the saved line: {has('saved line')}"

launch(case, 175)
