#!/usr/bin/env python3
"""A member saves a message, stops, and starts at a new address. At that start, the read of its file of neighbours takes 12 s, and succeeds.
Right ("A channel survives a restart of everybody with no introducer"; a saved message is resent): it links to the other member, which gets
the message. With `control` the read takes 8 s. Needs strace, which holds up the read."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from rig import *

def case(net):
    old, b = net.members(2)
    chatter(old, 5, readers=[b]), chatter(b, 5, readers=[old]), sleep(3), b.proc.terminate(), b.proc.wait()
    saved = old.send("saved")
    old.proc.terminate(), old.proc.wait(), b.start()
    a = Node(net)
    a.dir, a.channel = old.dir, old.channel
    path, = glob.glob(a.dir + "/channels/*.neighbours")
    binary, net.binary = net.binary, net.folder + "/start"
    with open(net.binary, "w") as f:
        f.write(f'#!/bin/sh\nstrace -f -qq -o /dev/null -p $$ -P {path} -e trace=pread64 -e inject=pread64:delay_enter=100000000 >/dev/null &\n'
                f'echo $! >{net.folder}/pid; sleep 0.5; exec {binary} "$@"\n')
    os.chmod(net.binary, 0o755)
    threading.Timer(8.5 if "control" in sys.argv else 12.5, lambda: os.kill(int(open(net.folder + "/pid").read()), signal.SIGTERM)).start()
    a.start()
    net.binary = binary
    got = until(lambda: b.has(saved), 90, 1)
    line = f"the other member has the message: {got}; {a.brief()}; disk error: {a.ok('GET', '/v1/node').get('disk_error')!r}"
    if not got:
        a.proc.terminate(), a.proc.wait(), a.start()
        line += f"; after another restart: {until(lambda: b.has(saved), 30, 1)}"
    return got, line

launch(case)
