package sim

import (
	"cmp"
	"errors"
	"slices"
	"testing"
	"time"

	"kestrel.example/skein/internal/folder"
	"kestrel.example/skein/internal/format/cut"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/store"
)

const undatedText = "after the rollback"

// saveUndated saves a message in a copy of a phone as an earlier release would, with no date.
func saveUndated(c copyOfPhone) (wire.ID, error) {
	key, keyErr := folder.LoadKey(c.disk, nil, nil)
	settings, err := folder.LoadSettings(c.disk, storySecret.Channel())
	if err = errors.Join(keyErr, err); err != nil {
		return wire.ID{}, err
	}
	s, err := folder.OpenStore(c.disk, &settings, store.Options{Author: wire.KeyOf(key)})
	if err != nil {
		return wire.ID{}, err
	}
	var nonce wire.Nonce
	copy(nonce[:], cmp.Or(settings.PriorMark, &settings.Mark)[:])
	b := wire.NewSolo(storySecret.Channel(), key, nonce, s.Heads(), []byte(undatedText))
	return b.ID, errors.Join(s.Save(b, ""), s.Flush(), s.Close())
}

// A folder of an earlier release leaves that release's chain alone, so the message is known for new. Otherwise, as after a
// second rollback, it is reported.
func TestUndatedMessageOfARolledBackAuthorIsNeverSkippedInSilence(t *testing.T) {
	t.Parallel()
	for _, upgraded := range []bool{true, false} {
		s := newStory(t, setting{})
		archive, alice := s.pair()
		s.invite.RetainBytes = storageCap
		bob := s.join()
		alice.say("before the upgrade")
		s.allArrive(10 * time.Second)
		alice.kill()
		old := alice.backUp()
		settings, err := folder.LoadSettings(old.disk, storySecret.Channel())
		undated := settings
		if undated.Format = 0; upgraded {
			settings = undated
		}
		s.expect(errors.Join(err, folder.SaveSettings(old.disk, settings)) == nil, "the settings cannot be changed")
		alice.restore(old)
		for range cut.MaxBursts + 5 { // so many that the first go into her chain's row
			alice.say("now and then")
			s.wait(2 * time.Minute)
		}
		forgetIDs(s, alice)

		s.expect(folder.SaveSettings(old.disk, undated) == nil, "an earlier release runs on the copy")
		id, err := saveUndated(old)
		s.expect(err == nil, "saving: %v", err)
		alice.restore(old)
		s.said[id] = &utterance{text: []byte(undatedText), author: alice.memory, after: slices.Clip(alice.past), sentAt: s.world.now}
		s.holes.sent(alice.host, 0, id)
		s.within(time.Minute, "she knows herself for a copy", func() bool { return alice.status().Recovering != "" })
		s.within(3*time.Minute, "the keeper has it, and Bob has it or else reports it", func() bool {
			return archive.channel.Holds(id) && (upgraded && slices.Contains(bob.log, id) || !upgraded && slices.Contains(bob.status().Gaps, id))
		})
	}
}

// An author is put back to copies again and again. Members that trim once reported two of its messages that they had had.
func TestSeedWithFalseGapsAfterRepeatedRollbacks(t *testing.T) {
	t.Parallel()
	if _, err := (Drawing{Size: 1, Overrun: true, MockCiphers: true}).Try(budgeted(t), 9600012); err != nil {
		t.Error(err)
	}
}

// Marking repeats does nothing for a new message, so a recovery must still wait for the members that it knows.
func TestNewMessageAfterARestoreFollowsOneThatOnlyAnAbsentMemberHolds(t *testing.T) {
	t.Parallel()
	s := newStory(t, setting{})
	ann, bob, cat := s.trio()
	s.wait(time.Minute)
	backup := ann.archive()
	cat.kill()
	first := ann.say("pay 5")
	bob.hears(time.Minute, first)
	bob.kill()
	ann.restore(backup)
	cat.restart()
	s.wait(2 * time.Minute)
	second, err := ann.send("", "cancel that")
	bob.restart()
	if err != nil {
		second = ann.sayWhenFree(3*time.Minute, "cancel that")
	}
	cat.hears(3*time.Minute, first, second)
	s.expect(slices.Index(cat.log, first) < slices.Index(cat.log, second), "Cat has them in the order in which Ann sent them")
}

// The stream may be that of others who are behind, so only a round shows that the folder is past all that it has written.
func TestAMessageIsDatedUntilTheFirstRoundHasEndedThoughAStreamFlows(t *testing.T) {
	t.Parallel()
	s := newStory(t, setting{noLoss: true})
	people := s.gather(4)
	phone := people[0]
	s.chatter(busyRate, people[1:3]...)
	s.wait(5 * time.Second)
	phone.kill()
	people[3].kill() // the round waits 3 s for it
	phone.restart()
	s.wait(2 * time.Second)
	s.expect(phone.channel.InOutbox(phone.say("early")).Date > 0, "the first has a date")
	s.wait(10 * time.Second)
	s.expect(phone.channel.InOutbox(phone.say("later")).Date == 0, "a later one needs none")
}

// An older copy publishes its outbox again, which the others have had and trimmed, with messages that may repeat heights.
func TestSeedInWhichAnOldOutboxWasReportedAsAGap(t *testing.T) {
	replay(t, Drawing{Overrun: true}, 91000973)
}
