package sim

import (
	"errors"
	"fmt"
	"io"
	"net/netip"
	"path"
	"slices"
	"strings"
	"testing"
	"time"

	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/proto/engine"
	"kestrel.example/skein/internal/store/disk/memdisk"
)

// recoveryWait is how long the library's Send waits for a recovery.
const recoveryWait = 10 * time.Second

// surveyTime is how long a backup waits for members that it cannot know.
const surveyTime = 40 * time.Second

func (p *person) mark() wire.FolderMark { return p.channel.Settings().Mark }

// archive returns what unpacking the node's own backup gives.
func (p *person) archive() copyOfPhone {
	p.story.within(time.Second, "no commit is running", func() bool { return p.commit == nil })
	unpacked := memdisk.New()
	p.do(func() {
		snapshot, err := p.node.Snapshot()
		p.story.expect(err == nil, "a snapshot can be taken: %v", err)
		defer snapshot.Release()
		err = snapshot.Each(func(name string, _ int64, content io.Reader) error {
			data, readErr := io.ReadAll(content)
			file, err := unpacked.Create(name)
			return errors.Join(readErr, err, file.Append(data, nil), file.Sync(), file.Close(), unpacked.SyncDir(path.Dir(name)))
		})
		p.story.expect(err == nil, "it can be unpacked: %v", err)
	})
	return copyOfPhone{unpacked, p.clone()}
}

// lose deletes those of a stopped phone's files that pass the test, for good.
func (p *person) lose(which func(name string) bool) {
	p.emptyJournal()
	for _, name := range p.disk.Files() {
		if which(name) {
			p.story.expect(errors.Join(p.disk.Remove(name), p.disk.SyncDir(path.Dir(name))) == nil, "%s is deleted", name)
		}
	}
}

func outboxFile(name string) bool { return path.Base(name) == "outbox" || path.Base(name) == "spare" }
func logFile(name string) bool    { return path.Ext(name) == logExt }
func noteFile(name string) bool   { return path.Ext(name) == ".sent" }
func storeFile(name string) bool  { return strings.HasPrefix(name, "log/") }

func TestBackupRefusesARetryUntilItHasTheMessageBack(t *testing.T) {
	t.Parallel()
	s := newStory(t, setting{})
	alice, bob := s.pair()
	alice.say("before the backup")
	backup, marks := alice.archive(), []wire.FolderMark{alice.mark()}
	sent := map[string]wire.ID{}
	// The second restore knows nothing of the mark that the first one drew.
	for _, key := range []string{"first", "second"} {
		sent[key] = alice.sendWhenFree(recoveryWait, key, "pay 5")
		s.allArrive(10 * time.Second)
		s.cut(alice)
		alice.restore(backup)
		s.throughout(time.Minute, "the retry is refused, and the status says why", func() bool {
			_, err := alice.begin(key, "pay 5")
			return errors.Is(err, engine.ErrBusy) && alice.status().Recovering != ""
		})
		s.expect(!slices.Contains(marks, alice.mark()), "the mark is new")
		marks = append(marks, alice.mark())
		alice.losePower()
		alice.restart()
		s.expect(alice.isBusy(), "a restart does not end the recovery")
		s.heal()
		s.within(time.Minute, "it ends", func() bool { return alice.status().Recovering == "" })
		for key, id := range sent {
			s.expect(alice.sendWhenFree(0, key, "pay 5") == id, "the retry of %q gives the first message", key)
		}
	}
	s.allArrive(10 * time.Second)
	s.expect(len(bob.log) == 3, "Bob has %d messages", len(bob.log))
}

func TestNewMessageWaitsForTheOnlyHolderOfItsAuthorsLast(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		lost   func(string) bool // or nil for a restore
		absent time.Duration
	}{
		"log":             {logFile, 5 * time.Minute},
		"folder":          {storeFile, 5 * time.Minute},
		"backup":          {nil, time.Hour},
		"folder and note": {func(name string) bool { return storeFile(name) || noteFile(name) }, time.Hour},
		"log and note":    {func(name string) bool { return logFile(name) || noteFile(name) }, time.Hour},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := newStory(t, setting{})
			alice, bob, carol := s.trio()
			s.wait(10 * time.Second)
			backup := alice.archive()
			carol.kill()
			first := alice.say("first")
			s.allArrive(time.Minute)
			alice.kill()
			bob.kill()
			carol.restart()
			if c.lost == nil {
				alice.restore(backup)
			} else {
				alice.lose(c.lost)
				alice.restore(copyOfPhone{alice.disk, newMemory()})
			}
			s.throughout(c.absent, "Send is refused", alice.isBusy)
			bob.restart()
			second := alice.sayWhenFree(time.Minute, "second")
			carol.hears(time.Minute, first, second)
			s.expect(slices.Equal(carol.log, []wire.ID{first, second}), "Carol has them in order")
		})
	}
}

func TestCopyThatIsPutBackDrawsANewMarkAndIsHeardFromNow(t *testing.T) {
	t.Parallel()
	for seed := range int64(6) {
		s := newStory(t, setting{seed: seed})
		alice, bob := s.pair()
		alice.say("before the copy")
		s.allArrive(10 * time.Second)
		copied, mark := alice.backUp(), alice.mark()
		for i := range 20 {
			alice.say(fmt.Sprint("old ", i))
		}
		s.allArrive(time.Minute)
		late := s.joinFromNow()
		s.cut(alice)
		alice.restore(copied)
		var fresh []wire.ID
		for i := range 3 {
			fresh = append(fresh, alice.say(fmt.Sprint("new ", i)))
		}
		s.heal()
		s.within(time.Minute, "she has a new mark", func() bool { return alice.mark() != mark })
		fresh = append(fresh, alice.sayWhenFree(recoveryWait, "later"))
		bob.hears(time.Minute, fresh...)
		late.hears(time.Minute, fresh...)
	}
}

// An author in a busy channel loses files, at a drawn moment and perhaps while it is cut off.
func TestLossUnderLoadIsMendedOrReportedAndTheAuthorIsHeardAgain(t *testing.T) {
	t.Parallel()
	for seed := range *seeds / 20 {
		s := newStory(t, setting{seed: seed})
		people := s.gather(5)
		alice, others := people[0], people[1:]
		alice.stall(true)
		s.chatter([]float64{2, 60}[seed%2], others...)
		var sent []wire.ID
		for i, cutAt := 0, s.rng.IntN(16); i < 10; i++ {
			if i == cutAt {
				s.cut(alice)
			}
			sent = append(sent, alice.say(fmt.Sprint("mine ", i)))
			s.wait(time.Duration(s.rng.IntN(800)) * time.Millisecond)
		}
		saved := slices.DeleteFunc(slices.Clone(sent), func(id wire.ID) bool { return alice.state(id) == engine.StateConfirmed })
		alice.kill()
		alice.lose([]func(string) bool{outboxFile, logFile, storeFile}[seed%3])
		alice.past = nil // her app cannot expect the order of what is lost
		s.heal()
		alice.restart()
		s.expect(seed%3 == 1 || alice.isBusy(), "seed %d: with no outbox, Send is refused from the start", seed)
		if seed/6%2 == 1 {
			s.wait(time.Duration(100+s.rng.IntN(1000)) * time.Millisecond)
			alice.losePower()
			alice.restart()
		}
		s.wait(5 * time.Second)
		s.hush()
		alice.recoverOrGiveUp()
		last := alice.say("afterwards")
		for _, p := range others {
			p.hears(time.Minute, last)
			for _, id := range sent {
				reported := slices.Contains(saved, id) && alice.status().Counters.OutboxLost > 0
				before := p.has(id) && slices.Index(p.log, id) < slices.Index(p.log, last)
				s.expect(before || reported && !p.has(id), "seed %d: phone %d has %v first, or it is reported lost", seed, p.index, id)
			}
		}
	}
}

func TestAuthorWhoseLogHasAllItsMessagesSendsAgainWithNobodyInReach(t *testing.T) {
	t.Parallel()
	s := newStory(t, setting{})
	alice, bob := s.pair()
	s.cut(alice)
	first := alice.say("first")
	alice.hears(time.Minute, first)
	alice.kill()
	alice.lose(outboxFile)
	alice.restart()
	second := alice.sayWhenFree(recoveryWait, "second")
	s.expect(alice.state(first) == engine.StateSaved && alice.status().Counters.OutboxLost == 0, "the first is neither confirmed nor lost")
	s.heal()
	bob.hears(time.Minute, first, second)
}

func TestBackupWaitsForARestartingHolderHoweverManyStaleMembersItMeets(t *testing.T) {
	t.Parallel()
	s := newStory(t, setting{})
	people := s.gather(5)
	alice, holder, stale := people[0], people[1], people[2:]
	s.wait(time.Minute)
	backup := alice.archive()
	for _, p := range stale {
		p.kill()
	}
	first := alice.sendWhenFree(recoveryWait, "key", "pay 5")
	s.allArrive(time.Minute)
	holder.kill()
	alice.restore(backup)
	for _, p := range stale {
		p.restart()
	}
	s.throughout(10*time.Minute, "she refuses new messages", alice.isBusy)
	holder.restart()
	s.expect(alice.sendWhenFree(2*time.Minute, "key", "pay 5") == first, "the retry gives the first message")
}

func TestRestoredAuthorWaitsForEachKnownMemberOnceOrUntilItsAppGivesUp(t *testing.T) {
	t.Parallel()
	for _, givesUp := range []bool{false, true} {
		s := newStory(t, setting{})
		alice, bob, carol := s.trio()
		alice.say("before the backup")
		s.wait(time.Minute)
		backup := alice.archive()
		carol.kill()
		alice.restore(backup)
		s.throughout(5*time.Minute, "she waits for Carol", alice.isBusy)
		bob.kill()
		alice.kill()
		alice.restart()
		if givesUp {
			alice.do(func() { s.expect(alice.channel.GiveUp(alice.clock) == nil, "she can give up") })
		} else {
			carol.restart()
		}
		alice.sayWhenFree(2*time.Minute, "Bob need not answer twice")
	}
}

func TestBackupCountsOnlyTheTimeThatItIsLinkedAndAddsItUpAcrossRestarts(t *testing.T) {
	t.Parallel()
	s := newStory(t, setting{})
	alice, _ := s.pair()
	alice.say("before the backup")
	s.wait(time.Minute)
	backup := alice.archive()
	s.cut(alice)
	alice.restore(backup)
	s.throughout(5*time.Minute, "she waits while she is alone", alice.isBusy)
	s.heal()
	s.within(time.Minute, "she has a neighbour", func() bool { return len(alice.status().Neighbours) > 0 })
	alice.pause(true)
	s.wait(5 * time.Minute)
	alice.pause(false)
	runs := 0
	for ; alice.status().Recovering != ""; runs++ {
		s.expect(runs < 8, "runs of 15 s add up")
		alice.kill()
		alice.restart()
		s.wait(15 * time.Second)
	}
	s.expect(runs >= 3, "she has waited for %d runs", runs)
}

func TestRecoveryDoesNotWaitForAMemberThatHasLeftSinceTheCopy(t *testing.T) {
	t.Parallel()
	for seed := range int64(8) {
		s := newStory(t, setting{seed: seed})
		alice, bob, carol := s.trio()
		alice.say("before the copy")
		s.wait(time.Minute)
		copied := alice.backUp()
		if seed%2 == 0 {
			copied = alice.archive()
		}
		first := alice.sendWhenFree(0, "key", "pay 5")
		s.allArrive(time.Minute)
		if seed >= 4 {
			alice.kill()
		}
		carol.quit()
		bob.kill()
		bob.restart()
		alice.restore(copied)
		alice.hears(time.Minute, first)
		alice.sayWhenFree(surveyTime+recoveryWait, "afterwards")
	}
}

func TestBackupWaitsForHoldersThatJoinedAfterIt(t *testing.T) {
	t.Parallel()
	for seed := range int64(6) {
		s := newStory(t, setting{seed: seed, noIntroducer: true})
		alice, sleeper := s.pair()
		s.wait(time.Minute)
		backup := alice.archive()
		sleeper.kill()
		holder := s.newcomer()
		holder.invite.Members = []netip.AddrPort{alice.socketAddr()}
		holder.restart()
		first := alice.sendWhenFree(0, "key", "pay 5")
		s.allArrive(time.Minute)
		alice.kill()
		s.wait(100 * time.Second)
		sleeper.restart()
		alice.restore(backup)
		s.expect(alice.sendWhenFree(surveyTime+recoveryWait, "key", "pay 5") == first, "seed %d: the retry gives the first message", seed)
	}
}

// A wipe, or a restart after a recovery, gives a phone a new ID. Nobody will ever answer under the old one.
func TestRecoveryDoesNotWaitForAMemberWhosePhoneHasANewID(t *testing.T) {
	t.Parallel()
	for seed := range int64(18) {
		s := newStory(t, setting{seed: seed, noIntroducer: seed%2 == 1})
		alice, bob, carol := s.trio()
		alice.say("before the backup")
		s.allArrive(time.Minute)
		s.wait(time.Minute)
		backup := alice.archive()
		switch seed / 2 % 3 {
		case 0:
			bob.restore(emptyPhone())
		case 1:
			bob.restore(bob.archive())
			bob.sayWhenFree(time.Minute, "Bob is back")
			bob.kill()
			bob.restart()
		case 2:
			alice.restore(backup)
			alice.sayWhenFree(time.Minute, "Alice is back")
			alice.kill()
			alice.restart()
		}
		s.allArrive(time.Minute)
		s.wait(time.Minute)
		limit := surveyTime + recoveryWait
		switch seed / 6 {
		case 0:
			alice.restore(backup)
		case 1:
			alice.kill()
			alice.lose(func(name string) bool { return storeFile(name) || noteFile(name) })
			alice.restore(copyOfPhone{alice.disk, newMemory()})
			limit = 30 * time.Second
		case 2:
			alice.restore(alice.archive())
		}
		carol.hears(time.Minute, alice.sayWhenFree(limit, "afterwards"))
	}
}

func TestFirstSendWithNoNeighbourReturnsOnlyOnceTheSettingsRecordIt(t *testing.T) {
	t.Parallel()
	s := newStory(t, setting{})
	alice := s.join()
	s.wait(time.Second)
	alice.sabotage = func(_ memdisk.Op, name string) error {
		s.expect(len(alice.past) == 0 || !strings.Contains(name, ".settings"), "the settings are not written after Send has returned")
		return nil
	}
	alice.say("first")
	s.wait(time.Second)
	alice.losePower()
	alice.lose(func(name string) bool { return storeFile(name) || noteFile(name) })
	alice.restore(copyOfPhone{alice.disk, newMemory()})
	s.expect(alice.status().Counters.OutboxLost == 1, "the folder knows that it has lost a message")
}

// Nobody recalls what the saved message follows, but it is history that the others have had.
func TestSettingsNeverDiscardASavedMessage(t *testing.T) {
	t.Parallel()
	s := newStory(t, setting{})
	s.invite.RetainBytes = storageCap
	alice, bob, carol := s.trio()
	bob.say("question")
	s.allArrive(10 * time.Second)
	s.cut(alice)
	answer := alice.say("answer")
	alice.kill()
	alice.lose(logFile)
	forgetIDs(s, bob)
	s.heal()
	alice.restore(copyOfPhone{alice.disk, newMemory()})
	carol.hears(3*searchTime, answer)
	s.expect(alice.status().Counters.OutboxLost == 0, "nothing is counted as lost")
}

func TestRecoveryDoesNotWaitForAMemberThatIsBehindButGetsWhatItHasParked(t *testing.T) {
	t.Parallel()
	for _, onlyHolder := range []bool{false, true} {
		s := newStory(t, setting{})
		alice, bob, stuck := s.trio()
		s.wait(time.Minute)
		backup := alice.archive()
		stuck.disk.SetFull(true)
		for range 100 {
			alice.hears(time.Minute, bob.say("news"))
		}
		if onlyHolder {
			s.cut(bob)
			s.wait(inFlight)
		}
		first := alice.say("first")
		s.wait(10 * time.Second)
		s.expect(stuck.status().CatchingUp && bob.has(first) != onlyHolder, "one member is behind")
		alice.kill()
		stuck.pause(true) // so that Alice has caught up with Bob before she hears of her message
		s.heal()
		alice.restore(backup)
		s.wait(2 * time.Second)
		stuck.pause(false)
		second := alice.sayWhenFree(surveyTime+recoveryWait, "second")
		bob.hears(time.Minute, first, second)
		s.expect(slices.Index(bob.log, first) < slices.Index(bob.log, second), "Bob has them in order")
	}
}

func TestCopyThatWasMadeDuringARecoveryRecoversAfresh(t *testing.T) {
	t.Parallel()
	for _, byBackup := range []bool{true, false} {
		s := newStory(t, setting{})
		alice, bob, carol := s.trio()
		s.wait(time.Minute)
		carol.kill()
		alice.restore(alice.archive())
		s.throughout(time.Minute, "she has compared with Bob, and waits for Carol", alice.isBusy)
		copied, mark := alice.backUp(), alice.mark()
		if byBackup {
			copied = alice.archive()
		}
		carol.restart()
		carol.hears(time.Minute, alice.sayWhenFree(2*time.Minute, "first"))
		carol.kill()
		second := alice.sendWhenFree(0, "key", "second")
		bob.hears(time.Minute, second)
		bob.kill()
		alice.restore(copied)
		carol.restart()
		s.throughout(5*time.Minute, "she waits for Bob again", alice.isBusy)
		bob.restart()
		s.expect(alice.sendWhenFree(2*time.Minute, "key", "second") == second && alice.mark() != mark, "she has her message back, and a new mark")
	}
}
