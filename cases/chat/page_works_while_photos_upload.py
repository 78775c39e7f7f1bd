#!/usr/bin/env python3
"""On the chat page, Ann picks six photos of 1 MB at once with the + button. Her line to the bucket has 1 Mbit/s, so they take about a minute, and her line to Bob is free.
Meanwhile she writes a line, and Bob writes one.
Right (docs/attachments.md and J14: texts are quick during an upload, and the page lets the user go on writing): each has the other's line within 10 s.
With `control` she picks three photos of 2 MB."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "promises"))
from buckets import *
from page import Page

COUNT = 3 if CONTROL else 6


def case(net: Net) -> tuple[bool, str]:
    server, ann = Node(net), Node(net)
    bucket = Bucket(server, f"http://{server.ip}:8333")
    ann.flags = bucket.flags()
    bob = Node(net).start().join(ann.start().create())
    linked([ann, bob]), thin(server, 1)
    page, photos = Page(ann), [f"{net.folder}/photo{i}" for i in range(COUNT)]
    for path in photos:
        with open(path, "wb") as f:
            f.write(os.urandom(6_000_000 // COUNT))
    chooser = page.cdp("Runtime.evaluate", expression="document.querySelector('#file')")["result"]["objectId"]
    page.cdp("DOM.setFileInputFiles", files=photos, objectId=chooser)
    assert until(lambda: bucket.received > 200_000, 20), "the uploads did not begin"
    page.say("from Ann"), bob.send("from Bob")
    began, times, banners = now(), {}, set()
    def both() -> bool:
        banners.add(page.text("#problem"))
        if any("from Ann" in text_of(m) for m in bob.log()):
            times.setdefault("Bob had her line", now() - began)
        if "from Bob" in page.text("#log"):
            times.setdefault("her page showed his", now() - began)
        return len(times) == 2
    until(both, 100, 0.3)
    assert until(lambda: sum("skein-file1" in text_of(m) for m in bob.log()) == COUNT, 70, 1), "not all photos were sent"
    return len(times) == 2 and max(times.values()) < 10, "; ".join([*(f"{what} after {t:.1f} s" for what, t in times.items()), *(f"the page said {b!r}" for b in banners if b)])


launch(case)
