#!/usr/bin/env python3
"""inbox.py has stored a question that a third member, who is off, lacks. The asker goes off too, the node's folder is wiped and joins again with all history,
and the third member returns. The user answers the question by its ID. Then the asker returns.
Right: no log has the answer before its question. With `control` the folder is not wiped. The checkout is SKEIN_SRC, or the current folder."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from rig import *

def case(net):
    me, asker, third = net.members(3)
    inbox = [sys.executable, os.path.join(os.environ.get("SKEIN_SRC", "."), "examples/inbox/inbox.py"), me.dir, me.dir + ".db"]
    net.inside(me.ns, lambda: subprocess.Popen(inbox + ["follow"], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL))
    chatter(asker, 3, readers=[me, third]), third.kill()
    question = asker.send("question")
    if not until(lambda: question in sh(*inbox, "read", me.channel), 20, 1):
        raise RuntimeError("the inbox lacks the question")
    asker.kill(), me.kill(), third.start()
    if "control" not in sys.argv:
        shutil.rmtree(me.dir)
    me.start().join(third)
    sh(*inbox, "say", me.channel, "answer", question)
    texts = lambda n: [base64.b64decode(m["payload"]).decode() + " (late)" * m.get("late", False) for m in n.log()[3:]]
    until(lambda: "answer" in texts(third), 40), asker.start()
    if not until(lambda: len(texts(third)) == len(texts(me)) == 2, 90):
        raise RuntimeError(f"not all came: {texts(third)}")
    return texts(third) == texts(me) == ["question", "answer"], f"the third member has {texts(third)}, and the node {texts(me)}"

launch(case)
