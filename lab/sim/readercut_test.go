package sim

import (
	"strings"
	"testing"
	"time"
)

// Sealing a segment gives even a member that has never sent an outbox.
func TestReaderWithALongLogWaitsOnlyForWhatDamageTook(t *testing.T) {
	t.Parallel()
	s := newStory(t, setting{noLoss: true})
	alice, bob, carol := s.trio()
	for range 150 {
		bob.say(strings.Repeat("x", 60_000))
	}
	s.allArrive(5 * time.Minute)
	s.wait(5 * time.Second)
	carol.kill()
	before := alice.status().DiskBytes
	question := bob.say("the question")
	alice.hears(10*time.Second, question)
	record := alice.status().DiskBytes - before
	alice.kill()
	alice.emptyJournal()
	logs := logFiles(alice.disk, storySecret.Channel())
	file, err := alice.disk.Open(logs[len(logs)-1])
	s.expect(err == nil && len(logs) > 1 && file.Truncate(file.Size()-record) == nil, "the end of %v is cut off: %v", logs, err)
	alice.stall(true)
	alice.restart()
	s.expect(alice.isBusy(), "she knows of a loss")
	answer := alice.sayWhenFree(time.Minute, "the answer")
	s.expect(answer.Height > question.Height, "%v follows %v", answer, question)
}
