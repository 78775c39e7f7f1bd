#!/usr/bin/env python3
"""A phone in an owned channel is killed between its wakes, while an author writes and the network loses 10%. Its file `tickets` is left alone, put back after use,
cut short, inverted byte by byte, filled with noise, replaced by a folder, and swapped for another member's. Its disk fills up, it is restored from a backup, and a copy runs beside it.
Last it is banned, and starts again with its own tickets and with a member's.
Right (docs/fronts.md): a cold start resumes its sessions, and no backup has the file. Whatever the file holds, the phone starts, and a Sync by keepers succeeds and brings all that was kept.
A banned phone gets no later message, and no Sync."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from pathlib import Path
from backups import backup, restore
from feeds import *
from owned_club import OWNER

# The file has the phone's key, and then a ticket for each keeper. These are offsets in a ticket.
KEY_SIZE, TICKET_FIELDS = 32, {"server's key": 5, "time": 39, "secret": 50, "sealed part": 100}


def case(net: Net) -> tuple[bool, str]:
    sh("mount", "-t", "tmpfs", "disks", net.folder)
    fleet, author, record = Fleet(net, "--metrics", "127.0.0.1:7001"), Node(net).start().create(owner_key=OWNER), Record(net)
    fleet.attach(author)
    phone, other, twin, times = sleeper(author), sleeper(author), Node(net, "--asleep"), []
    file = Path(phone.dir, "tickets")
    keep_apart([author, phone, other, twin]), record.write(author, 20)

    def visit(node: Node, what: str) -> None:
        began = now()
        node.ok("POST", "/v1/node/wake")
        record.expect(record.sync(node, 30), f"a Sync failed with {what}")
        times.append(f"{what} {now() - began:.1f} s"), sleep(0.5), node.ok("POST", "/v1/node/sleep"), sleep(0.3)

    def cold(what: str, harm=lambda: None) -> float:
        """Returns how many sessions were resumed."""
        phone.kill(), harm(), sleep(0.5)
        before = sum(metric(k, "resumed_total") for k in fleet.keepers)
        visit(phone.start(), what)
        return sum(metric(k, "resumed_total") for k in fleet.keepers) - before

    def invert(offset: int) -> None:
        data = bytearray(file.read_bytes())
        for at in range(KEY_SIZE + offset, len(data), (len(data) - KEY_SIZE) // 3):
            data[at] ^= 0xff
        file.write_bytes(data)

    sleep(1)
    record.expect(cold("its tickets") >= 2, "a cold start resumed no sessions")
    record.expect(file.stat().st_mode & 0o077 == 0 or Path(phone.dir).stat().st_mode & 0o077 == 0, "other users can read the tickets")
    used = file.read_bytes()
    net.loss(10), cold("loss")
    cold("used tickets", lambda: file.write_bytes(used))
    cold("a short file", lambda: file.write_bytes(used[:len(used) // 2]))
    for field, offset in TICKET_FIELDS.items():
        cold(f"a damaged {field}", lambda: (file.write_bytes(used), invert(offset)))
    cold("noise", lambda: file.write_bytes(os.urandom(1 << 20)))
    cold("a folder", lambda: (file.unlink(), file.mkdir()))
    cold("no file", lambda: sh("rm", "-rf", str(file)))
    cold("another member's", lambda: shutil.copy(other.dir + "/tickets", file))
    visit(other, "tickets that another has used")

    tar = backup(phone)
    record.expect("tickets" not in sh("tar", "-tf", tar), "a backup has the tickets")
    phone.kill(), sh("cp", "-a", phone.dir, twin.dir), phone.start()
    twin.start().channel = phone.channel
    for thread in [net.spawn(visit, node, "a copy beside it") for node in (phone, twin)]:
        thread.join()
    twin.kill(), phone.kill(), visit(restore(phone, tar, author.channel), "a restore")

    phone.kill(), os.rename(phone.dir, phone.dir + ".moved"), os.mkdir(phone.dir)
    sh("mount", "-t", "tmpfs", "-o", "size=16m,mode=700", "small", phone.dir), sh("cp", "-a", phone.dir + ".moved/.", phone.dir)
    visit(phone.start(), "a small disk")
    subprocess.run(["dd", "if=/dev/zero", f"of={phone.dir}/filler", "bs=4k"], capture_output=True)
    for _ in range(2):
        phone.ok("POST", "/v1/node/wake"), record.sync(phone, 2), phone.ok("POST", "/v1/node/sleep"), sleep(0.3), phone.kill(), phone.start()
    cold("room again", lambda: os.remove(phone.dir + "/filler"))

    own = file.read_bytes()
    author.ok("PUT", f"/members/{phone.key}", {"role": "none"}, timeout=40)
    banned_at, _ = now(), sleep(3)
    for tickets in Path(other.dir, "tickets").read_bytes(), own:
        phone.kill(), file.write_bytes(tickets), phone.start().ok("POST", "/v1/node/wake")
        record.expect(not record.sync(phone, 5), "a banned phone's Sync succeeded")
        record.expect(max(record.sent_at[id] for id in phone.ids()) < banned_at + 2, "a banned phone got a later message")
    print(*times, sep="\n")
    return record.verdict([author, other])


launch(case, 330)
