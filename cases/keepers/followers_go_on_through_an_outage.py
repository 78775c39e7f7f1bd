#!/usr/bin/env python3
"""In a channel of 110 members, 48 are awake and most of those follow a fleet of seven. Six write 30 messages of 2 KB a second together, at 10% loss.
All keepers are killed, and start again after 20 s.
Right (docs/mirrors.md): no message waits for 5 s at any phone, all are kept, every log is whole and in order, and phones follow again.
With `control` no keeper is killed."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from mirrored import *


def arrivals(phone: Node) -> dict[str, float]:
    """Returns a table that gains the time at which the phone gets each message."""
    times, connection = {}, phone.dial(600)
    connection.request("GET", f"/v1/channels/{phone.channel}/stream", headers={"Authorization": "Bearer " + phone.token})
    def read(events: http.client.HTTPResponse) -> None:
        with contextlib.suppress(*DOWN):
            for line in events:
                if line.startswith(b"data:"):
                    times[json.loads(line[5:]).get("id")] = now()
    phone.net.spawn(read, connection.getresponse())
    return times


def case(net: Net) -> tuple[bool, str]:
    fleet, first, record = WideFleet(net, 30), Node(net).start(), Record(net)
    fleet.attach(first.create(introducers=introducer(fleet.keepers[0])))
    members = [first, *gather(first, fleet, 109)]
    assert until(lambda: len(followers(members)) >= 50, 90, 2), "too few phones follow"
    phones = random.sample(members, 48)
    for member in set(members) - set(phones):
        member.ok("POST", "/v1/node/sleep"), member.kill()
    times = [arrivals(phone) for phone in phones]
    net.loss(10)
    for author in phones[:6]:
        record.write(author, 5, 2000)
    sleep(12)
    following, died = len(followers(phones)), now()
    assert following >= 10, f"only {following} phones follow"
    victims = [] if "control" in sys.argv else fleet.keepers
    for keeper in victims:
        keeper.kill()
    sleep(20)
    returned = now()
    for keeper in victims:
        fleet.start(keeper)
    sleep(20)
    record.expect(until(lambda: len(followers(phones)) >= 10, 60, 2), "the phones do not follow again")
    record.stop(), sleep(5)

    def longest_wait(start: float, end: float) -> float:
        return max(got.get(id, now()) - at for id, at in record.sent_at.items() if start <= at < end for got in times)
    before, death, outage, back = (longest_wait(*span) for span in ((died - 8, died - 1), (died - 1, died + 8), (died + 8, returned - 1), (returned - 1, now())))
    record.expect(max(death, outage, back) < 5, "a message has waited for 5 s")
    record.wrong += crashes(net)
    return record.verdict(phones, f"{following} followed. The longest waits: {before:.1f} s before, {death:.1f} s at the death, {outage:.1f} s in the outage, {back:.1f} s from the return on")


launch(case, 400)
