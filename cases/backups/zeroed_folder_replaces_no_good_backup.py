#!/usr/bin/env python3
"""An always-on member keeps everything, and the other member only 1 MB. `skein backup` is run regularly to one file, and has made a whole backup.
Then reads of an old, sealed log begin to fail, as on a dying disk, and the backups go on for five and a half minutes. The operator restores the file.

Right: "skein backup replaces the last file only when whole", so the restored member has all 200 confirmed messages.
Wrong: once the log is written off, a backup puts zeros in its place, exits 0 with no warning, and replaces the only good copy.

usage: zeroed_folder_replaces_no_good_backup.py SKEIN [control]     control: the log can be read. Needs strace.
"""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from rig import *

def case(net):
    keeper, tar = Node(net).start().create(), net.folder + "/nightly.tar"
    phone = Node(net).start().join(keeper, retain_bytes=1_000_000)
    linked([keeper, phone]), chatter(phone, 200, 60000, readers=[keeper]), sleep(3), keeper.file("00000001.idx")
    ids = keeper.ids()
    backup = lambda: net.inside(keeper.ns, lambda: subprocess.run([net.binary, "backup", "--dir", keeper.dir, tar], capture_output=True, text=True))
    if backup().returncode:
        raise RuntimeError("the first backup failed")
    inject = [] if "control" in sys.argv else ["-e", "inject=pread64:error=EIO"]
    subprocess.Popen(["strace", "-f", "-qq", "-o", "/dev/null", "-p", str(keeper.proc.pid), "-P", keeper.file("00000001.log"), "-e", "trace=pread64", *inject])
    runs = []
    for pause in (2, 160, 170):
        sleep(pause), runs.append(backup())
    error = keeper.status()["disk_error"]
    keeper.kill(), shutil.rmtree(keeper.dir), os.mkdir(keeper.dir), sh("tar", "-xf", tar, "-C", keeper.dir)
    keeper.start(), sleep(15)
    status, page = keeper.call("GET", "/messages?limit=1")
    readable = sum("payload" in keeper.call("GET", f"/messages/{id}")[1] for id in ids)
    return readable == len(ids), (f"the backups exit {[r.returncode for r in runs]}, and the last says {runs[-1].stdout + runs[-1].stderr!r}; disk error shown: {bool(error)}; "
                                  f"restored, {readable} of {len(ids)} messages can be read; the first page gives {status} {page.get('code', '')}; {keeper.brief()}")

launch(case, 450)
