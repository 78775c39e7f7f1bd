#!/usr/bin/env python3
"""A channel with no keepers, at 10% loss. Ann's question reaches only Dee, and its follow-up reaches everybody. Ann dies, and Dee sleeps. Bob stays awake.
Three phones wake for only 3 to 4.7 s, and one of them is killed after each wake, so that it forgets the follow-up. Dee returns once the other two have reported the question, or with `early` after 15 s.
Right (docs/promises.md): no phone reports the question within 27 s, those two do in the end, and none does if Dee returns early. Meanwhile no Sync of theirs succeeds.
Once Dee is back the report is withdrawn, and each phone has both messages in order, with no mark."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from rig import *

EARLY = "early" in sys.argv or "control" in sys.argv


def case(net: Net) -> tuple[bool, str]:
    ann, dee, bob, *phones = members = net.members(6)
    chatter(ann, 5, readers=members), sleep(2)
    net.rule("narrow", f"ip daddr != {dee.ip} ip length > 600")
    began, question, _, follow_up = now(), ann.send(payload("question", 3000)), sleep(0.5), ann.send("follow-up")
    assert until(lambda: dee.has(follow_up) and all(n.status()["parked"] for n in (bob, *phones)), 15), "the follow-up did not spread"
    ann.kill(), dee.ok("POST", "/v1/node/sleep"), sleep(0.5), net.heal("narrow"), net.loss(10)
    warm, reported, healed, wrong = phones[1:], {}, {}, []

    def wake_briefly(phone: Node) -> None:
        draw = random.Random(phone.n)
        while phone not in healed and now() < began + 300:
            phone.ok("POST", "/v1/node/sleep") if phone in warm else phone.kill()
            sleep(draw.uniform(1, 4))
            end = now() + draw.uniform(3, 4.7)
            phone.ok("POST", "/v1/node/wake") if phone in warm else phone.start()
            if phone.call("POST", "/sync?wait=2")[0] == 204 and not phone.has(question) and phone in warm:
                wrong.append(f"phone {phone.n} synced without the question after {now() - began:.0f} s")
            while now() < end:
                status = phone.status()
                if status["missing"]:
                    reported.setdefault(phone, now() - began)
                elif phone.has(follow_up):
                    healed[phone] = now() - began
                sleep(0.2)

    threads = [net.spawn(wake_briefly, phone) for phone in phones]
    sleep(15) if EARLY else until(lambda: set(warm) <= set(reported), 200)
    returned = now() - began
    dee.ok("POST", "/v1/node/wake")
    for thread in threads:
        thread.join()
    for phone in phones:
        tail = [(m["id"], bool(m.get("late"))) for m in phone.log()[5:]]
        if phone not in healed or tail != [(question, False), (follow_up, False)]:
            wrong.append(f"phone {phone.n} has {tail}: {phone.brief()}")
    if any(at < 27 for at in reported.values()) or (reported if EARLY else set(warm) - set(reported)):
        wrong.append("the reports are wrong")
    seconds = lambda times: sorted(map(round, times.values()))
    return not wrong, "; ".join([*wrong, f"reported after {seconds(reported)} s; Dee returned after {returned:.0f} s; whole after {seconds(healed)} s"])


launch(case, 360)
