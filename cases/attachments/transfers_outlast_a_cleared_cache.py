#!/usr/bin/env python3
"""An app keeps its transfers in its cache folder, as docs/attachments.md shows. After one upload the system empties that cache while the app runs, with no transfer under way.
With `control` it does not. Right: the next upload and download work, since the folder holds only unfinished transfers. It needs go and SeaweedFS."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "promises"))
from stores import *
from phone import build

PROGRAM = r'''package main

import ("fmt"; "os"; "kestrel.example/skein/mobile")

func must[T any](v T, err error) T { if err != nil { panic(err) }; return v }

func main() {
	home := os.Args[1]
	files := must(mobile.OpenFiles(home+"/cache/transfers", os.Args[2], os.Args[3], 0))
	files.SetToken("sesame")
	must(0, os.WriteFile(home+"/photo", make([]byte, 100000), 0o600))
	ref := must(files.Transfer(nil).Upload(home + "/photo")).Value
	if len(os.Args) == 4 { must(0, os.RemoveAll(home+"/cache/transfers")) }
	for range 2 {
		_, err := files.Transfer(nil).Upload(home + "/photo")
		fmt.Println(err)
		fmt.Println(files.Transfer(nil).Download(ref, home+"/saved"))
	}
}
'''


def case(net: Net) -> tuple[bool, str]:
    sh("ip", "link", "set", "lo", "up")
    program, store = build(net, PROGRAM), Store(net, net.hub)
    failures = [line for line in sh(program, net.folder, f"http://127.0.0.1:{SIGNER}", store.origin, *sys.argv[2:]).splitlines() if line != "<nil>"]
    return not failures, f"{len(failures)} of 4 later transfers failed {[f[:15] + '…' + f[-32:] for f in failures[:1]]}"


launch(case)
