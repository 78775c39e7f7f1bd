package main

import (
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"strings"
	"time"

	"kestrel.example/skein/mobile"
)

// loopback keeps the pretend phones' packets on this machine.
const loopback = "127.0.0.1:0"

// story plays the users and the operating systems of two phones. It panics at any error.
type story struct {
	out      io.Writer
	ann, bob *phone
}

// phone is the app with one channel open.
type phone struct {
	*App
	name, dir string
	channel   *mobile.Channel
}

func newStory(out io.Writer, dir string) *story {
	s := &story{out, &phone{name: "Ann", dir: filepath.Join(dir, "ann")}, &phone{name: "Bob", dir: filepath.Join(dir, "bob")}}
	s.ann.start()
	s.bob.start()
	return s
}

func (s *story) close() { check(errors.Join(s.ann.Close(), s.bob.Close())) }

func (s *story) withoutServers() {
	ann, bob := s.ann, s.bob

	s.print("Ann creates a channel, and Bob joins.")
	ann.channel = must(ann.Create("lunch", ""))
	bob.channel = must(bob.Join(must(ann.channel.Invite())))
	ann.say("Noodles?")
	question := bob.await(1)[0]
	must(bob.Send(Draft{Channel: bob.channel.ID(), Text: "Yes!", ReplyTo: question.ID}))
	s.show("Ann sees", ann.await(2))

	s.print("Ann writes while Bob's app is closed. Bob starts it again.")
	check(bob.Close())
	ann.say("At noon?")
	bob.start()
	s.show("Bob sees", bob.await(3))

	s.print("Bob writes while his node sleeps, and then wakes it.")
	bob.OnBackground()
	id := bob.say("Fine.")
	s.print("  Bob's message is " + must(bob.channel.State(id, 0)))
	check(bob.OnForeground())
	s.print("  Bob's message is " + must(bob.channel.State(id, patience)))
}

func (s *story) withKeepers(pass, gateway string, nextPush func() []byte) {
	ann, bob := s.ann, s.bob

	s.print("Ann attaches the fleet. She writes while Bob sleeps, and sleeps before he wakes.")
	check(UseKeepers(ann.channel, pass))
	must(bob.channel.SyncBy(true, patience)) // Bob has now heard of the fleet
	bob.OnBackground()
	check(WaitUntilKept(ann.channel, ann.say("I have a table.")))
	ann.OnBackground()
	check(bob.OnForeground())
	s.show("Bob sees", bob.await(5)[4:])

	s.print("Bob turns pushes on, and sleeps. Ann writes twice, and mentions him once.")
	check(bob.EnablePushes(bob.channel, gateway+"/bob"))
	bob.OnBackground()
	check(ann.OnForeground())
	ann.say("It is by the window.")
	must(ann.Send(Draft{Channel: ann.channel.ID(), Text: "@bob where are you?", Mentions: bob.node.Key()}))
	check(bob.OnPush(nextPush(), func(_, text string) { s.print("  Bob is notified: " + text) }))
	s.show("Bob has fetched", bob.await(7)[5:])

	s.print("Ann writes 40 more. Bob looks at them before his node wakes.")
	var last string
	for i := 1; i <= 40; i++ {
		last = ann.say(fmt.Sprint("Dish ", i))
	}
	check(WaitUntilKept(ann.channel, last))
	s.print("  Bob's channels: " + strings.Join(must(bob.ChannelList()), ", "))
	s.show("Bob previews", must(Newest(bob.channel, 2)))
	s.print(fmt.Sprintf("  Bob has stored %d messages", len(bob.await(0))))
	check(bob.OnForeground())
	s.print(fmt.Sprintf("  Bob wakes, and has stored %d", len(bob.await(47))))
}

func (s *story) print(line string) { fmt.Fprintln(s.out, line) }

func (s *story) show(title string, rows []Row) {
	names := map[string]string{s.ann.node.Key(): s.ann.name, s.bob.node.Key(): s.bob.name}
	s.print("  " + title + ":")
	for _, row := range rows {
		s.print("    " + names[row.Author] + ": " + row.Text)
	}
}

// start opens the app, as when the user taps its icon.
func (p *phone) start() {
	p.App = must(Open(p.dir, loopback))
	p.channel = p.node.Channels().Get(0)
	check(p.OnForeground())
}

func (p *phone) say(text string) (id string) {
	return must(p.Send(Draft{Channel: p.channel.ID(), Text: text}))
}

// await returns the stored messages, once there are at least count.
func (p *phone) await(count int) []Row {
	for deadline := time.Now().Add(patience * time.Millisecond); time.Now().Before(deadline); time.Sleep(10 * time.Millisecond) {
		rows := p.db.Read().Rows[p.channel.ID()]
		if len(rows) >= count {
			return rows
		}
	}
	panic(fmt.Sprintf("%s has not got %d messages", p.name, count))
}

func must[T any](value T, err error) T {
	check(err)
	return value
}

func check(err error) {
	if err != nil {
		panic(err)
	}
}
