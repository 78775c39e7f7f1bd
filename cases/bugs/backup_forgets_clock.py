#!/usr/bin/env python3
"""A member keeps 400 s of history. Its machine's clock is set back by a day, a backup is made, and that is restored with the right time.
Right (a backup "opens like a folder that lost power"; an entry's age holds "also if the clock is set"): 110 s later its 50 messages are still there.
With `control` the stopped folder is used as it is, in place of the backup."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from rig import *

import struct

def shift_clock(proc, seconds):
    with open(f"/proc/{proc.pid}/maps") as maps:
        start, end = (int(x, 16) for x in next(line for line in maps if "[vdso]" in line).split()[0].split("-"))
    proc.send_signal(signal.SIGSTOP), os.waitpid(proc.pid, os.WUNTRACED)
    with open(f"/proc/{proc.pid}/mem", "r+b", buffering=0) as mem:
        mem.seek(start)
        image = mem.read(end - start)
        (table,), (count,) = struct.unpack_from("<Q", image, 0x28), struct.unpack_from("<H", image, 0x3C)
        sections = [struct.unpack_from("<IIQQQQII", image, table + 64 * i) for i in range(count)]
        symbols = next(s for s in sections if s[1] == 11)
        names = sections[symbols[6]][4]
        entry = next(value for name, value in struct.iter_unpack("<I4xQ8x", image[symbols[4]:symbols[4] + symbols[5]])
                     if image.startswith(b"__vdso_clock_gettime\0", names + name))
        # The system call, and for CLOCK_REALTIME add the shift.
        stub, spare = b"\xb8\xe4\0\0\0\x0f\x05\x85\xff\x75\x0d\x48\xb9" + struct.pack("<q", seconds) + b"\x48\x01\x0e\xc3", len(image) - 32
        mem.seek(start + spare), mem.write(stub)
        mem.seek(start + entry), mem.write(b"\xe9" + struct.pack("<i", spare - entry - 5))
    proc.send_signal(signal.SIGCONT)

def case(net):
    a, tar = Node(net).start().create(), net.folder + "/skein.tar"
    b = Node(net).start().join(a, retain_seconds=400)
    linked([a, b]), chatter(a, 49, readers=[b]), sleep(2), shift_clock(b.proc, -86400), sleep(2), chatter(a, 1, readers=[b]), sleep(4)
    net.inside(b.ns, lambda: sh(net.binary, "backup", "--dir", b.dir, tar)), b.kill()
    if "control" not in sys.argv:
        shutil.rmtree(b.dir), os.mkdir(b.dir, 0o700), sh("tar", "-xf", tar, "-C", b.dir)
    b.start(), until(lambda: len(b.ids()) < 50, 110, 2)
    return len(b.ids()) == 50, f"{len(b.ids())} of 50 messages, all under 130 s old, are left under a limit of 400 s"

launch(case)
