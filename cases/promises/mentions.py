"""For the cases on mentions: a mock of a push service, and a record of who was mentioned and what was pushed."""
import http.server, random
from cryptography.hazmat.primitives import hashes
from cryptography.hazmat.primitives.asymmetric import ec
from cryptography.hazmat.primitives.asymmetric.utils import encode_dss_signature
from feeds import *
from ntfy import Endpoint


def unbase64(text: str) -> bytes:
    return base64.urlsafe_b64decode(text + "==")


class Service:
    """Takes pushes at an address. With a VAPID key it checks each as RFC 8292 says. Like a real one, it keeps only the last push of a topic, and all that have none."""

    def __init__(self, ip: str, vapid_key: str = ""):
        self.ip, self.url, self.vapid_key, self.status = ip, f"http://{ip}", vapid_key, 201
        self.waiting: dict[str, dict[str, bytes]] = collections.defaultdict(dict)
        self.posts = collections.Counter()

    def server(self) -> http.server.HTTPServer:
        service = self
        class Handler(http.server.BaseHTTPRequestHandler):
            def do_POST(self) -> None:
                body = self.rfile.read(int(self.headers["Content-Length"]))
                status = service.status if service.authorized(self.headers.get("Authorization", "")) else 403
                service.posts[status] += 1
                if status == 201:
                    service.waiting[self.path][self.headers["Topic"] or body.hex()] = body
                self.send_response(status), self.send_header("Content-Length", "0"), self.end_headers()
            def log_message(self, *_: object) -> None:
                pass
        socket.getfqdn = lambda name="": name
        return http.server.ThreadingHTTPServer((self.ip, 80), Handler)

    def authorized(self, header: str) -> bool:
        if not self.vapid_key:
            return True
        token, _, key = header.removeprefix("vapid t=").partition(", k=")
        signed, _, signature = token.rpartition(".")
        raw, claims = unbase64(signature), json.loads(unbase64(signed.split(".")[1]))
        public = ec.EllipticCurvePublicKey.from_encoded_point(ec.SECP256R1(), unbase64(key))
        public.verify(encode_dss_signature(int.from_bytes(raw[:32]), int.from_bytes(raw[32:])), signed.encode(), ec.ECDSA(hashes.SHA256()))
        return key == self.vapid_key and claims["aud"] == self.url and 0 < claims["exp"] - time.time() <= 86400


class Device(Endpoint):
    """An endpoint that is offline until the case ends."""

    def __init__(self, service: Service, path: str):
        self.private, self.auth, self.path = ec.generate_private_key(ec.SECP256R1()), os.urandom(16), path
        numbers = self.private.public_key().public_numbers()
        self.public = b"\x04" + numbers.x.to_bytes(32) + numbers.y.to_bytes(32)
        text = lambda data: base64.urlsafe_b64encode(data).decode()
        self.subscription = {"endpoint": service.url + path, "p256dh": text(self.public), "auth": text(self.auth), "mentions_only": True}


class Mentions(Record):
    def __init__(self, net: Net, service: Service):
        super().__init__(net)
        self.service, self.devices, self.keys = service, {}, {}
        self.owed: dict[Node, list[str]] = collections.defaultdict(list)

    def subscribe(self, phone: Node) -> None:
        self.devices[phone], self.keys[phone] = Device(self.service, f"/phone{phone.n}"), phone.ok("GET", "/v1/node")["key"]
        phone.ok("PUT", "/subscription", self.devices[phone].subscription, timeout=40)

    def mention(self, author: Node, rate: float) -> None:
        """Has an author mention one or two subscribers in each message, until `stop`."""
        def send() -> None:
            while self.writing:
                named, text = random.sample(list(self.keys), random.randint(1, 2)), os.urandom(8).hex()
                id = author.ok("POST", "/messages?mentions=" + ",".join(self.keys[phone] for phone in named), text)["id"]
                self.texts[id], self.sent_at[id] = text, now()
                self.sent[author].append(id)
                for phone in named:
                    self.owed[phone].append(id)
                sleep(1 / rate)
        self.sent.setdefault(author, [])
        self.threads.append(self.net.spawn(send))

    def check_summary(self, phone: Node) -> None:
        """A summary must list the newest 32 mentions. A keeper's first since its start may list only the newest few, if it says so."""
        owed = self.owed[phone]
        for _ in range(4):  # each of the three keepers may be asked for the first time
            summary = phone.ok("GET", "/v1/summaries")["summaries"][0]
            listed, more = summary.get("mentions", []), summary.get("more_mentions")
            if listed == owed[-32:] or not more or listed != owed[len(owed) - len(listed):]:
                break
            print(f"phone {phone.n} is told of the newest {len(listed)} mentions, and that there are more", file=sys.stderr)
        ages = [owed[::-1].index(id) if id in owed else id for id in listed]
        self.expect(listed == owed[-32:], f"the summary of phone {phone.n} has the wrong mentions: counted from the newest {ages}, with more: {more}")

    def check_pushes(self, only_mentions: bool) -> str:
        """Each mention must wait at the service. Call it while the subscribers still sleep."""
        self.stop()
        until(lambda: all(len(self.service.waiting[d.path]) >= len(self.owed[p]) + (not only_mentions) for p, d in self.devices.items()), 40, 0.5)
        for phone, device in self.devices.items():
            self.check_summary(phone)
            pushed = {phone.ok("POST", "/v1/push", device.decrypt(body))["id"] for body in list(self.service.waiting[device.path].values())}
            self.expect(pushed >= set(self.owed[phone]), f"phone {phone.n} lacks the pushes of {len(set(self.owed[phone]) - pushed)} mentions")
            self.expect(not only_mentions or pushed <= set(self.owed[phone]), f"phone {phone.n} was pushed other messages")
        return f"{sum(map(len, self.owed.values()))} mentions, and the service answered {dict(self.service.posts)}"
