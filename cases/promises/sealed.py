"""Finds a text in a node's files, whether it stands there plain or sealed.

A sealed payload is a counter of 16 bytes, and then the text in AES-CTR. So every offset is tried as a counter, which
finds a payload even if the rest of its record is gone. It needs Debian's python3-cryptography.
"""
import contextlib, glob, hmac, json, re
from collections.abc import Iterator

SEALED_MARK, BLOCK, LONGEST = bytes.fromhex("9d52e70bc4386a"), 16, 1 << 16
LOW_BITS = bytes(b & 0x7f for b in range(256))
keys: set[bytes] = set()

def learn(folder: str, channel: str = "*") -> None:
    """Notes the keys of the sealed channels of all nodes under a folder."""
    for path in glob.glob(glob.escape(folder) + f"/**/{channel}.settings", recursive=True):
        with contextlib.suppress(OSError):  # cases delete and break files
            for secret in re.findall(rb'"secret":(\[[\d,]+])', stored(path).data):
                note_key(bytes(json.loads(secret)))

def note_key(secret: bytes) -> None:
    if secret[24:31] == SEALED_MARK:
        root, purpose = hmac.digest(bytes(32), secret, "sha256"), b"skein/5 content"
        keys.add(hmac.digest(root, hmac.digest(root, purpose + b"\1", "sha256") + purpose + b"\2", "sha256"))

def texts(data: bytes, wanted: bytes) -> Iterator[tuple[int, bytes]]:
    """Yields the offset and the printable start of each sealed payload that is long, or has `wanted` in its first block."""
    from cryptography.hazmat.primitives.ciphers import Cipher, algorithms, modes  # most cases never get here
    pattern = re.compile(rb"[ -~]{16,}|" + re.escape(wanted))
    for aes in map(algorithms.AES, list(keys)):
        for shift in range(min(BLOCK, len(data))):
            size = (len(data) - shift) // BLOCK * BLOCK
            counters = bytearray(data[shift:shift + size])
            for cleared in 8, 12:
                counters[cleared::BLOCK] = counters[cleared::BLOCK].translate(LOW_BITS)
            stream = Cipher(aes, modes.ECB()).encryptor().update(bytes(counters))
            firsts = (int.from_bytes(stream, "little") ^ int.from_bytes(data[shift + BLOCK:], "little")).to_bytes(size, "little")
            for match in pattern.finditer(firsts):
                first = match.start() if len(match[0]) < BLOCK else match.start() + BLOCK - 1
                first -= first % BLOCK
                at = shift + first + BLOCK
                plain = Cipher(aes, modes.CTR(bytes(counters[first:first + BLOCK]))).decryptor().update(data[at:at + LONGEST])
                yield at, re.match(rb"[ -~]*", plain)[0]

class Stored:
    """The bytes of a file, to look for texts in."""
    def __init__(self, data: bytes) -> None:
        self.data = data

    def places(self, text: bytes) -> Iterator[int]:
        for at, plain in self.parts(text):
            yield from (at + match.start() for match in re.finditer(re.escape(text), plain))

    def parts(self, text: bytes) -> Iterator[tuple[int, bytes]]:
        yield 0, self.data
        yield from texts(self.data, text)

    def __contains__(self, text: bytes) -> bool:
        return any(True for _ in self.places(text))

    def index(self, text: bytes) -> int:
        return min(self.places(text))

    def count(self, text: bytes) -> int:
        return len(set(self.places(text)))

def stored(path: str) -> Stored:
    with open(path, "rb") as f:
        return Stored(f.read())
