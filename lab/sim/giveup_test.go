package sim

import (
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"slices"
	"testing"
	"time"

	"kestrel.example/skein/internal/format/frame"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/proto/engine"
)

// tryGiveUp returns when the library's GiveUp would: after the next commit.
func (p *person) tryGiveUp() (err error) {
	returned := false
	p.do(func() {
		if err = p.channel.GiveUp(p.clock); err == nil {
			p.channel.AfterCommit(p.clock, func(failure error) { err, returned = failure, true })
		}
	})
	p.story.within(time.Second, "GiveUp returns", func() bool { return returned || err != nil })
	return err
}

func (p *person) giveUpMissing() {
	err := p.tryGiveUp()
	p.story.expect(err == nil, "phone %d can give up: %v", p.index, err)
}

// outlast returns a member that keeps everything and is down, after the others have trimmed what it missed.
// The archive, which is cut off, has it all.
func outlast(s *story) (late, archive *person, last wire.ID) {
	s.Helper()
	late, archive = s.pair()
	s.invite.RetainBytes = storageCap
	alice, _ := s.pair()
	s.within(time.Minute, "the first is up to date", func() bool { return late.status().Synced })
	late.kill()
	last = overrun(s, alice)
	archive.hears(10*time.Second, last)
	s.cut(archive)
	s.wait(inFlight)
	late.restart()
	return late, archive, last
}

func TestNeighboursThatHaveTrimmedMakeNobodyElseGiveUp(t *testing.T) {
	t.Parallel()
	s := newStory(t, setting{})
	late, archive, _ := outlast(s)
	s.throughout(3*searchTime, "nothing is delivered past the gap", func() bool { return len(late.log) == 0 && late.status().Floor == 0 })
	s.expect(len(late.status().Missing) > 0 && !late.status().Synced, "it says what it lacks")
	s.heal()
	s.allArrive(2 * searchTime)
	s.expect(len(late.log) == len(archive.log) && len(late.status().Missing) == 0, "it has everything once the archive is back")
}

func TestMemberThatWritesAtAGapUnderLoadReportsItOnTime(t *testing.T) {
	t.Parallel()
	for seed := range int64(3) {
		s := newStory(t, setting{seed: seed})
		late, archive, _ := outlast(s)
		s.chatter(30, except(s.people, archive)...)
		s.within(50*time.Second, "it says what it lacks", func() bool { return len(late.status().Missing) > 0 })
	}
}

func TestWhatIsGivenUpIsReportedForGoodAndNotFetchedAgain(t *testing.T) {
	t.Parallel()
	s := newStory(t, setting{})
	late, _, last := outlast(s)
	s.within(searchTime, "something is missing", func() bool { return len(late.status().Missing) > 0 })
	late.giveUpMissing()
	late.hears(15*time.Second, last)
	late.losePower()
	late.restart()
	status, read := late.status(), len(late.log)
	s.expect(status.Skipped > 0 && len(status.Gaps) > 0 && status.Floor > 0 && read > 80, "the gap shows after a restart: %+v", status)

	s.heal()
	s.wait(2 * searchTime)
	s.expect(len(late.log) == read && late.status().Synced, "the archive's return brings nothing out of order")
	s.people[1].hears(5*time.Second, late.say("hello"))
}

func TestGivingUpALostQuestionDeliversItsFollowUpAndLaterItselfMarked(t *testing.T) {
	t.Parallel()
	s := newStory(t, setting{})
	people := s.gather(4)
	alice, others := people[0], people[1:]
	question, followUp, lift := strand(s, alice)
	backup := alice.backUp()
	alice.kill()
	s.wait(inFlight)
	lift()
	for _, p := range others {
		s.within(searchTime, "the question is missing", func() bool { return p.missing[question] })
		p.giveUpMissing()
		p.hears(time.Second, followUp)
	}
	alice.restore(backup)
	others[0].hears(time.Minute, alice.say("did you get my question?"))
	for _, p := range others {
		p.hears(time.Minute, question)
		entry, err := p.channel.Get(question)
		s.expect(err == nil && entry.Late && slices.Equal(p.status().Gaps, []wire.ID{question}), "it comes after its follow-up, marked: %v", err)
	}
	s.within(time.Minute, "it is confirmed", func() bool { return alice.state(question) == engine.StateConfirmed })
}

func TestNewestMessageThatEverybodyHasTrimmedIsReported(t *testing.T) {
	t.Parallel()
	s := newStory(t, setting{})
	late := s.join()
	s.invite.RetainAge = time.Hour
	alice, bob := s.pair()
	late.kill()
	gone := alice.say("for an hour only")
	bob.hears(5*time.Second, gone)
	s.wait(2 * time.Hour)
	late.restart()
	s.within(searchTime, "it is missing", func() bool { return late.missing[gone] })
	s.expect(!late.status().Synced, "the member does not call itself up to date")
	late.giveUpMissing()
	s.within(5*time.Second, "it is now", func() bool { return late.status().Synced })
}

func TestLiarMakesAMemberWithRetentionNeitherDeafNorMute(t *testing.T) {
	t.Parallel()
	for _, height := range []uint64{5000, towering, wire.MaxHeight - 1} {
		s := newStory(t, setting{})
		keepers := s.gather(4)
		s.invite.RetainBytes = 1 << 30
		bob := s.join()
		keepers[0].say("before")
		r := s.rogue()
		invented := r.invent(height)
		bait := r.write(8, invented)
		r.act = func() {
			r.tell(frame.Search{Reply: true, Stance: frame.Forgot, ID: invented}.Append(nil))
			r.push(bait, r.tell)
		}
		s.wait(2 * searchTime)
		r.act = nil
		s.expect(bob.status().Floor == 0 && bob.missing[invented], "Bob gives nothing up by himself")
		if height > 5000 {
			bob.giveUpMissing()
		}
		bob.kill()
		bob.restart()
		bob.hears(bearable, keepers[0].say("after"))
		keepers[0].hears(bearable, bob.say("one"), bob.say("two"))
	}
}

func TestMessagesWithOnePrefixReachANewcomer(t *testing.T) {
	t.Parallel()
	// These payloads give messages of format 1 whose hashes share their first 64 bits.
	write := func(payload uint64) *wire.Bundle {
		key, channel := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)), storySecret.Channel()
		unsigned := binary.BigEndian.AppendUint64(append(append([]byte{1, 0}, key[ed25519.SeedSize:]...), 0, 0, 0, 0, 8), payload)
		sum := sha256.Sum256(append(channel[:], unsigned...))
		b, err := wire.Parse(channel, append(unsigned, ed25519.Sign(key, sum[:])...))
		if err != nil {
			t.Fatal(err)
		}
		return b
	}
	twins := []*wire.Bundle{write(0xf46036435e922dd2), write(0x475cea617cf8ecf0)}
	s := newStory(t, setting{})
	s.expect(twins[0].ID.Prefix() == twins[1].ID.Prefix(), "they are twins")
	people := s.gather(5)
	r := s.rogue()
	for _, m := range twins {
		r.act = func() { r.push(m, r.tellAll) }
		s.within(time.Minute, "all have it", func() bool { return every(people, func(p *person) bool { return p.has(m.ID) }) })
	}
	r.act = nil
	hello := people[0].say("hello")
	s.join().hears(time.Minute, twins[0].ID, twins[1].ID, hello)
}

func TestGivingUpOutlastsAPowerLoss(t *testing.T) {
	t.Parallel()
	s := newStory(t, setting{})
	late, _, last := outlast(s)
	s.within(searchTime, "something is missing", func() bool { return len(late.status().Missing) > 0 })
	late.giveUpMissing()
	late.losePower()
	late.restart()
	late.hears(30*time.Second, last)
	s.expect(late.status().Skipped > 0, "the gap is reported")
}

func TestTwoNewcomersThatMeetFirstStillStartAtTheOldestHistory(t *testing.T) {
	t.Parallel()
	s := newStory(t, setting{})
	s.invite.RetainBytes = storageCap
	alice, bob := s.pair()
	last := overrun(s, alice)
	s.cut(alice, bob)
	s.invite.RetainBytes, s.invite.Invited = 0, true
	p, q := s.pair()
	s.within(time.Minute, "they agree with each other", func() bool { return p.status().Synced && q.status().Synced })
	s.heal()
	p.hears(3*time.Minute, last)
	q.hears(time.Minute, last)
}

func TestGapIsReportedWhileTheMemberBehindItKeepsWriting(t *testing.T) {
	t.Parallel()
	s := newStory(t, setting{})
	late, _, _ := outlast(s)
	s.chatter(2, late)
	s.within(searchTime, "something is missing", func() bool { return len(late.status().Missing) > 0 })
}

// The neighbours go on trimming, so what is parked here is soon the only copy.
func TestFailedCommitDropsNothingThatIsParkedAtAGap(t *testing.T) {
	t.Parallel()
	for _, fullFromTheStart := range []bool{false, true} {
		s := newStory(t, setting{})
		late, archive, last := outlast(s)
		late.disk.SetFull(fullFromTheStart)
		s.chatter(10, except(s.people, late, archive)...)
		s.within(searchTime, "something is missing", func() bool { return len(late.status().Missing) > 0 })
		late.disk.SetFull(true)
		s.expect(errors.Is(late.tryGiveUp(), engine.ErrFull), "GiveUp says that there is no room")
		s.wait(3 * time.Second)
		late.disk.SetFull(false)
		late.giveUpMissing()
		late.hears(15*time.Second, last)
	}
}
