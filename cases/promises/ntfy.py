"""A real ntfy server as the push gateway, and a device's side of Web Push (RFC 8291). It needs `ntfy` and python3-cryptography."""
import contextlib, hmac
from collections.abc import Callable
from cryptography.hazmat.primitives.asymmetric import ec
from cryptography.hazmat.primitives.ciphers.aead import AESGCM
from cryptography.hazmat.primitives.serialization import Encoding, PublicFormat
from rig import *

def derive(salt: bytes, secret: bytes, info: bytes) -> bytes:
    return hmac.digest(hmac.digest(salt, secret, "sha256"), info + b"\1", "sha256")

class Gateway:
    """It runs in the hub, at an address that all hosts can reach, and keeps pushes across its restarts."""
    ip = "10.20.0.254"
    url = "http://" + ip

    def __init__(self, net: Net):
        self.net = net
        sh("ip", "link", "set", "lo", "up"), sh("ip", "addr", "add", self.ip + "/24", "dev", "br0"), self.start()

    def start(self) -> None:
        self.proc = subprocess.Popen(["ntfy", "serve", "--config", os.devnull, "--listen-http", self.ip + ":80", "--base-url", self.url, "--cache-file", self.net.folder + "/ntfy.db",
                                      "--visitor-request-limit-burst", "1000000", "--visitor-subscription-limit", "1000"], stderr=subprocess.DEVNULL)
        if not until(lambda: socket.socket().connect_ex((self.ip, 80)) == 0, 20):
            raise RuntimeError("ntfy did not start")

class Endpoint:
    """A topic and its keys. It passes on the text of each push once."""
    def __init__(self, gateway: Gateway, take: Callable[[bytes], None]):
        self.gateway, self.topic, self.auth, self.private = gateway, "up" + os.urandom(6).hex(), os.urandom(16), ec.generate_private_key(ec.SECP256R1())
        self.public = self.private.public_key().public_bytes(Encoding.X962, PublicFormat.UncompressedPoint)
        text = lambda data: base64.urlsafe_b64encode(data).decode().rstrip("=")
        self.subscription = {"endpoint": f"{gateway.url}/{self.topic}?up=1", "p256dh": text(self.public), "auth": text(self.auth)}
        gateway.net.spawn(self.listen, take)

    def decrypt(self, body: bytes) -> bytes:
        salt, sender, sealed = body[:16], body[21:86], body[86:]
        shared = self.private.exchange(ec.ECDH(), ec.EllipticCurvePublicKey.from_encoded_point(ec.SECP256R1(), sender))
        secret = derive(self.auth, shared, b"WebPush: info\0" + self.public + sender)
        key, nonce = (derive(salt, secret, b"Content-Encoding: %s\0" % name) for name in (b"aes128gcm", b"nonce"))
        return AESGCM(key[:16]).decrypt(nonce[:12], sealed, None).rstrip(b"\0")[:-1]

    def listen(self, take: Callable[[bytes], None]) -> None:
        seen = set()
        while True:
            with contextlib.suppress(*DOWN), contextlib.closing(http.client.HTTPConnection(self.gateway.ip)) as c:
                c.request("GET", f"/{self.topic}/json?since=all")
                for event in (json.loads(line) for line in c.getresponse() if line.endswith(b"\n")):
                    if event["event"] == "message" and event["id"] not in seen:
                        seen.add(event["id"]), take(self.decrypt(base64.b64decode(event["message"])))
            sleep(0.2)

def subscribe(gateway: Gateway, node: Node) -> list[dict]:
    """Returns a list that gets each push, as the node opens it."""
    pushes: list[dict] = []
    node.ok("PUT", "/subscription", Endpoint(gateway, lambda text: pushes.append(node.ok("POST", "/v1/push", text))).subscription, timeout=40)
    return pushes
