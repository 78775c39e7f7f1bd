package sim

import (
	"fmt"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/proto/engine"
	"kestrel.example/skein/internal/store/disk/journal"
	"kestrel.example/skein/internal/store/disk/memdisk"
)

func journalFile(name string) bool { return strings.Contains(name, "journal") }

// emptyJournal replays that of a phone which is down, so that the next start cannot mend damage from it.
func (p *person) emptyJournal() {
	if p.node != nil {
		return
	}
	p.disk.SetHook(nil)
	j, err := journal.Open(p.disk)
	p.story.expect(err == nil && !j.Lost() && j.Empty() == nil, "the journal can be replayed: %v", err)
}

// onlyInTheJournal has Alice read a question and save an answer that nobody gets. She loses power, and only her journal has either.
func onlyInTheJournal(t *testing.T) (s *story, alice, bob *person, question, answer wire.ID) {
	s = newStory(t, setting{})
	alice, bob = s.pair()
	for i := range 5 {
		alice.hears(10*time.Second, bob.say(fmt.Sprint("hello ", i)), alice.say(fmt.Sprint("hi ", i)))
	}
	s.wait(15 * time.Second)
	question = bob.say("the question")
	alice.hears(10*time.Second, question)
	bob.kill()
	answer = alice.say("the answer")
	alice.kill()
	alice.disk.PowerLoss(nil)
	for _, name := range slices.DeleteFunc(alice.disk.Files(), journalFile) {
		s.expect(!strings.Contains(string(fileContent(alice.disk, name)), "the "), "%s has neither", name)
	}
	return s, alice, bob, question, answer
}

func TestJournalGivesBackWhatAPowerLossTook(t *testing.T) {
	t.Parallel()
	for name, trouble := range map[string]func(*person){
		"sound": func(*person) {},
		"full":  func(p *person) { p.disk.SetFull(true) },
		"read-only": func(p *person) {
			p.sabotage = func(op memdisk.Op, _ string) (err error) {
				if isWrite(op) {
					err = syscall.EROFS
				}
				return err
			}
		},
	} {
		s, alice, bob, question, answer := onlyInTheJournal(t)
		trouble(alice)
		alice.restart()
		s.wait(5 * time.Second)
		s.expect(alice.channel.Holds(question) && alice.state(answer) == engine.StateSaved, "a %s disk shows both", name)
		s.expect(alice.status().Recovering == "", "a %s disk shows no loss", name)
		alice.sabotage = nil
		alice.disk.SetFull(false)
		bob.restart()
		bob.hearsInOrder(time.Minute, answer, alice.sayWhenFree(10*time.Second, "and more"))
		alice.losePower()
		alice.restart()
		s.allArrive(time.Minute)
	}
}

func TestLostJournalStartsARecovery(t *testing.T) {
	t.Parallel()
	t.Run("the zone in use", func(t *testing.T) { loseJournal(t, "journal.1") })
	t.Run("all at the top of the folder", func(t *testing.T) { loseJournal(t, "journal") })
}

func loseJournal(t *testing.T, prefix string) {
	t.Parallel()
	for _, full := range []bool{false, true} {
		s, alice, bob, question, _ := onlyInTheJournal(t)
		for _, name := range alice.disk.Files() {
			if strings.HasPrefix(name, prefix) {
				s.expect(alice.disk.Remove(name) == nil && alice.disk.SyncDir(".") == nil, "%s is deleted", name)
			}
		}
		alice.stall(true)
		alice.disk.SetFull(full)
		alice.restart()
		s.expect(alice.status().Recovering != "", "she knows of the loss")
		alice.losePower()
		alice.disk.SetFull(false)
		alice.restart()
		s.throughout(5*time.Minute, "she may not write alone", alice.isBusy)
		bob.restart()
		s.expect(alice.sayWhenFree(2*time.Minute, "again").Height > question.Height, "her next message follows the question")
	}
}

// The stream has 13 bundles a second, and each author sends 10 messages. With syncs of their own for confirmations, there are 27 in all.
func TestFrequentAuthorsConfirmationsShareTheStreamsSyncs(t *testing.T) {
	t.Parallel()
	s := newStory(t, setting{phones: 20})
	for range 20 {
		s.join()
	}
	s.wait(10 * time.Second)
	s.chatter(200, s.people...)
	s.wait(10 * time.Second)
	syncs := 0
	s.people[10].sabotage = func(op memdisk.Op, name string) error {
		if op == memdisk.OpSync && journalFile(name) {
			syncs++
		}
		return nil
	}
	s.wait(20 * time.Second)
	s.expect(syncs > 0 && syncs <= 20*24, "the journal took %d syncs a second", syncs/20)
	s.hush()
	s.allArrive(time.Minute)
}
