package sim

import (
	"errors"
	"fmt"
	"io"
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
	for _, name := range p.disk.Files() {
		if which(name) {
			p.story.expect(errors.Join(p.disk.Remove(name), p.disk.SyncDir(path.Dir(name))) == nil, "%s is deleted", name)
		}
	}
}

func outboxFile(name string) bool { return path.Base(name) == "outbox" || path.Base(name) == "spare" }
func logFile(name string) bool    { return path.Ext(name) == logExt }
func storeFile(name string) bool  { return strings.HasPrefix(name, "log/") }

func TestBackupRefusesARetryUntilItHasTheMessageBack(t *testing.T) {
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
	for name, c := range map[string]struct {
		lost   func(string) bool // or nil for a restore
		absent time.Duration
	}{
		"log":    {logFile, 5 * time.Minute},
		"folder": {storeFile, 5 * time.Minute},
		"backup": {nil, 20 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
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
	s.throughout(15*time.Second, "she refuses new messages", alice.isBusy)
	holder.restart()
	s.expect(alice.sendWhenFree(2*time.Minute, "key", "pay 5") == first, "the retry gives the first message")
}
