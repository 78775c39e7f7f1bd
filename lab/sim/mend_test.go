package sim

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/proto/engine"
	"kestrel.example/skein/internal/store"
)

// rot damages every copy of text in those of a stopped phone's files that pass the test.
func (p *person) rot(text string, in func(name string) bool) {
	p.emptyJournal()
	for _, name := range slices.DeleteFunc(p.disk.Files(), func(name string) bool { return !in(name) }) {
		for at := bytes.Index(fileContent(p.disk, name), []byte(text)); at >= 0; at = bytes.Index(fileContent(p.disk, name), []byte(text)) {
			p.story.expect(p.disk.Corrupt(name, int64(at)) == nil, "%s can be damaged", name)
		}
	}
}

func anyFile(string) bool { return true }

// logged returns the IDs that a stalled app would read from the start.
func (p *person) logged() (ids []wire.ID) {
	p.do(func() {
		from := p.channel.First()
		err := follow(p.channel, &from, func(e store.Entry) { ids = append(ids, e.Message.ID) })
		p.story.expect(err == nil, "the log can be read: %v", err)
	})
	return ids
}

// sayWhenFree retries a send for as long as it is refused as busy.
func (p *person) sayWhenFree(limit time.Duration, text string) wire.ID {
	p.story.Helper()
	return p.sendWhenFree(limit, "", text)
}

func (p *person) sendWhenFree(limit time.Duration, key, text string) (id wire.ID) {
	p.story.Helper()
	p.story.within(limit, "Send works again", func() bool {
		var err error
		id, err = p.send(key, text)
		p.story.expect(err == nil || errors.Is(err, engine.ErrBusy), "Send works or is busy: %v", err)
		return err == nil
	})
	return id
}

func (p *person) isBusy() bool {
	_, err := p.begin("", "too soon")
	return errors.Is(err, engine.ErrBusy)
}

// recoverOrGiveUp is an app that gives up whatever is found missing, until its node has recovered.
func (p *person) recoverOrGiveUp() {
	p.story.Helper()
	p.story.within(4*searchTime, "the recovery ends", func() bool {
		if len(p.status().Missing) > 0 {
			p.giveUpMissing()
		}
		return p.status().Recovering == ""
	})
}

func TestAuthorIsHeardAfterEveryCopyOfAnUnsentMessageIsDamaged(t *testing.T) {
	t.Parallel()
	for seed := range int64(12) {
		s := newStory(t, setting{seed: seed})
		if seed%3 == 2 {
			s.invite.RetainAge = time.Hour
		}
		alice, bob, carol := s.trio()
		bob.say("hello")
		s.allArrive(10 * time.Second)
		s.cut(alice)
		alice.stall(true)
		var sent []wire.ID
		for _, text := range []string{"before", "LOSE ME", "second", "third"}[:2+2*(seed%2)] {
			sent = append(sent, alice.say(text))
			s.wait(time.Duration(1+seed/6*20) * time.Second)
		}
		s.wait(30 * time.Second)
		alice.kill()
		alice.rot("LOSE ME", anyFile)
		for range 2 {
			alice.restart()
			s.expect(alice.isBusy(), "Send is refused from the start")
			s.wait(time.Second)
			alice.losePower()
		}
		alice.restart()
		alice.past = nil // her app cannot expect the order of what is lost
		s.heal()
		meanwhile := bob.say("meanwhile")
		s.within(2*searchTime, "it is missing", func() bool { return len(alice.status().Missing) > 0 })
		s.throughout(time.Minute, "Send is refused, and nothing is dropped, until the app gives it up", func() bool {
			return alice.isBusy() && alice.status().Counters.OutboxLost == 1
		})
		alice.recoverOrGiveUp()
		afterwards := alice.say("afterwards")
		if followers := sent[2:]; len(followers) > 0 { // only a reader's own app may pass over what they follow
			s.forget(sent[1])
			for _, reader := range []*person{bob, carol} {
				s.within(2*searchTime, "a reader finds it missing", func() bool { return slices.Contains(reader.status().Missing, sent[1]) })
				reader.giveUpMissing()
			}
		}
		whole := slices.Concat(sent[:1], sent[2:], []wire.ID{afterwards})
		carol.hears(10*time.Second, whole...)
		log := alice.logged()
		s.expect(slices.Contains(log, meanwhile) && !slices.ContainsFunc(whole, func(id wire.ID) bool { return !slices.Contains(log, id) }) && !slices.Contains(log, sent[1]), "her log has all but what was lost")
		lost := alice.status().Counters.OutboxLost
		s.expect(lost == 1, "it alone is reported lost: %d", lost)

		alice.losePower()
		alice.restart()
		bob.hears(time.Minute, alice.sayWhenFree(10*time.Second, "after a restart"))
		s.within(10*time.Second, "her outbox empties", func() bool { return alice.status().Outbox == 0 })
	}
}

func TestGivingUpADamagedRecordEndsTheBlockage(t *testing.T) {
	t.Parallel()
	for _, count := range []int{3, 9000} { // the longer log has a sealed segment
		s := newStory(t, setting{})
		var history []*wire.Bundle
		var ids []wire.ID
		for i := range count {
			b := wire.NewSolo(storySecret.Channel(), historian, wire.Nonce{}, ids[max(0, i-1):], fmt.Appendf(nil, "<%d>", i))
			history, ids = append(history, b), append(ids, b.ID)
		}
		bob := s.newcomer()
		bob.stall(true)
		bob.restore(phoneWith(storyCodec, history))
		bob.kill()
		bob.rot("<1>", anyFile)
		bob.restart()
		carol := s.join()
		s.within(2*searchTime, "it is missing", func() bool { return slices.Equal(bob.status().Missing, ids[1:2]) })
		own := bob.say("behind the damage")
		s.throughout(time.Minute, "nothing leaves the log unasked", func() bool { return bob.channel.End().Index >= uint64(count) })

		bob.giveUpMissing()
		s.within(10*time.Second, "it is a gap", func() bool { return slices.Equal(bob.status().Gaps, ids[1:2]) })
		s.wait(10 * time.Second)
		bob.losePower()
		bob.restart()
		s.expect(slices.Equal(bob.logged(), slices.Concat(ids[:1], ids[2:], []wire.ID{own})), "all else can be read, in order")
		carol.hears(5*time.Minute, bob.sayWhenFree(10*time.Second, "heard again"))
	}
}

func TestSendAfterTheLogWasCutFollowsItsAuthorsEarlierMessages(t *testing.T) {
	t.Parallel()
	for _, c := range []struct{ removed, alone bool }{{false, false}, {true, false}, {true, true}} {
		s := newStory(t, setting{})
		alice, bob := s.pair()
		alice.stall(true)
		var last wire.ID
		for i := range 20 {
			last = alice.say(fmt.Sprint("message ", i))
		}
		s.within(time.Minute, "all is confirmed", func() bool { return alice.status().Outbox == 0 })
		alice.kill()
		alice.emptyJournal()
		name := logFiles(alice.disk, storySecret.Channel())[0]
		file, err := alice.disk.Open(name)
		if err = errors.Join(err, file.Truncate(file.Size()/2)); c.removed {
			err = alice.disk.Remove(name)
		}
		s.expect(err == nil, "the log can be cut: %v", err)
		s.cut(alice)
		alice.restart()
		s.wait(time.Second)
		alice.kill()
		alice.restart()
		s.expect(alice.isBusy(), "Send is refused, also after a second start")
		if c.alone {
			s.throughout(time.Minute, "Send is refused", alice.isBusy)
			alice.giveUpMissing()
			alice.say("offline")
			continue
		}
		s.heal()
		next := alice.sayWhenFree(5*time.Second, "next")
		s.expect(next.Height > last.Height, "%v follows %v", next, last)
		bob.hears(5*time.Second, next)
	}
}

func TestSavedMessagesOutliveTheBundleThatTheirAuthorPacked(t *testing.T) {
	t.Parallel()
	for name, harm := range map[string]func(p *person, log string){
		"bad bundle": func(p *person, log string) { p.rot("burst 19", func(name string) bool { return name == log }) },
		"log lost":   func(p *person, log string) { p.story.expect(p.disk.Remove(log) == nil, "the log can be deleted") },
		"log halved": func(p *person, log string) {
			file, err := p.disk.Open(log)
			p.story.expect(errors.Join(err, file.Truncate(file.Size()/2)) == nil, "the log can be cut")
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := newStory(t, setting{})
			alice, bob := s.pair()
			alice.stall(true)
			s.cut(alice)
			s.wait(5 * time.Minute)
			var sent []wire.ID
			for i := range 20 {
				sent = append(sent, alice.post(fmt.Sprint("burst ", i)))
			}
			s.wait(10 * time.Second)
			sent = append(sent, alice.say("cites the packed burst"))
			s.wait(10 * time.Second)
			alice.losePower()
			harm(alice, logFiles(alice.disk, storySecret.Channel())[0])
			alice.restart()
			s.heal()
			bob.hears(2*time.Minute, sent...)
			bob.hears(10*time.Second, alice.sayWhenFree(10*time.Second, "next"))
			s.expect(len(alice.status().Missing)+len(bob.status().Missing) == 0, "nothing is missing")
		})
	}
}
