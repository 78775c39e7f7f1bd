#!/usr/bin/env python3
"""A busy channel has four mirrors, which sixteen phones note while they read. The channel goes quiet, and those four keepers are switched off, but stay on the list.
The three seats are sound, and the round trip is 150 ms. Eight times a line is written, and each phone is started, syncs for at most 2 s, sleeps and is ended.
Right (F13 and V10: a dead mirror costs time and never a message, and short runs make progress): every phone gets a line in some run.
With `control` the four keepers go on running. With `patient` a run may take 6 s, which shows the times."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "promises"))
from reported import *
from line import switch

WAKE, TRIP = 6 if "patient" in sys.argv else 2, 0.15


def case(net: Net) -> tuple[bool, str]:
    fleet, author, record = WideFleet(net, 4), Node(net).start().create(), Record(net)
    fleet.attach(author)
    phones = [sleeper(author) for _ in range(16)]
    fix_neighbours([author, *phones, *fleet.keepers]), keep_apart([author, *phones]), record.write(author, 20, 2000)
    for phone in phones:
        wake(phone)
    assert until(lambda: len(fleet.mirrors()) == 4, 40), f"only {len(fleet.mirrors())} keepers became mirrors"
    sleep(2), record.stop()
    assert record.note_kept(author)
    for phone in phones:
        assert synced(phone)
        rest(phone)
    for keeper in [] if CONTROL else fleet.spares:
        keeper.kill()
    rest(author), switch(net, [author, *phones, *fleet.keepers])(TRIP, 0), sleep(20)
    times, lines = collections.defaultdict(list), []
    def run(phone: Node) -> None:
        phone.kill(), phone.start()
        began = now()
        wake(phone)
        done = synced(phone, WAKE)
        times[phone].append(f"{now() - began:.1f}" if done else "-"), rest(phone)
    for _ in range(8):
        wake(author), lines.append(write(author, 1)[0]["id"]), rest(author), sleep(0.5)
        for thread in [net.spawn(run, phone) for phone in phones]:
            thread.join()
    starved = [phone for phone in phones if not phone.has(lines[0])]
    return not starved, f"{len(starved)} of {len(phones)} phones got none of the lines; the Syncs took, in seconds: " + ", ".join(sorted(" ".join(t) for t in times.values()))


launch(case)
