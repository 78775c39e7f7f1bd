#!/usr/bin/env python3
"""The app of examples/phone, unchanged but for its main function, sleeps in two channels. Ann mentions Bob in both, and in one she has also written 300 other messages.
The round trip is 90 ms. His phone comes back into reach, so both pushes come together, and each gets a call of OnPush. He then answers from each notification.
Right (docs/tutorial.md, step 6): both calls fetch their channel, and both answers are saved. With `control` the second call begins after the first has ended."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "promises"))
from town import *
from far import far

MAIN = r'''package main

import ("encoding/base64"; "fmt"; "os"; "sync"; "kestrel.example/skein/mobile")

func check(err error) { if err != nil { panic(err) } }

func main() {
	app, err := Open(os.Args[1], "")
	check(err), check(app.OnForeground())
	for _, invite := range os.Args[4:] {
		channel, err := app.Join(invite)
		check(err)
		_, err = channel.SyncBy(true, patience)
		check(err), check(app.EnablePushes(channel, os.Args[3]))
	}
	app.OnBackground(), fmt.Println(app.node.Key())
	var texts [2]string
	fmt.Scan(&texts[0], &texts[1])
	var calls sync.WaitGroup
	var bodies [][]byte
	for _, text := range texts {
		body, _ := base64.StdEncoding.DecodeString(text)
		bodies = append(bodies, body)
		calls.Go(func() { if err := app.OnPush(body, func(id, text string) {}); err != nil { fmt.Println("OnPush:", err) } })
		if os.Args[2] == "True" { calls.Wait() }
	}
	calls.Wait()
	for _, body := range bodies {
		plain, _ := mobile.DecryptPush(app.db.Read().PushKey.Secret, body)
		push, _ := mobile.OpenPush(plain, "")
		if _, err := app.Send(Draft{Channel: push.Channel, Text: "Here!", ReplyTo: push.ID}); err != nil { fmt.Println("Send:", err) }
	}
}
'''.replace("), check(", "); check(").replace("), fmt.", "); fmt.")

def tutorial_app(net):
    os.mkdir(folder := net.folder + "/tutorial")
    for path in glob.glob(os.environ["SKEIN_SRC"] + "/examples/phone/*.go"):
        if not path.endswith(("/main.go", "/story.go", "_test.go")):
            shutil.copy(path, folder)
    source = os.path.abspath(os.environ["SKEIN_SRC"])
    shutil.copy(source + "/go.sum", folder), open(folder + "/main.go", "w").write(MAIN)
    open(folder + "/go.mod", "w").write(open(source + "/go.mod").read().replace("module kestrel.example/skein", "module app")
        + f"\nrequire kestrel.example/skein v0.0.0\nreplace kestrel.example/skein => {source}\n")
    sh("go", "build", "-C", folder, "-mod=mod", "-o", "app", ".")
    return folder + "/app"

def case(net):
    program, town, pushes = tutorial_app(net), Town(net, pushes=True), []
    ann, bob = town.phone().start(), town.phone()
    ann.app.Foreground(), os.mkdir(bob.dir)
    quiet, lively = (ann.c(town.channel(name, [ann])) for name in ("quiet", "lively"))
    command = [program, bob.dir, str(CONTROL), topic(town.gateway, pushes.append), quiet.Invite(), lively.Invite()]
    app = net.inside(bob.ns, lambda: subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True))
    assert (key := app.stdout.readline().strip()), "the app did not start"
    for _ in range(300):
        lively.Send("", os.urandom(100))
    for channel in quiet, lively:
        assert channel.Kept(channel.SendDraft("key", b"@bob?", "", key)["ID"], 20000) == "kept"
    assert until(lambda: len(pushes) >= 2, 15), "the pushes did not come"
    far()(0.09, 0)
    faults = app.communicate(" ".join(base64.b64encode(body).decode() for body in pushes[:2]) + "\n", 70)[0].strip().splitlines()
    assert app.returncode == 0, "the app failed"
    return not faults, "; ".join(faults) or "both were fetched and answered"

launch(case, 175)
