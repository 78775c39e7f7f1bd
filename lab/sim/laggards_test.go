package sim

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"kestrel.example/skein/internal/folder"
	"kestrel.example/skein/internal/format/wire"
)

// A laggard is a member that has fallen asleep in the middle of the history. Its head is an old message.

// sayMany writes so many messages of a size, with a pause after each. A pause of minutes makes each a burst of its own.
func (p *person) sayMany(count, size int, pause time.Duration) (ids []wire.ID) {
	for range count {
		ids = append(ids, p.say(strings.Repeat("x", size)))
		p.story.wait(pause)
	}
	return ids
}

// Dan has no room for the lines when Eve's head comes. A gap must stand for what that follows.
func TestARaisedLimitRefillsUnderALaggardsHead(t *testing.T) {
	t.Parallel()
	s := newStory(t, setting{})
	ann, eve, dan := s.trio()
	dan.retain(1<<20, 0)
	dan.hears(time.Minute, ann.say("welcome"))
	s.wait(time.Minute)
	dan.sleep()
	lines := ann.sayMany(30, 10, time.Second)
	eve.hears(time.Minute, lines...)
	eve.sleep()
	lines = append(lines, ann.sayMany(10, 10, time.Second)...)
	s.wait(time.Minute)
	bob := s.joinFromNow()
	photos := ann.sayMany(12, 50_000, time.Second)
	bob.hears(time.Minute, photos...)
	s.wait(time.Minute)
	ann.sleep()
	dan.wake()
	dan.hears(3*searchTime, photos...)
	s.wait(time.Minute)
	eve.wake()
	dan.hears(5*time.Minute, lines[29])
	dan.retain(0, 0)
	ann.wake()
	dan.hears(5*time.Minute, lines...)
}

func TestALaggardsHeadPushesOutNoNews(t *testing.T) {
	t.Parallel()
	s := newStory(t, setting{})
	ann, eve, dan := s.trio()
	dan.retain(1<<20, 0)
	dan.hears(time.Minute, ann.say("welcome"))
	s.wait(time.Minute)
	dan.sleep()
	album := ann.sayMany(40, 50_000, time.Second)
	eve.hears(time.Minute, album...)
	eve.sleep()
	lines := ann.sayMany(270, 10, 5*time.Minute)
	bob := s.joinFromNow()
	news := ann.say("news")
	bob.hears(time.Minute, news)
	ann.sleep()
	dan.wake()
	dan.hears(3*searchTime, news)
	s.wait(time.Minute)
	eve.wake()
	s.wait(10 * time.Minute)
	_, err := dan.channel.Get(news)
	s.expect(err == nil, "Dan still has the newest line: %v", err)
	s.expect(dan.has(album[35:]...), "he has refilled what fits")
	dan.retain(0, 0)
	ann.wake()
	dan.hears(15*time.Minute, append(album, lines...)...)
}

// Dan's folder is made to look as an earlier release left it: it has line 30, and no gap for line 29.
func TestAHoleThatAnEarlierReleaseLeftIsRefilled(t *testing.T) {
	t.Parallel()
	s := newStory(t, setting{})
	ann, dan := s.pair()
	dan.retain(100<<20, 0)
	_, lines := pastAStream(s, []*person{ann}, 2, 20*time.Second, dan)
	settings := dan.channel.Settings()
	dan.kill()
	ann.restart()
	log, err := folder.OnDisk(dan.disk, storyCodec, storySecret.Channel())
	s.expect(err == nil, "the log opens: %v", err)
	settings.CitesChecked = false
	err = errors.Join(log.Append(ann.channel.Bundle(lines[29])), log.Flush(), log.Close(), folder.SaveSettings(dan.disk, settings))
	s.expect(err == nil, "the line is stored: %v", err)
	dan.restart()
	dan.hears(5*time.Minute, lines...)
	s.expect(dan.channel.Settings().CitesChecked, "the search is not repeated")
}

// This is the same folder, in which line 30 has since been trimmed.
func TestAHoleThatAnEarlierReleaseLeftUnderATrimmedHeadIsRefilled(t *testing.T) {
	t.Parallel()
	for _, rate := range []int{2, 100} { // lone messages, and packed ones
		s := newStory(t, setting{})
		people := s.gather(4)
		ann, dan := people[0], people[3]
		dan.retain(256<<10, 0)
		bob, lines := pastAStream(s, people[:3], rate, 20*time.Second, dan)
		dan.kill()
		whole, wholeErr := folder.OnDisk(ann.disk, storyCodec, storySecret.Channel())
		log, err := folder.OnDisk(dan.disk, storyCodec, storySecret.Channel())
		s.expect(err == nil && wholeErr == nil, "the logs open: %v, %v", err, wholeErr)
		head, _ := whole.Enclosing(lines[len(lines)/2])
		err = errors.Join(log.Append(whole.Get(head)), log.Flush(), log.Close(), whole.Close())
		s.expect(err == nil, "the line is stored: %v", err)
		dan.restart()
		dan.hears(time.Minute, bob.sayMany(12, 50_000, time.Second)...)
		s.wait(time.Minute)
		s.expect(!dan.channel.Holds(head), "the line is trimmed")
		dan.retain(0, 0)
		s.wait(time.Second)
		settings := dan.channel.Settings()
		dan.kill()
		settings.CitesChecked = false
		s.expect(folder.SaveSettings(dan.disk, settings) == nil, "the settings are stored")
		dan.restart()
		ann.restart()
		dan.hears(10*time.Minute, lines...)
		s.within(time.Minute, "nothing is left to read again", func() bool { return len(dan.channel.Settings().Unchecked) == 0 })
	}
}

// A cut names only its latest 256 bursts, so Dan's does not name Eve's head.
func TestALaggardBringsNoHistoryFromBeforeAJoin(t *testing.T) {
	t.Parallel()
	s := newStory(t, setting{})
	ann, eve := s.pair()
	album := ann.sayMany(40, 50_000, time.Second)
	eve.hears(time.Minute, album...)
	eve.sleep()
	ann.sayMany(600, 10, 5*time.Minute)
	dan := s.joinFromNow()
	dan.hears(time.Minute, ann.say("news"))
	ann.sleep()
	eve.wake()
	s.wait(10 * time.Minute)
	s.expect(!slices.ContainsFunc(album[:39], func(id wire.ID) bool { return dan.has(id) }), "Dan has none of the album but Eve's head")
	s.expect(dan.status().Synced, "he does not wait for it")
	s.expect(dan.status().Skipped == 0, "he has no gap")
}

// Bob has only skipped the question, so nothing shows that it is gone.
func TestANewcomerBesideALateJoinerWaitsForTheHistory(t *testing.T) {
	t.Parallel()
	for name, talk := range map[string]int{"that he names": 3, "that is older than he remembers": 600} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := newStory(t, setting{})
			ann := s.join()
			question := ann.say("question")
			ann.sayMany(talk, 10, time.Second)
			s.wait(time.Minute)
			bob := s.joinFromNow()
			answer, err := ann.begin("", "answer", question)
			s.expect(err == nil, "Ann answers: %v", err)
			bob.hears(time.Minute, answer)
			ann.sleep()
			cat := s.join()
			s.throughout(10*time.Minute, "Cat waits", func() bool { return !cat.has(answer) })
			s.expect(len(cat.status().Missing) > 0, "her app is told why")
			ann.wake()
			cat.hears(2*time.Minute, question, answer)
			s.expect(cat.status().Skipped == 0, "she has no gap")
		})
	}
}
