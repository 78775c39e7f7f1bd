#!/usr/bin/env python3
"""A build bot posts with `echo ... | skein chat --dir DIR`. Its folder is put back from a plain copy (a VM snapshot, a CI cache), taken one line earlier. The
server that has all its messages is in reach. A third member, who only ever read, has left the channel.
Right: nobody waits for a member that has left, so the pipe ends within twice --wait and the 10 s of a confirmation, and the line reaches the server.
With `control` the third member stays."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from rig import *

def case(net):
    server, reader = net.members(2)
    host, invite = Node(net), server.invite()
    def pipe(line, limit):
        p = net.inside(host.ns, lambda: subprocess.Popen([net.binary, "chat", "--dir", host.dir, "--wait", "20s", "--give-up", invite], text=True,
                                                         stdin=subprocess.PIPE, stdout=subprocess.DEVNULL, stderr=subprocess.PIPE))
        began = now()
        try:
            said = p.communicate(line + "\n", limit)[1]
            return p.returncode, now() - began, said
        except subprocess.TimeoutExpired:
            p.kill()
            return None, limit, p.communicate()[1]
    assert pipe("build 1", 50)[0] == 0
    shutil.copytree(host.dir, host.dir + ".copy")
    assert pipe("build 2", 50)[0] == 0
    if "control" not in sys.argv:
        reader.ok("DELETE", "")
        assert until(lambda: not reader.ok("GET", "/v1/node")["leaving"], 20)
    shutil.rmtree(host.dir), os.rename(host.dir + ".copy", host.dir)
    code, took, said = pipe("build 3", 100)
    got = any(b"build 3" in base64.b64decode(m["payload"]) for m in server.log())
    return code == 0 and got, f"exit {code} after {took:.0f} s; the server has the line: {got}; last note: {said.strip().splitlines()[-1]!r}"

launch(case)
