"""Replays the journal of a node that is down, by docs/storage.md, so that its next start cannot mend a case's damage from there."""
import glob, os, struct
from collections.abc import Iterator

APPEND, NOTE, RELEASE, CREATE, SETTLED, LABEL, HEAD = 1, 2, 3, 4, 1, 10, 21
Item = tuple[int, str, str, int, bytes]

def entries(data: bytes) -> Iterator[tuple[int, int, list[Item]]]:
    """Yields the generation, the flags and the items of each entry in the first half of a zone, which must be sound."""
    at, prefix = LABEL, data[LABEL + 4:LABEL + 16]
    def take(count: int) -> bytes:
        nonlocal at
        at += count
        return data[at - count:at]
    def number() -> int:
        byte = take(1)[0]
        return byte if byte < 128 else byte - 128 + 128 * number()
    while any(prefix) and data[at + 4:at + 16] == prefix:
        generation, flags, length = struct.unpack(">12xIBI", take(HEAD))
        heads, end = [], at + length
        while at < end:
            heads.append((take(1)[0], take(number()).decode(), take(number()).decode(), number(), number(), take(4)))
        yield generation, flags, [(kind, name, twin, offset, take(size)) for kind, name, twin, offset, size, _ in heads]

def empty_journal(folder: str) -> None:
    found = sorted((e for zone in glob.glob(folder + "/journal.[01]") for e in entries(open(zone, "rb").read())), key=lambda e: e[0])
    held: dict[str, list[Item]] = {}
    for generation, _, items in found:
        if generation == found[-1][0] or not found[-1][1] & SETTLED:
            for item in items:
                held[item[1]] = [] if item[0] == RELEASE else held.get(item[1], []) + [item]
    for kind, name, twin, offset, body in (item for items in held.values() for item in items):
        for path in (os.path.join(folder, n) for n in (name, twin) if n):
            os.makedirs(os.path.dirname(path), 0o700, exist_ok=True)
            if kind != APPEND or os.path.exists(path):
                file = os.open(path, os.O_RDWR | os.O_CREAT | (os.O_TRUNC if kind == NOTE else 0), 0o600)
                if kind == CREATE and any(header := os.pread(file, offset, 0)):
                    body = header + body[len(header):]
                os.pwrite(file, body, 0 if kind == CREATE else offset), os.close(file)
    for path in glob.glob(folder + "/journal.*") + glob.glob(folder + "/channels/journal"):
        os.remove(path)
