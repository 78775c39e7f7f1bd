"""What the cases of this folder share. Importing it moves the process into namespaces of its own."""
import base64, ctypes, fcntl, http.client, json, os, shutil, signal, socket, subprocess, sys, tempfile, threading, time

if len(sys.argv) != 2:
    sys.exit("usage: %s SKEIN_BINARY" % sys.argv[0])
SKEIN = os.path.abspath(shutil.which(sys.argv[1]) or sys.argv[1])
if not os.environ.get("FIELD_CASE_INSIDE"):  # all that follows happens in namespaces of our own (Linux)
    user = [] if os.geteuid() == 0 else ["--map-root-user"]
    os.execvpe("unshare", ["unshare", *user, "--net", "--mount", sys.executable, *sys.argv], {**os.environ, "FIELD_CASE_INSIDE": "1"})
subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
WORK = tempfile.mkdtemp(prefix="skein field Åsa 資料 ")  # spaces and non-ASCII on purpose
STARTED, FAULTS, UNDO = [], [], []


def spawn(argv, host=None, **options):
    options.setdefault("stdin", subprocess.DEVNULL)
    STARTED.append(subprocess.Popen((host.enter if host else []) + argv, **options))
    return STARTED[-1]


def wait(test, seconds):
    """Returns how long the test took to hold, or None."""
    began = time.monotonic()
    while not test():
        if time.monotonic() - began > seconds:
            return None
        time.sleep(0.1)
    return round(time.monotonic() - began, 1) + 0.0


def check(good, what):
    print(("ok   " if good else "BAD  ") + what, flush=True)
    if not good:
        FAULTS.append(what)
    return good


class Node:
    """A real `skein node`. On a host of its own it has the default flags; otherwise it is on loopback."""

    def __init__(self, name, host=None, wrap=(), start=True, flags=()):
        self.dir, self.host, self.wrap, self.flags = os.path.join(WORK, name), host, list(wrap), list(flags)
        self.log = os.path.join(WORK, name.replace(os.sep, "-") + ".err")
        if start and not self.start():
            raise RuntimeError(name + " did not start: " + self.said())

    def start(self, **options):
        flags = self.flags + ([] if self.host or "--listen" in self.flags else ["--listen", "127.0.0.1:0"])
        with open(self.log, "w") as log:
            self.proc = spawn(self.wrap + [SKEIN, "node", "--dir", self.dir] + flags, self.host, **{"stdout": subprocess.PIPE, "stderr": log, **options})
        url = self.proc.stdout.readline().decode().strip()
        self.proc.stdout.close()
        if not url:
            self.proc.wait()
            return False
        self.port = int(url.rsplit(":", 1)[1])
        with open(os.path.join(self.dir, "token")) as file:
            self.token = file.read().strip()
        return True

    def stop(self, how=signal.SIGTERM):
        self.proc.send_signal(how)
        return self.proc.wait(15)

    def said(self):
        with open(self.log, errors="replace") as log:
            return ([""] + log.read().strip().splitlines())[-1].replace(WORK, "WORK")

    def request(self, method, path, body=None, headers={}, timeout=10):
        conn = http.client.HTTPConnection("127.0.0.1", self.port, timeout=timeout)
        if self.host:
            conn.sock = self.host.socket(socket.AF_INET, socket.SOCK_STREAM)
            conn.sock.settimeout(timeout)
            conn.sock.connect(("127.0.0.1", self.port))
        body = json.dumps(body) if isinstance(body, dict) else body
        conn.request(method, path, body, {"Authorization": "Bearer " + self.token, "Connection": "close", **headers})
        return conn.getresponse()

    def call(self, *args, **options):
        with self.request(*args, **options) as reply:
            return reply.status, json.loads(reply.read() or "{}")

    def ok(self, *args, **options):
        status, body = self.call(*args, **options)
        if status >= 300:
            raise RuntimeError("%s: %d %s" % (args[:2], status, body))
        return body

    def create(self, **fields): return "/v1/channels/" + self.ok("POST", "/v1/channels", {"name": "allotment", **fields})["id"]
    def invite(self, c): return self.ok("GET", c + "/invite")["invite"]
    def join(self, invite): return self.ok("POST", "/v1/join", {"invite": invite})
    def status(self, c): return self.ok("GET", c)
    def send(self, c, payload): return self.ok("POST", c + "/messages", payload)["id"]

    def read(self, c):
        payloads, after = [], ""
        while page := self.ok("GET", c + "/messages?limit=1000" + after)["messages"]:
            payloads += [base64.b64decode(m["payload"] or "") for m in page]
            after = "&after=" + page[-1]["position"]
        return payloads


def hold(nodes, c, payloads, seconds):
    """Waits until each node has exactly these messages. Returns the time taken, or None."""
    return wait(lambda: all(sorted(n.read(c)) == sorted(payloads) for n in nodes), seconds)


def brief(node, c):
    s = node.status(c)
    return "%d messages, %d neighbours, %d unconfirmed, %d parked, %d missing" % (
        len(node.read(c)), len(s["neighbours"]), s["outbox"], s["parked"], len(s["missing"]))


def run(case, seconds=115):
    def overdue(*_): raise TimeoutError("out of time")
    signal.signal(signal.SIGALRM, overdue)
    signal.signal(signal.SIGTERM, overdue)
    signal.alarm(seconds)
    try:
        summary = case()
        code, line = (1, "FAIL: " + "; ".join(FAULTS)) if FAULTS else (0, "PASS: " + summary)
    except Exception as error:
        code, line = 2, "ERROR: %r" % error
    finally:
        signal.alarm(0)
        for proc in reversed(STARTED):
            proc.kill()
            proc.wait()
        for undo in UNDO:
            undo()
        shutil.rmtree(WORK)
    print(line)
    sys.exit(code)


LIBC, NEWNET, HOME = ctypes.CDLL(None, use_errno=True), 0x40000000, socket.socket()


def enter(fd):
    if LIBC.setns(fd, NEWNET):
        raise OSError(ctypes.get_errno(), "setns")


class Host:
    """A machine: a network namespace that lives as long as its holder process."""

    def __init__(self, router=False):
        holder = spawn(["unshare", "--net", "sh", "-c", "echo; exec sleep 130"], stdout=subprocess.PIPE)
        holder.stdout.readline()
        self.pid, self.enter = holder.pid, ["nsenter", "-t", str(holder.pid), "-n"]
        self.sh("ip link set lo up; sysctl -qw net.ipv6.conf.default.accept_dad=0")
        if router:
            self.sh("sysctl -qw net.ipv4.ip_forward=1 net.ipv6.conf.all.forwarding=1")

    def sh(self, script):
        return subprocess.run(self.enter + ["sh", "-ec", script], check=True, stdout=subprocess.PIPE, text=True).stdout

    def socket(self, *kind):
        there, home = os.pidfd_open(self.pid), fcntl.ioctl(HOME, 0x894C)  # SIOCGSKNS
        try:
            enter(there)
            return socket.socket(*kind)
        finally:
            enter(home)
            os.close(there)
            os.close(home)

    def plug(self, router, prefix, name=None):
        """Cables this host, as PREFIX2 on eth0, to the router, as PREFIX1."""
        name, bits = name or "to%d" % self.pid, 64 if ":" in prefix else 24
        router.sh(f"ip link add {name} type veth peer name eth0 netns {self.pid}; ip addr add {prefix}1/{bits} dev {name}; ip link set {name} up")
        self.sh(f"ip addr add {prefix}2/{bits} dev eth0; ip link set eth0 up; ip route add default via {prefix}1")
        return self

    def masquerade(self, how=""):
        """Makes this a home router: NAT on eth0, nothing unasked gets in, and no hairpin."""
        self.sh("""nft 'table ip home {
            chain out { type nat hook postrouting priority 100; oifname eth0 masquerade %s; }
            chain own { type filter hook input priority 0; meta l4proto udp drop; }
            chain through { type filter hook forward priority 0; iifname eth0 ct state new drop; }
        }'""" % how)
        return self


def behind_nat(internet, outside, inside, how=""):
    return Host().plug(Host(router=True).plug(internet, outside).masquerade(how), inside)


def introducer(host, listen=":7400"):
    proc = spawn([SKEIN, "introducer", "--listen", listen], host, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    time.sleep(0.4)
    if proc.poll() is not None:
        raise RuntimeError("the introducer did not start")
    return proc


def together(*trials):
    """Runs the trials at once, each a function and its arguments."""
    errors = []
    def one(trial, *args):
        try:
            trial(*args)
        except Exception as error:
            errors.append(error)
    threads = [threading.Thread(target=one, args=t, daemon=True) for t in trials]
    for thread in threads:
        thread.start()
    for thread in threads:
        thread.join()
    if errors:
        raise errors[0]


def must(took, what):
    if took is None:
        raise RuntimeError("setting up: " + what)


def after(took): return "never" if took is None else f"after {took} s"
