#!/usr/bin/env python3
"""An app follows a channel with package mobile, through Channel.Follow and Node.Follow in turn. Its OnEphemeral takes 50 ms, and another member
sends ten typing notices. The app cancels during the first call, as when its screen closes. With `control` only one notice is sent, so none waits.
Right (go doc Subscription.Cancel): after Cancel only a call that is under way finishes, and no new one begins. It needs go."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../promises"))
from phone import *

PROGRAM = r'''package main

import ("fmt"; "os"; "sync/atomic"; "time"; "kestrel.example/skein/mobile")

type screen struct {
	heard  chan bool
	closed atomic.Bool
	after  atomic.Int32
}

func (s *screen) OnEphemeral(*mobile.Ephemeral) error {
	if s.closed.Load() { s.after.Add(1) }
	s.heard <- true
	time.Sleep(50 * time.Millisecond)
	return nil
}
func (*screen) OnMessages(*mobile.Page) error { return nil }
func (*screen) OnChannelError(_, _, _ string) error { return nil }
func (*screen) OnStatus(string) error { return nil }
func (*screen) OnEnd(string) error { return nil }
func must[T any](v T, err error) T { if err != nil { panic(err) }; return v }

func main() {
	annNode, bobNode := must(mobile.Open(os.Args[1]+"/ann", "127.0.0.1:0")), must(mobile.Open(os.Args[1]+"/bob", "127.0.0.1:0"))
	ann := must(annNode.Create("lunch", ""))
	bob := must(bobNode.Join(must(ann.Invite()), false))
	must(0, bob.Sync(20000))
	notices, rounds, late, calls := 10, 0, 0, 0
	if len(os.Args) > 2 { notices = 1 }
	for i := range 16 {
		s := &screen{heard: make(chan bool, 100)}
		var sub *mobile.Subscription
		if i%2 == 0 { sub = must(bob.Follow("", s)) } else { sub = must(bobNode.Follow("{}", s)) }
		time.Sleep(100 * time.Millisecond)
		for n := range notices { must(0, ann.SendEphemeral(fmt.Append(nil, "typing ", i, n))) }
		select {
		case <-s.heard: rounds++
		case <-time.After(2 * time.Second):
		}
		time.Sleep(25 * time.Millisecond)
		sub.Cancel()
		s.closed.Store(true)
		time.Sleep(time.Second)
		late, calls = late+min(1, int(s.after.Load())), calls+int(s.after.Load())
	}
	fmt.Println(rounds, late, calls)
}
'''


def case(net: Net) -> tuple[bool, str]:
    sh("ip", "link", "set", "lo", "up")
    rounds, late, calls = map(int, sh(build(net, PROGRAM), net.folder, *sys.argv[2:]).split())
    if rounds < 10:
        raise RuntimeError(f"only {rounds} subscriptions heard a notice")
    return calls == 0, f"in {late} of {rounds} subscriptions OnEphemeral was called after Cancel had returned, {calls} times in all"


launch(case)
