package sim

import (
	"errors"
	"fmt"
	"path"
	"slices"
	"strings"
	"testing"
	"time"

	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/proto/engine"
	"kestrel.example/skein/internal/store"
	"kestrel.example/skein/internal/store/disk/memdisk"
)

func TestFullOutboxRefusesSendsAndLosesNothing(t *testing.T) {
	t.Parallel()
	const limit = 20
	s := newStory(t, setting{outboxLimit: limit})
	alice, bob, _ := s.trio()
	s.cut(alice)
	for i := range limit {
		alice.say(fmt.Sprint("message ", i))
	}
	for range 2 {
		_, err := alice.send("", "one too many")
		s.expect(errors.Is(err, engine.ErrFull), "Send says that there is no room: %v", err)
		alice.losePower()
		alice.restart()
	}

	s.heal()
	s.allArrive(time.Minute)
	bob.hears(5*time.Second, alice.say("room again"))
	s.expect(len(bob.log) == limit+1, "Bob has what was accepted, and nothing else")
}

func TestFullDiskRefusesSendsAndTheNodeRecoversUnaided(t *testing.T) {
	t.Parallel()
	s := newStory(t, setting{})
	alice, bob, carol := s.trio()
	before := alice.say("before")
	alice.disk.SetFull(true)
	_, err := alice.send("", "refused")
	s.expect(errors.Is(err, engine.ErrFull), "Send says that there is no room: %v", err)
	bob.hears(5*time.Second, before)
	meanwhile := bob.say("meanwhile")
	carol.hears(5*time.Second, meanwhile)
	s.throughout(time.Minute, "Alice's app gets nothing that is not on her disk", func() bool { return !alice.has(meanwhile) })

	alice.disk.SetFull(false)
	s.allArrive(5 * time.Second)
	bob.hears(5*time.Second, alice.say("after"))
	s.expect(len(bob.log) == 3, "the refused message never came")
}

func TestFailedSyncFailsTheSendAndTheNodeRecoversUnaided(t *testing.T) {
	t.Parallel()
	s := newStory(t, setting{})
	alice, bob := s.pair()
	s.cut(alice)
	before := alice.say("before")
	alice.sabotage = func(op memdisk.Op, _ string) error {
		if isSync(op) {
			return errSyncFailed
		}
		return nil
	}
	refused, err := alice.send("", "refused")
	s.expect(errors.Is(err, errSyncFailed), "Send gives the cause: %v", err)
	s.heal()
	bob.hears(time.Minute, before)
	meanwhile := bob.say("meanwhile")
	s.throughout(time.Minute, "Alice neither reads nor acknowledges what she cannot sync", func() bool {
		return !alice.has(meanwhile) && bob.state(meanwhile) == engine.StateSaved
	})

	alice.sabotage = nil
	s.allArrive(10 * time.Second)
	alice.kill()
	alice.restart()
	bob.hears(10*time.Second, alice.say("after"))
	s.expect(!bob.has(refused) && len(bob.log) == 3, "the refused message never came, even after a restart")
}

func TestDamagedRecordIsFetchedAgainAndNeverDeliveredWrong(t *testing.T) {
	t.Parallel()
	for seed := range int64(40) {
		s := newStory(t, setting{seed: seed})
		alice, bob := s.pair()
		bob.stall(true)
		s.chatter(10, alice)
		s.wait(2 * time.Second)
		s.hush()
		s.within(time.Minute, "Bob's disk has it all", func() bool { return alice.saving == 0 && alice.status().Outbox == 0 })

		bob.kill()
		name := logFiles(bob.disk, storySecret.Channel())[0]
		offset := s.rng.Int64N(fileSize(bob.disk, name))
		s.expect(bob.disk.Corrupt(name, offset) == nil, "a byte can be damaged")
		bob.restart()
		bob.stall(false)
		s.allArrive(time.Minute)
		s.expect(slices.Equal(bob.log, s.saved), "Bob read all in order after damage at byte %d", offset)

		alice.restore(emptyPhone())
		s.allArrive(time.Minute) // now from Bob's mended disk
	}
}

func TestRestoredDiskForksNothing(t *testing.T) {
	t.Parallel()
	s := newStory(t, setting{})
	alice, bob, carol := s.trio()
	alice.say("before the backup")
	s.allArrive(10 * time.Second)
	backup := alice.backUp()
	forgotten := alice.say("after the backup")
	s.allArrive(10 * time.Second)
	stale := alice.position

	s.cut(alice) // so that she writes before she can fetch what she forgot
	alice.restore(backup)
	expectStale(s, alice, stale)
	branch := alice.say("after the restore")
	alice.hears(5*time.Second, branch)
	expectStale(s, alice, stale)

	s.heal()
	s.allArrive(time.Minute)
	for _, p := range []*person{alice, bob, carol} {
		s.expect(p.has(forgotten, branch) && len(p.log) == 3, "phone %d has both branches", p.index)
	}
	expectStale(s, alice, stale)
}

func TestFolderKnowsItsLostKeysOnceItHasTheirMessages(t *testing.T) {
	t.Parallel()
	for _, restored := range []bool{true, false} {
		s := newStory(t, setting{})
		alice, bob, _ := s.trio()
		alice.say("before the backup")
		backup := alice.backUp()
		first, err := alice.send("key", "once")
		s.expect(err == nil, "the send works: %v", err)
		s.allArrive(10 * time.Second)
		if !restored {
			backup = alice.backUp()
			for _, name := range backup.disk.Files() {
				if base := path.Base(name); base == "outbox" || base == "spare" {
					s.expect(backup.disk.Remove(name) == nil, "%s is deleted", name)
				}
			}
		}
		alice.restore(backup)
		alice.hears(time.Minute, first)
		for range 2 {
			again, err := alice.send("key", "once")
			s.expect(again == first && err == nil, "the retry gives the first message: %v", err)
			_, err = alice.send("key", "other")
			s.expect(errors.Is(err, engine.ErrKeyReused), "another payload is refused: %v", err)
			alice.losePower()
			alice.restart()
		}
		other := alice.sendWhenFree(recoveryWait, "other key", "once")
		s.expect(other != first, "another key makes another message")
		s.allArrive(time.Minute)
		s.expect(len(bob.log) == 3, "Bob has %d messages", len(bob.log))
	}
}

func TestWipedPhoneGetsItsOwnMessagesBack(t *testing.T) {
	t.Parallel()
	s := newStory(t, setting{})
	alice, bob := s.pair()
	old := alice.say("hello")
	s.allArrive(10 * time.Second)
	stale := alice.position

	alice.restore(emptyPhone())
	again := alice.say("hello")
	s.allArrive(time.Minute)
	s.expect(alice.has(old, again) && len(bob.log) == 2, "both have both greetings")
	expectStale(s, alice, stale)
}

func expectStale(s *story, p *person, position store.Position) {
	s.Helper()
	_, err := p.channel.Read(position, make([]store.Entry, 0, 1))
	s.expect(errors.Is(err, store.ErrStalePosition), "a position from the lost disk is refused: %v", err)
}

func TestTwoCopiesOfOneDiskBothGetThrough(t *testing.T) {
	t.Parallel()
	s := newStory(t, setting{})
	alice, bob, _ := s.trio()
	s.cut(alice)
	alice.say("in the outbox of both")
	twin := s.newcomer()
	twin.keySeed = alice.keySeed
	twin.restore(alice.backUp())
	s.heal()
	s.expect(twin.node.Key() == alice.node.Key(), "the copy has Alice's key")

	for range 10 {
		alice.sayWhenFree(recoveryWait, "the same text")
		twin.sayWhenFree(recoveryWait, "the same text")
		s.wait(time.Second)
	}
	s.allArrive(time.Minute)
	s.expect(len(bob.log) == 21, "Bob has each branch, and their common message, once")
	s.expect(alice.mark() != twin.mark(), "the copies no longer share a mark")
}

func TestMessageThatCitesIntoADamagedBundleIsReleasedOnceThatIsMended(t *testing.T) {
	t.Parallel()
	channel := storySecret.Channel()
	inner := wire.NewSolo(channel, historian, wire.Nonce{}, nil, []byte("carried"))
	packed := wire.NewPacked(channel, historian, nil, []*wire.Message{&inner.Messages[0]})
	reply := wire.NewSolo(channel, historian, wire.Nonce{}, []wire.ID{inner.ID}, []byte("reply"))
	for seed := range int64(20) {
		s := newStory(t, setting{seed: seed})
		alice, bob := s.newcomer(), s.newcomer()
		alice.restore(phoneWith(storyCodec, []*wire.Bundle{packed, reply}))
		damaged := phoneWith(storyCodec, []*wire.Bundle{packed})
		name := logFiles(damaged.disk, channel)[0]
		s.expect(damaged.disk.Corrupt(name, fileSize(damaged.disk, name)-100) == nil, "the bundle can be damaged")

		bob.restore(damaged)
		bob.hears(time.Minute, reply.ID)
	}
}

func fileSize(d *memdisk.Disk, name string) int64 { return int64(len(fileContent(d, name))) }

func TestLostOrCutSegmentIsFetchedAgain(t *testing.T) {
	t.Parallel()
	const count = 9000 // so that the first segment is sealed
	channel := storySecret.Channel()
	var history []*wire.Bundle
	for deps := []wire.ID(nil); len(history) < count; deps = []wire.ID{history[len(history)-1].ID} {
		history = append(history, wire.NewSolo(channel, historian, wire.Nonce{}, deps, nil))
	}
	whole := phoneWith(storyCodec, history)
	log := logFiles(whole.disk, channel)[0]
	index := strings.TrimSuffix(log, logExt) + ".idx"
	halve := func(d *memdisk.Disk) error {
		file, err := d.Open(log)
		return errors.Join(err, file.Truncate(file.Size()/2))
	}
	for name, c := range map[string]struct {
		harm           func(*memdisk.Disk) error
		keepsPositions bool
	}{
		"cut":                  {halve, true},
		"lost":                 {func(d *memdisk.Disk) error { return d.Remove(log) }, true},
		"cut, and index lost":  {func(d *memdisk.Disk) error { return errors.Join(halve(d), d.Remove(index)) }, false},
		"lost, with its index": {func(d *memdisk.Disk) error { return errors.Join(d.Remove(log), d.Remove(index)) }, false},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := newStory(t, setting{})
			alice, bob := s.newcomer(), s.newcomer()
			harmed := copyOfPhone{whole.disk.Clone(), newMemory()}
			s.expect(c.harm(harmed.disk) == nil, "the segment can be harmed")
			alice.restore(copyOfPhone{whole.disk.Clone(), whole.memory.clone()})
			bob.restore(harmed)
			took := s.within(time.Minute, "Bob has read it all", func() bool { bob.do(bob.read); return len(bob.log) == count })
			s.expect(slices.EqualFunc(bob.log, history, func(id wire.ID, b *wire.Bundle) bool { return id == b.ID }), "in order")
			s.expect((bob.position == alice.position) == c.keepsPositions, "Bob's log ends at %v, and did at %v", bob.position, alice.position)
			t.Logf("took %v", took)
		})
	}
}

func TestSavedMessageOutlivesAFailedSyncOfItsAuthorsLog(t *testing.T) {
	t.Parallel()
	s := newStory(t, setting{})
	alice, bob := s.pair()
	s.cut(alice)
	failures, logged := 3, false
	alice.sabotage = func(op memdisk.Op, name string) error {
		if logged = logged || logFile(name); isSync(op) && (logFile(name) || logged && journalFile(name)) && failures > 0 {
			failures--
			return errSyncFailed
		}
		return nil
	}
	id := alice.say("saved, and then taken back out of the log")
	alice.hears(time.Minute, id)
	s.within(5*time.Second, "her status says that the disk works again", func() bool { return alice.status().DiskError == nil })
	s.expect(failures == 0, "the syncs failed")
	s.heal()
	bob.hears(time.Minute, id)
}
