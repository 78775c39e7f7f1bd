#!/usr/bin/env python3
"""Three keepers run for only 4 ms in every 300, so that their packets wait and they turn callers away. Thirty phones that reach only the keepers
wake for at most 5 s, sync and write, at 10% loss. A third start cold. One keeper is killed and restarted meanwhile. After a minute the keepers run freely.
Right (docs/fronts.md): waiting in line costs only time. Each Sync by keepers brings all that was kept, and in the end every log has every message once and in order."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from mirrored import *

SECONDS = 60
# This process stops and continues a keeper. A thread of the case would be too late for that.
THROTTLE = """import os, signal, sys, time
while True:
    os.kill(int(sys.argv[1]), signal.SIGSTOP), time.sleep(0.3), os.kill(int(sys.argv[1]), signal.SIGCONT), time.sleep(0.004)"""


def case(net: Net) -> tuple[bool, str]:
    fleet, author, record = Fleet(net, "--metrics", "127.0.0.1:7001"), Node(net).start().create(), Record(net)
    fleet.attach(author)
    phones, throttles = [sleeper(author) for _ in range(30)], {}
    fix_neighbours([author, *phones, *fleet.keepers]), keep_apart([author, *phones]), net.loss(10), record.write(author, 30)

    def throttle(keeper: Node) -> None:
        throttles[keeper] = subprocess.Popen([sys.executable, "-c", "" if "control" in sys.argv else THROTTLE, str(keeper.proc.pid)])

    def wake_briefly(phone: Node) -> None:
        while record.writing:
            sleep(random.uniform(0.2, 2))
            if phone.n % 3 == 0:
                phone.kill(), phone.start()
            phone.ok("POST", "/v1/node/wake"), record.send(phone), record.sync(phone, 4), phone.ok("POST", "/v1/node/sleep")

    record.sent.update((phone, []) for phone in phones)
    record.threads += [net.spawn(wake_briefly, phone) for phone in phones]
    for keeper in fleet.keepers:
        throttle(keeper)
    victim = fleet.keepers[0]
    sleep(SECONDS / 2), throttles[victim].kill(), victim.kill(), sleep(2), fleet.start(victim), throttle(victim), sleep(SECONDS / 2)
    for keeper, process in throttles.items():
        process.kill(), process.wait(), keeper.proc.send_signal(signal.SIGCONT)
    if dead := [keeper for keeper in fleet.keepers if keeper.proc.poll() is not None]:
        return False, f"keeper {dead[0].n} has ended with {dead[0].proc.returncode}: {dead[0].stderr()[-3000:]}"
    turned_away = [round(metric(keeper, "turned_away_total")) for keeper in fleet.keepers]
    assert "control" in sys.argv or sum(turned_away) > 100, f"the keepers turned only {turned_away} callers away"
    record.wrong += crashes(net)
    return record.verdict([author, *phones], f"the keepers turned {turned_away} away")


launch(case, 300)
