#!/usr/bin/env python3
"""A phone joins from now with an age limit, and asks a question. Its only neighbour is behind, so the first attempts to fetch a start fail, and the question leaves without one.
The phone sleeps until its own copy of the question has expired. The host answers, and the phone wakes for good.
Right: it gets the answer, or reports it. With `control` the phone has no limit."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from rig import *
def case(net):
    a = Node(net).start().create(retain_seconds=2)
    host = Node(net).start().join(a)
    linked([a, host]), chatter(a, 3, readers=[host]), host.proc.terminate(), host.proc.wait()
    b = Node(net).start().join(a, retain_seconds=2)
    b.ok("POST", "/sync?wait=15", timeout=25), chatter(a, 600, readers=[b]), sleep(12)
    host.start(), linked([a, b, host]), chatter(a, 300, readers=[b], rate=100)
    phone = Node(net).start()
    net.cut("nat", [phone], [a, b]), phone.ok("POST", "/v1/node/sleep"), phone.join(host, from_now=True, **({} if "control" in sys.argv else {"retain_seconds": 20}))
    question = phone.send("anybody there?")
    for _ in range(8):
        phone.ok("POST", "/v1/node/wake"), (state := phone.state(question, 5)), phone.ok("POST", "/v1/node/sleep"), sleep(1)
        print(state, phone.brief())
        if state == "confirmed":
            break
    assert host.has(question)
    answer = host.send("yes")
    assert until(lambda: host.has(answer), 20)
    later = host.send("later")
    sleep(35), print(phone.brief()), phone.ok("POST", "/v1/node/wake")
    got = until(lambda: phone.has(answer), 40, .5)
    return got, f"the phone has the answer: {got}, the message after it: {phone.has(later)}; synced={phone.status()['synced']} gaps={phone.status().get('gaps')} {phone.brief()}"

launch(case)
