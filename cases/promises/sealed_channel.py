#!/usr/bin/env python3
"""A newcomer pastes an invite as people do. Members exchange payloads and ephemerals of every awkward size, and retry them after a kill and from an old backup.
Right: all arrive unchanged and once, one byte more is refused, and no text stands plain in any file, backup or log."""
import os, sys
sys.dont_write_bytecode = True
from rig import *
from traces import files_with

def text(size):
    return (b"a plain text " * size)[:size]

def case(net):
    ann = Node(net, "--log-level", "debug").start().create()
    invite = ann.invite()
    pasted = [f"Join us: <{invite}>, ok?", invite.upper(), "\r\n".join(invite[i:i + 30] for i in range(0, len(invite), 30))]
    readers = [Node(net, "--log-level", "debug").start().join(words) for words in pasted]
    linked([ann, *readers])
    net.inside(ann.ns, lambda: sh(net.binary, "backup", "--dir", ann.dir, ann.dir + ".tar"))
    sizes, wrong, heard = [0, 1, 15, 16, 17, 1100, 4500, 4640, 65519, 65520, 65535, 65536], [], []
    def listen():
        c = readers[0].dial(200)
        c.request("GET", f"/v1/channels/{ann.channel}/events", headers={"Authorization": "Bearer " + readers[0].token})
        heard.extend(base64.b64decode(json.loads(line[6:])["payload"]) for line in c.getresponse() if b'"payload"' in line)
    net.spawn(listen), sleep(1)
    for size in 0, 1, 16, 1004, 1005, 1024:
        if not until(lambda: (ann.call("POST", "/ephemeral", text(size)), sleep(0.3)) and text(size) in heard, 5):
            wrong.append(f"an ephemeral of {size} bytes did not come")
    def send_all():
        return [ann.ok("POST", "/messages", text(size), {"Idempotency-Key": f"k{size}"}) for size in sizes]
    first = send_all()
    refusals = [ann.call("POST", "/messages", text(65537))[0], ann.call("POST", "/ephemeral", text(1025))[0], ann.post("b", "k1")[0]]
    ann.kill(), ann.start()
    if refusals != [413, 413, 422] or [m["id"] for m in send_all()] != [m["id"] for m in first]:
        wrong.append(f"the refusals are {refusals}, or a retry got another ID")
    ann.state(first[-1]["id"], wait=30), ann.kill(), shutil.rmtree(ann.dir), os.mkdir(ann.dir, 0o700), sh("tar", "-xf", ann.dir + ".tar", "-C", ann.dir)
    ann.start(), until(lambda: not ann.status()["recovering"], 90)
    if [m["post"] for m in send_all()] != [m["post"] for m in first]:
        wrong.append("a retry from the backup is another post")
    last = ann.send("")
    for n in ann, *readers:
        until(lambda: n.has(last), 30)
        if [base64.b64decode(m["payload"]) for m in n.log() if not m.get("repeat") and not m.get("void")] != [*map(text, sizes), b""]:
            wrong.append(f"node {n.n} has other texts")
    wrong += files_with(net.folder, text(13))
    return not wrong, "; ".join(wrong) or f"{len(sizes)} sizes came whole and once, and no file has a text"

launch(case)
