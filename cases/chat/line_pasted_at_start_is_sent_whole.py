#!/usr/bin/env python3
"""Bob starts a chat, and pastes a line of 6,000 characters before its prompt shows. The start takes a moment here since another chat is choosing its folder.
Right (G3; docs/cli.md: "A line arrives whole, or is refused"): Ann gets all of it or nothing. With `control` he waits for the prompt. Needs tmux."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from terminal import *

CONTROL = "control" in sys.argv

def case(net):
    import fcntl
    ann, bob = Node(net).start().create(), Chat(net)
    os.makedirs(bob.dir + "/skein")
    turn, line = open(bob.dir + "/skein/chat.lock", "w"), "word " * 1199 + "last."
    fcntl.flock(turn, fcntl.LOCK_EX)
    bob.tmux("new", "-d", "-x", "200", "-y", "200", shlex.join(["env", "XDG_CONFIG_HOME=" + bob.dir, net.binary, "chat", ann.invite()]))
    sleep(0.5), CONTROL or bob.type(line), sleep(0.5), turn.close(), bob.expect("/reply TEXT"), CONTROL and bob.type(line)
    got = [json.loads(base64.b64decode(m["payload"]))["text"] for m in until(ann.log, 15)]
    return got == [line] or not got and "not sent" in bob.screen(), f"of {len(line)} characters Ann got {[len(t) for t in got]}; the chat refused it: {'not sent' in bob.screen()}"

launch(case, 175)
