#!/usr/bin/env python3
"""A Go app is in 30 channels that each get a message twice a second. It takes 50 ms for each status from `node.Watch`. It leaves a quiet 31st channel.
Right (go doc Node.Watch: "It yields a channel that is left once more, with Status.Left set"): the watcher hears of that within 40 s.
With `control` the watcher takes no time. The checkout is SKEIN_SRC, or the current folder; the app is built against it."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from rig import *

APP = """package main

import ("context"; "fmt"; "os"; "time"; "kestrel.example/skein")

func must[T any](v T, err error) T { if err != nil { panic(err) }; return v }

func main() {
	node, cost := must(skein.Open(os.Args[1], skein.Options{Listen: "127.0.0.1:0"})), must(time.ParseDuration(os.Args[2]))
	quiet := must(node.Create("quiet"))
	for range 30 {
		c := must(node.Create("busy"))
		go func() { for range time.Tick(500 * time.Millisecond) { must(c.Send(context.Background(), "", []byte("x"))) } }()
	}
	time.AfterFunc(5*time.Second, func() { must(0, quiet.Leave()) })
	ctx, cancel := context.WithTimeout(context.Background(), 45*time.Second)
	defer cancel()
	began, count := time.Now(), 0
	for _, s := range node.Watch(ctx) {
		if count++; s.Left {
			fmt.Printf("told after %.1f s", time.Since(began).Seconds()-5)
			return
		}
		time.Sleep(cost)
	}
	fmt.Printf("not told in 40 s and %d statuses; the node is in %d channels", count, len(node.Channels()))
}
"""

def case(net):
    source, app = os.path.abspath(os.environ.get("SKEIN_SRC", ".")), net.folder + "/app"
    os.mkdir(app), shutil.copy(source + "/go.sum", app)
    with open(app + "/main.go", "w") as f:
        f.write(APP)
    with open(app + "/go.mod", "w") as f:
        f.write(open(source + "/go.mod").read().replace("module kestrel.example/skein", "module app") +
                f"\nrequire kestrel.example/skein v0.0.0\nreplace kestrel.example/skein => {source}\n")
    sh("go", "build", "-C", app, "-o", "app", ".")
    host = Node(net)
    said = net.inside(host.ns, lambda: sh(app + "/app", host.dir, "0s" if "control" in sys.argv else "50ms"))
    return said.startswith("told"), said

launch(case)
