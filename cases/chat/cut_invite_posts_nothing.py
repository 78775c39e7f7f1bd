#!/usr/bin/env python3
"""A mail has an invite to the channel "staff" that has lost its last line, and quotes an older one to "public". It is the --invite-file of a piped chat.
Right (G5; with both whole the text is refused as holding "invites to several channels"): the chat fails, and posts nothing in "public". With `control` both are whole."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from owned_club import *

def case(net):
    staff, public, host = Node(net).start().create(name="staff"), Node(net).start().create(name="public"), Node(net)
    with open(mail := net.folder + "/mail.txt", "w") as f:
        f.write(f"Use this one for the alerts:\n{staff.invite()[:None if CONTROL else -10]}\n\nOn Monday, Ann wrote:\n> Welcome! {public.invite()}\n")
    command = [net.binary, "chat", "--dir", host.dir, "--invite-file", mail]
    status = net.inside(host.ns, lambda: subprocess.run(command, input="for the staff only\n", text=True, capture_output=True, timeout=70)).returncode
    leaked = shows(public, "for the staff only")
    return status != 0 and not leaked, f"the chat exited {status}, and the public channel has the line: {leaked}"

launch(case, 90)
