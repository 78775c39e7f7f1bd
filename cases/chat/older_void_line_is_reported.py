#!/usr/bin/env python3
"""Bob posts with `skein chat` while the moderator is asleep, and Cat confirms the line. The moderator then mutes and unmutes him with `keep`, which voids it.
Cat writes 150 messages, and Bob opens his chat again.
Right (docs/cli.md: if a mute or ban makes a line of yours void, a note gives you its text): he gets that note. With `control` Cat writes 50."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from owned_club import *

def case(net):
    (ann, cat), bob = club(net, 2), Node(net)
    invite = cat.invite()
    def chat(text):
        command = [net.binary, "chat", "--dir", bob.dir, "--listen", bob.ip + ":7000", invite]
        return net.inside(bob.ns, lambda: subprocess.run(command, input=text, text=True, capture_output=True, timeout=100))
    assert chat("hello\n").returncode == 0 and until(ann.ids, 10)
    bob.key = [m for m in ann.log() if "id" in m][0]["author"]
    ann.ok("POST", "/v1/node/sleep")
    assert chat("the meeting is off\n").returncode == 0
    assert set_role(ann, bob, "reader", keep=[]) == set_role(ann, bob, "writer") == 204
    ann.ok("POST", "/v1/node/wake"), chatter(cat, 50 if CONTROL else 150, readers=[ann])
    assert until(lambda: not shows(cat, "the meeting is off"), 10), "the line is not void"
    notes = chat("").stderr
    return "the meeting is off" in notes, f"the notes are {notes.splitlines()[1:]}"

launch(case)
