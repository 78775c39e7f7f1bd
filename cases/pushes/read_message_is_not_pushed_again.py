#!/usr/bin/env python3
"""Ann and Bob chat in eight channels with keepers. Bob's app has been open for over 20 s, so that his phone has linked. It shows Ann's message in each channel at once.
Five seconds later he pockets the phone, and the app calls Sleep. It starts no Sync for a push, since it shows pushes without its node, as the tutorial has an iOS extension do.
Right (docs/visits.md: "Unless the phone fetches the message, the keepers repeat the push"): no message that he has read is pushed again after he has gone to sleep.
With `control` the app syncs for each push. With `visit` it has been open for only 2 s. With `mentions` he subscribes to his mentions, and the messages mention him."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "promises"))
from town import *

def case(net):
    town = Town(net, pushes=True)
    ann, bob = town.phone().start(), town.phone().start()
    ann.app.Foreground(), bob.app.Foreground()
    pushes = {town.channel(f"chat {i}", [ann, bob]): [] for i in range(8)}
    for id, times in pushes.items():
        def take(body, times=times):
            times.append(now()), CONTROL and bob.app.Push(body, 10000)
        bob.app.EnablePushes(id, topic(town.gateway, take), "mentions" in sys.argv)
    bob.app.Background(3000), sleep(2), bob.app.Foreground()
    assert "visit" in sys.argv or until(lambda: all(any(n["linked"] for n in bob.status(id)["neighbours"]) for id in pushes), 60), "the phone did not link"
    sleep(2)
    began = now()
    for id in pushes:
        assert ann.c(id).Kept(ann.c(id).SendDraft("key", b"Noodles?", "", bob.key)["ID"], 10000) == "kept"
    assert until(lambda: all(map(bob.texts, pushes)), 5), "Bob's app did not get the messages"
    sleep(5), bob.app.Background(3000)
    slept = now()
    sleep(45)
    again = [[round(t - began) for t in times] for times in pushes.values() if any(t > slept for t in times)]
    return not again, f"Bob slept at {slept - began:.0f} s with all read; {len(again)} of 8 channels went on pushing, at {again} s"

launch(case, 175)
