#!/usr/bin/env python3
"""An app saves an attachment under the name that its sender gave it: 75 Japanese characters and ".pdf", which is 229 bytes and so a legal name.
Right (docs/attachments.md; files.Client.Download): the path gets the whole file. With `control` the name has 70 such characters."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "promises"))
from stores import *

HERE = os.path.dirname(os.path.abspath(__file__))


def case(net):
    program = net.folder + "/transfer"
    sh("go", "-C", HERE, "build", "-o", program, "transfer.go"), sh("ip", "link", "set", "lo", "up")
    store, data, name = Store(net, net.hub), os.urandom(100_000), "議" * (70 if "control" in sys.argv else 75) + ".pdf"
    call = lambda *args: subprocess.run([program, net.folder + "/transfers", f"http://127.0.0.1:{SIGNER}", store.origin, *args], capture_output=True, text=True).stdout.strip()
    os.mkdir(net.folder + "/sent"), os.mkdir(net.folder + "/saved")
    with open(f"{net.folder}/sent/{name}", "wb") as f:
        f.write(data)
    if not (ref := call("up", f.name)).startswith("skein-file1:"):
        raise RuntimeError("the upload gave " + ref)
    error = call("down", ref, saved := f"{net.folder}/saved/{name}")
    return not error and open(saved, "rb").read() == data, f"the download to a name of {len(name.encode())} bytes gave {error.replace(saved, 'PATH') or 'no error'}"


launch(case)
