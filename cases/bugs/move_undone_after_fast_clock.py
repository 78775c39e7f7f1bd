#!/usr/bin/env python3
"""A member sets the introducers while its clock is a year ahead, and the clock is then put right. All three members show that list.
Then another member, linked to all, sets a new one. Only that one process sees the wrong time, as in clock_ahead_at_start_trims.
Right: every member gets the new list. With `control` the clock was never wrong."""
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
    a, b, c = nodes = net.members(3)
    names = lambda n: [i["name"] for i in n.status()["introducers"]]
    old, new = ["10.20.0.101:7400"], ["10.20.0.102:7400"]
    shift_clock(a.proc, 0 if "control" in sys.argv else 365 * 86400), sleep(3), linked(nodes)
    a.ok("PUT", "/introducers", {"introducers": old})
    shift_clock(a.proc, 0)
    if not until(lambda: all(names(n) == old for n in nodes), 20):
        raise RuntimeError("the first change did not spread")
    sleep(20)
    b.ok("PUT", "/introducers", {"introducers": new})
    sleep(60)
    return all(names(n) == new for n in nodes), f"a minute after {new} was set, with all linked and all clocks right, the members have {[names(n) for n in nodes]}"

launch(case)
