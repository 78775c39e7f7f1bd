#!/usr/bin/env python3
"""Three keepers with so many channels that they open them on demand, each on an ext4 disk of its own, fail under the load of manyphones.

usage: keepers_run.py SKEIN MANYPHONES FAULTS [OLD_SKEIN]      FAULTS is a list with commas of the do_ functions below.

With OLD_SKEIN the fleet begins on that, and each restart upgrades a keeper. The record of all answers is then checked:
  - Two looks under one view, which is what a Sync needs, show every message that was kept before the call.
  - A keeper that counts shows all that it has ever given a receipt for, or has shown, unless its folder was lost, rolled back or damaged since.
After each fault the fleet must become whole, and keep messages again."""
import bisect, contextlib, fcntl, os, struct, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from feeds import *

CHANNELS = 1024


def micros() -> int:
    return time.time_ns() // 1000


class FleetOnDisks(Fleet):
    def enrol(self, k: Node) -> str:
        k.disk, k.dir, k.losses = k.dir + ".disk", k.dir + ".disk/keeper", []
        os.mkdir(k.disk), sh("truncate", "-s", "500M", k.disk + ".img"), sh("mkfs.ext4", "-q", "-b", "4096", "-N", "60000", "-m", "0", k.disk + ".img")
        sh("mount", "-o", "loop", k.disk + ".img", k.disk)
        listed = super().enrol(k)
        sh("sync", "-f", k.disk)
        return listed

    def start_all(self) -> None:
        for thread in [self.net.spawn(self.start, k) for k in self.keepers]:
            thread.join()

    def cut_power(self, *keepers: Node) -> None:
        for k in keepers:
            k.proc.send_signal(signal.SIGSTOP)
        for k in keepers:
            root = os.open(k.disk, os.O_RDONLY)
            fcntl.ioctl(root, 0x8004587D, struct.pack("I", 2)), os.close(root), k.kill()  # EXT4_IOC_SHUTDOWN with no flush
        for k in keepers:
            until(lambda: subprocess.run(["umount", k.disk], capture_output=True).returncode == 0, 10)
            sh("mount", "-o", "loop", k.disk + ".img", k.disk)

    def do_kill(self, k: Node) -> None:
        k.kill(), sleep(1), self.start(k)

    def do_power(self, k: Node) -> None:
        self.cut_power(k), self.start(k)

    def do_all_power(self, _: Node) -> None:
        self.cut_power(*self.keepers), self.start_all()

    def do_all_twice(self, _: Node) -> None:
        """All are killed, so that their logs are only in the cache, and then lose power while they open them."""
        for k in self.keepers:
            k.kill()
        for pause in 0, 0.15, 0.5:
            self.start_all(), sleep(pause), self.cut_power(*self.keepers)
        self.start_all()

    def do_twice(self, k: Node) -> None:
        for pause in 0, 0.1, 0.3, 0.6:
            k.kill(), self.start(k), sleep(pause)
        self.do_power(k)

    def lose(self, k: Node, harm) -> None:
        """Messages are kept on k and one more while the third is frozen. Then k's folder is harmed, and the other holder restarts."""
        other, frozen = (each for each in self.keepers if each is not k)
        self.net.isolate("frozen", frozen), frozen.proc.send_signal(signal.SIGSTOP), sleep(3)
        other.kill(), k.kill(), k.losses.append(micros()), harm()
        self.start(k), self.net.heal("frozen"), frozen.proc.send_signal(signal.SIGCONT), sleep(3), self.start(other)

    def do_rollback(self, k: Node) -> None:
        k.kill(), sh("rm", "-rf", k.dir + ".old"), sh("cp", "-a", k.dir, k.dir + ".old"), self.start(k), await_whole(self)
        self.lose(k, lambda: roll_back(k))

    def do_wipe(self, k: Node) -> None:
        k.kill(), k.losses.append(micros()), shutil.rmtree(k.dir), self.start(k)

    def spoil_logs(self, k: Node) -> None:
        for path in glob.glob(k.dir + "/log/*/*.log")[::16]:
            with open(path, "r+b") as f:
                size = f.seek(0, os.SEEK_END)
                f.seek(size // 2), f.write(os.urandom(size - size // 2))

    def do_lone_damage(self, k: Node) -> None:
        """The other two run on, so the fleet must mend itself with no operator."""
        k.kill(), k.losses.append(micros()), self.spoil_logs(k), self.start(k)

    def do_damage(self, k: Node) -> None:
        """Both others have restarted or been cut off, so the shards with damage may be stuck, as docs/keepers.md says. The operator then acts, and must lose nothing."""
        def statuses() -> list[dict | None]:
            return [each["status"] for each in json.loads(self.command("status", "--json"))["keepers"]]
        self.lose(k, lambda: self.spoil_logs(k))
        until(lambda: all(s and s["ready"] + s["stuck"] == 60 for s in statuses()), 30, 0.5), sleep(3)
        if stuck := max(s["stuck"] for s in statuses() if s):
            print(f"{stuck} shards are stuck"), self.command("accept-loss")

    def do_full(self, k: Node) -> None:
        """Two disks fill up. Then all lose power, and start on those full disks."""
        fillers = [each.disk + "/filler" for each in self.keepers if each is not k]
        for path in fillers:
            with open(path, "wb", buffering=0) as f:
                for size in 1 << 24, 1 << 18, 1 << 12:
                    with contextlib.suppress(OSError):
                        while True:
                            os.posix_fallocate(f.fileno(), os.fstat(f.fileno()).st_size, size)
                os.fsync(f.fileno())
        sleep(5), self.do_all_power(k), sleep(3)
        for path in fillers:
            os.remove(path)


class Peaks:
    """The heights that one channel has reached, in the order of time."""

    def __init__(self) -> None:
        self.times, self.heights = [0], [0]

    def add(self, at: int, height: int) -> None:
        self.times.append(at), self.heights.append(max(height, self.heights[-1]))

    def before(self, at: int) -> int:
        return self.heights[bisect.bisect_left(self.times, at) - 1]


def check(path: str, keepers: list[Node], end: int) -> tuple[bool, str]:
    kept_by, shown_by, calls = collections.defaultdict(Peaks), collections.defaultdict(Peaks), collections.defaultdict(list)
    counts, wrong = collections.Counter(), collections.Counter()
    for line in open(path):
        began, at, channel, call, kind, keeper, view, height = line.split()
        began, at, height, answers = int(began), int(at), int(height), calls[channel, call, view]
        shown = shown_by[channel, keeper, bisect.bisect(keepers[int(keeper)].losses, began)]
        wrong["looks lacked what that keeper had shown or given a receipt for"] += kind == "look" and height < shown.before(began)
        shown.add(at, height), answers.append(height)
        if len(answers) == 2 and kind == "deposit":
            kept_by[channel].add(at, height)
        elif len(answers) == 2:
            wrong["Syncs lacked a kept message"] += max(answers) < kept_by[channel].before(began)
        counts[kind] += len(answers) == 2
    wrong["signs of a fleet that keeps nothing"] = max(peaks.times[-1] for peaks in kept_by.values()) < end
    return not +wrong, "; ".join([*(f"{count} {what}" for what, count in (+wrong).items()), f"{counts['deposit']} kept, {counts['look']} Syncs, in {len(kept_by)} channels"])


def case(net: Net) -> tuple[bool, str]:
    new, net.binary = net.binary, (sys.argv[4:] or [net.binary])[0]
    fleet, app, record = FleetOnDisks(net), Node(net), net.folder + "/record"
    command = [sys.argv[2], fleet.command("pass", "--account", "app").strip(), str(CHANNELS)]
    phones = net.inside(app.ns, lambda: subprocess.Popen(command, stdout=open(record, "w")))
    if not until(lambda: os.path.getsize(record) > 2_000_000, 90):
        raise RuntimeError("the load did not begin")
    net.binary = new
    for turn, fault in enumerate(sys.argv[3].split(",")):
        began = now()
        getattr(fleet, "do_" + fault)(fleet.keepers[turn % 3])
        try:
            await_whole(fleet)
        except RuntimeError:
            return False, f"not whole after {fault}: {fleet.command('status', '--json')}"
        print(f"whole {now() - began:.1f} s after {fault} began"), sleep(3)
    end = micros()
    sleep(2), phones.kill(), phones.wait()
    return check(record, fleet.keepers, end)


launch(case, limit=600)
