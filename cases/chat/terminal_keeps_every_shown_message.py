#!/usr/bin/env python3
"""A user of `skein chat`, in a terminal (tmux), pastes 20 lines at a time while another member writes 100 messages a second.
Right (every member gets every message; cli.md: the chat shows each one): the terminal, with its scrollback, holds each message of both.
With `control` the user enters nothing."""
import os, re, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from rig import *
COUNT, RATE = 3000, 100

def case(net):
    peer, host = Node(net).start().create(), Node(net)
    tmux = lambda *args, **more: net.inside(host.ns, lambda: sh("tmux", "-S", net.folder + "/tmux", "-f", "/dev/null", *args, **more))
    tmux("set", "-g", "history-limit", "50000", ";", "new", "-d", "-x", "100", "-y", "40", net.binary, "chat", "--dir", host.dir, "--name", "bob", peer.invite())
    screen = lambda: tmux("capture-pane", "-p", "-S", "-")
    if not until(lambda: "up to date" in screen(), 20):
        raise RuntimeError("the chat did not link: " + screen())
    writer, sent = net.spawn(chatter, peer, COUNT, 20, (), RATE), 0
    while writer.is_alive() and "control" not in sys.argv:
        tmux("load-buffer", "-", text="".join(f"mine{sent + i} is a line of some pasted text\n" for i in range(20))), tmux("paste-buffer", "-p")
        sent += 20
        sleep(0.3)
    writer.join()
    peer.send("the end")
    if not until(lambda: "the end" in screen(), 20):
        raise RuntimeError("the last message did not come")
    sleep(1)
    shown = screen()
    theirs, own = (sorted(set(range(count)) - set(map(int, re.findall(rf"\].*: {word}(\d+) ", shown)))) for word, count in (("chatter", COUNT), ("mine", sent)))
    return not theirs and not own, f"not on the screen: {len(theirs)} of the other's {COUNT} messages {theirs[:5]}, and {len(own)} of the user's {sent}"

launch(case)
