#!/usr/bin/env python3
"""A node has 30 MB of disk, and uploads a video of 18 MB. The line to the bucket breaks halfway, and the call fails with `file_store_unavailable`. The line returns, and the app posts the same bytes again.
Right (docs/attachments.md, "After a failure or a kill"; files.Config.Dir: "Each takes as much disk as its file"): the upload resumes. With `control` the line does not break."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "promises"))
from stores import *


def case(net):
    node = Node(net)
    store, line = Store(net, node.ns, 9000), Line(net, node.ns, 9000, S3_PORT)
    os.mkdir(node.dir), sh("mount", "-t", "tmpfs", "-o", "size=30m,mode=700", "none", node.dir)
    node.flags = store.flags
    node.start()
    video = os.urandom(18_000_000)
    def breaks(_):
        line.down = line.sent > len(video) / 2
        return not line.down
    if "control" not in sys.argv:
        line.upward = breaks
        if b"file_store_unavailable" not in (first := api(node, "POST", "/v1/files", video))[1]:
            raise RuntimeError(f"the first upload gave {first}")
        line.upward, line.down = lambda _: True, False
    results = []
    for _ in range(3):
        status, body = api(node, "POST", "/v1/files", video)
        if status == 201:
            got = fetch(node, json.loads(body)["ref"])
            return got == video, f"the upload gave 201, and the download {got if isinstance(got, dict) else len(got)}"
        results.append(f"{status} {json.loads(body)['code']}")
        node.kill(), node.start()
    left = [os.path.getsize(name) for name in glob.glob(node.dir + "/transfers/*")]
    return False, f"three retries, with a restart after each, gave {results}; the folder of transfers holds files of {left} bytes"


launch(case)
