package sim

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/store"
)

// repeatLate has the rogue stand for a carrier that packs a message again, 40 minutes after the people have had it. It returns
// once that message has expired at the holder. Those that are away miss the bundle.
func repeatLate(s *story, holder *person, away ...*person) (original, fresh wire.ID) {
	s.Helper()
	r := s.rogue()
	s.wait(2 * time.Second)
	first := r.write(100)
	r.push(first, r.tellAll)
	for _, p := range append(away, holder) {
		p.hears(10*time.Second, first.ID)
	}
	s.cut(away...)
	s.wait(40 * time.Minute)
	second := r.write(100, first.ID)
	r.push(wire.NewPacked(storySecret.Channel(), r.key, nil, []*wire.Message{&first.Messages[0], &second.Messages[0]}), r.tellAll)
	holder.hears(10*time.Second, second.ID)
	s.sides[r.index] = -1 // it answers no search
	s.within(40*time.Minute, "the first has expired", func() bool { return !holder.channel.Holds(first.ID) })
	return first.ID, second.ID
}

func TestMemberThatHasHadAnExpiredMessageGetsTheBundleThatRepeatsIt(t *testing.T) {
	t.Parallel()
	s := newStory(t, setting{noLoss: true})
	keeper := s.join()
	s.invite.RetainAge = time.Hour
	holder, phone := s.pair()
	_, fresh := repeatLate(s, holder, keeper, phone)
	s.heal(keeper, phone)
	for _, p := range []*person{keeper, phone} {
		p.hears(time.Minute, fresh, holder.say("hello"))
		s.expect(p.status().Skipped == 0 && p.alarms == 0 && lateCount(p) == 0, "it has no gap")
	}
}

func TestNewcomerGetsTheRestOfABundleThatRepeatsAnExpiredMessage(t *testing.T) {
	t.Parallel()
	s := newStory(t, setting{noLoss: true})
	s.invite.RetainAge = time.Hour
	holder := s.join()
	original, fresh := repeatLate(s, holder)
	newcomer := s.join()
	newcomer.hears(2*time.Minute, fresh)
	s.expect(!newcomer.has(original) && newcomer.reported(original), "the expired message is a gap")
}

// The channel's head is then a bundle with no message, so nothing that is parked has any news.
func TestNewcomerReportsExpiredMessagesThatTheLastBundleOnlyRepeats(t *testing.T) {
	t.Parallel()
	s := newStory(t, setting{noLoss: true})
	s.invite.RetainAge = time.Hour
	holder := s.join()
	r := s.rogue()
	s.wait(2 * time.Second)
	var old []*wire.Message
	var last []wire.ID
	for range 20 {
		b := r.write(100, last...)
		r.push(b, r.tellAll)
		holder.hears(10*time.Second, b.ID)
		old, last = append(old, &b.Messages[0]), []wire.ID{b.ID}
	}
	s.wait(40 * time.Minute)
	r.push(wire.NewPacked(storySecret.Channel(), r.key, nil, old), r.tellAll)
	s.wait(10 * time.Second)
	s.sides[r.index] = -1
	s.within(40*time.Minute, "the messages have expired", func() bool { return !holder.channel.Holds(last[0]) })
	newcomer := s.join()
	s.within(2*time.Minute, "the newcomer's Sync ends", newcomer.sync())
	s.expect(newcomer.reported(last[0]), "the expired messages are a gap")
}

// Bob has the message only inside the bundle, of which Carol holds the other form.
func TestOmittedMessageIsFetchedFromAMemberThatHasTheBundleWhole(t *testing.T) {
	t.Parallel()
	s := newStory(t, setting{noLoss: true})
	bob, carol := s.pair()
	r := s.rogue()
	s.wait(2 * time.Second)
	first := r.write(3000)
	second := r.write(100, first.ID)
	packed := wire.NewPacked(storySecret.Channel(), r.key, nil, []*wire.Message{&first.Messages[0], &second.Messages[0]})
	s.reaches = func(from, to int) bool { return from != bob.index && to != bob.index }
	r.push(packed.Without(storySecret.Channel(), func(m *wire.Message) bool { return m.ID == first.ID }), r.tellAll)
	s.within(time.Second, "Carol has parked the rest", func() bool { return carol.status().Parked == 1 })
	s.reaches = func(from, to int) bool { return from != carol.index && to != carol.index }
	r.push(packed, r.tellAll)
	bob.hears(time.Second, first.ID, second.ID)
	s.reaches = nil
	carol.hearsInOrder(20*time.Second, first.ID, second.ID)
	s.join().hearsInOrder(20*time.Second, first.ID, second.ID)
}

func TestOmittedMessageUnderTheWatermarkIsNotWaitedFor(t *testing.T) {
	t.Parallel()
	s := newStory(t, setting{noLoss: true})
	s.invite.RetainBytes = storageCap
	alice, bob := s.pair()
	r := s.rogue()
	s.wait(2 * time.Second)
	first := wire.NewDated(storySecret.Channel(), historian, wire.Nonce{}, 1, nil, []byte("first"))
	r.push(first, r.tellAll)
	bob.hears(10*time.Second, first.ID)
	forgetIDs(s, alice)
	second := r.write(8, bob.log[len(bob.log)-1])
	packed := wire.NewPacked(storySecret.Channel(), r.key, nil, []*wire.Message{&first.Messages[0], &second.Messages[0]})
	r.push(packed.Without(storySecret.Channel(), func(m *wire.Message) bool { return m.ID == first.ID }), r.tellAll)
	bob.hears(time.Second, second.ID)
	s.expect(bob.status().Skipped == 0, "Bob reports no gap")
}

// The keeper's record of a bundle is damaged. Its neighbour has the bundle without a text, which has expired there.
func TestDamagedRecordWhoseTextNobodyElseHasIsMissing(t *testing.T) {
	t.Parallel()
	for _, holderComes := range []bool{false, true} {
		s := newStory(t, setting{noLoss: true})
		keeper, other := s.pair()
		s.invite.RetainAge = time.Hour
		phone := s.join()
		r := s.rogue()
		s.wait(2 * time.Second)
		first := wire.NewSolo(storySecret.Channel(), r.key, wire.Nonce{1}, nil, []byte("<first text>"))
		second := wire.NewSolo(storySecret.Channel(), r.key, wire.Nonce{2}, []wire.ID{first.ID}, []byte("<second text>"))
		keeper.kill()
		other.kill()
		r.push(first, r.tellAll)
		phone.hears(10*time.Second, first.ID)
		s.wait(40 * time.Minute)
		phone.kill()
		keeper.restart()
		other.restart()
		s.wait(time.Minute)
		r.push(wire.NewPacked(storySecret.Channel(), r.key, nil, []*wire.Message{&first.Messages[0], &second.Messages[0]}), r.tellAll)
		keeper.hears(time.Minute, first.ID, second.ID)
		other.hears(time.Minute, first.ID, second.ID)
		s.sides[r.index] = -1
		phone.restart()
		phone.hears(time.Minute, second.ID)
		other.kill()
		s.within(40*time.Minute, "the first has expired", func() bool { return !phone.channel.Holds(first.ID) })
		keeper.kill()
		for _, name := range slices.DeleteFunc(keeper.disk.Files(), func(name string) bool { return !logFile(name) }) {
			image, err := store.ImageOf(keeper.disk, name)
			s.expect(err == nil && keeper.disk.Corrupt(name, int64(bytes.Index(image.Head, []byte("<first text>")))) == nil, "the text is damaged")
		}
		keeper.restart()
		s.within(2*time.Minute, "the message is missing", func() bool { return slices.Contains(keeper.status().Missing, first.ID) })
		if holderComes {
			other.restart()
		} else {
			s.expect(keeper.tryGiveUp() == nil, "it gives up")
		}
		s.within(2*time.Minute, "the log can be read", func() bool {
			_, err := keeper.channel.Get(second.ID)
			return err == nil && len(keeper.status().Missing) == 0
		})
	}
}
