#!/usr/bin/env python3
"""SKEIN [control]. A tab in Firefox has a channel in which it has not written yet. The device's disk then fills up, and she sends a message and makes another channel.
Then there is room again. The control leaves the disk alone.
Right (docs/browser.md): each call succeeds or fails with `full`, and the node goes on once there is room."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "promises"))
from firefox import *


def case(net: Net) -> tuple[bool, str]:
    site, storage = Site(net), net.folder + "/profile/storage/default"
    os.makedirs(storage), sh("mount", "-t", "tmpfs", "-o", "size=30m", "small", storage)
    tab = Tab(Firefox(net))
    tab.js("start()"), tab.js("void (window.channel = await node.create('first'))"), tab.js("channel.attachFleet(%s)", site.fleet_pass), sleep(2)
    subprocess.run(f"head -c {1 if 'control' in sys.argv else 10**8} /dev/zero > {storage}/ballast", shell=True, stderr=subprocess.DEVNULL)
    during = [tab.js("outcome(channel.send('hello'))"), tab.js("outcome(node.create('second'))")]
    os.remove(storage + "/ballast"), sleep(8)
    after = tab.js("outcome(channel.send('again').then(({ id }) => channel.waitKept(id)))")
    return all(said == "ok" or said.startswith("full") for said in during) and after == "ok", f"the send gives {during[0]!r}, and create {during[1]!r}; with room again, a send gives {after!r}"


launch(case)
