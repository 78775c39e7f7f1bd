#!/usr/bin/env python3
"""A bot writes one line in each of 150 channels, each with one sleeping subscriber. The gateway has no queue, but passes each post on before it answers,
and the service behind it has just become slow, so that every answer takes 1.5 s. With `hanging`, that service does not answer at all for those 150 devices.
Right: all are pushed within 10 s. With `hanging`, that goes for a friend's line to a healthy device, once each of the others has been tried.
With `control` all answers are quick."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
import copy, http.server
from concurrent.futures import ThreadPoolExecutor
from fleet import *
from sleep_gateway import Mock

COUNT, LIMIT, HANGING = 150, 10, "hanging" in sys.argv

class Relaying(Mock):
    """It notes each post when it arrives, and answers after the delay that is set for its topic."""
    def __init__(self, net: Net):
        sh("ip", "link", "set", "lo", "up"), sh("ip", "addr", "add", self.ip + "/24", "dev", "br0")
        self.delays, self.posts = delays, posts = {}, []
        class Handler(http.server.BaseHTTPRequestHandler):
            protocol_version = "HTTP/1.1"
            def do_POST(self) -> None:
                self.rfile.read(int(self.headers["Content-Length"]))
                posts.append((self.path[1:], 201, now())), sleep(delays.get(self.path[1:], 0))
                self.send_response(201), self.send_header("Content-Length", "0"), self.end_headers()
            def log_message(self, *_: object) -> None:
                pass
        class Server(http.server.ThreadingHTTPServer):
            request_queue_size, handle_error = 4096, lambda *_: None
        socket.getfqdn = lambda name="": name
        net.spawn(Server((self.ip, 80), Handler).serve_forever)

def case(net: Net) -> tuple[bool, str]:
    sh("mount", "-t", "tmpfs", "tmpfs", net.folder)
    gateway, fleet, ann, bob = Relaying(net), Fleet(net, "--push-gateway", Mock.url), Node(net).start(), Node(net).start()
    ticket, topics = fleet.command("pass", "--account", "app"), [f"t{i}" for i in range(COUNT)]
    friends = [f"friend{i}" for i in range(12)]  # so that each keeper has some

    def open_room(topic: str) -> Node:
        room = copy.copy(ann).create()
        room.ok("PUT", "/fleet", {"fleet": ticket}, timeout=60)
        reader = copy.copy(bob).join(room)
        reader.ok("POST", "/sync?by=keepers", timeout=60), gateway.subscribe(reader, topic)
        return room

    def push(names: list[str], seconds: float) -> float:
        """Writes in those channels, and returns how long it took until each was pushed."""
        began = now()
        list(pool.map(lambda name: rooms[name].send("a line"), names))
        until(lambda: all(gateway.taken(name, began) for name in names), seconds, 0.25)
        return now() - began

    pool = ThreadPoolExecutor(8)
    rooms = dict(zip(topics + friends, pool.map(open_room, topics + friends)))
    bob.ok("POST", "/v1/node/sleep"), bob.kill(), sleep(5)
    if push(friends, 30) >= 30:
        raise RuntimeError("the first pushes did not come")
    if "control" not in sys.argv:
        gateway.delays.update(dict.fromkeys(topics, 30) if HANGING else dict.fromkeys(topics + friends, 1.5))
    if HANGING:
        push(topics, 90), sleep(6)
    took = push(friends if HANGING else topics, 60)
    return took < LIMIT, f"the last push came after {took:.1f} s"

launch(case)
