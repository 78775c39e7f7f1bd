package commits_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/folder"
	"kestrel.example/skein/internal/proto/shared/commits"
	"kestrel.example/skein/internal/store/disk"
	"kestrel.example/skein/internal/store/disk/memdisk"
)

// server is a pipeline with one channel that takes messages, and many whose settings have changed. A commit takes 1 ms,
// and 5 ms more for each sync of settings.
type server struct {
	*commits.Pipeline
	now    mono.Time
	syncs  int
	chat   *channel
	others []*channel
}

func newServer(t *testing.T, others int) *server {
	s, shared := &server{now: 1}, memdisk.New()
	s.Pipeline = commits.New(shared, disk.NoJournal{}, nil)
	s.Serve()
	shared.SetHook(func(op memdisk.Op, name string) error {
		if op == memdisk.OpSync && strings.Contains(name, ".settings") {
			s.syncs++
		}
		return nil
	})
	for range others + 1 {
		c := newChannel(t)
		c.writer = s.NewWriter(0, c, c.Channel, c.Store, &c.Settings)
		s.others = append(s.others, c)
	}
	s.chat, s.others = s.others[0], s.others[1:]
	for _, c := range s.others {
		c.writer.Amend(func(settings *folder.Settings) { settings.RetainAge = time.Hour })
		c.writer.Queue(s.now, 0)
	}
	return s
}

// commit runs the next one, and returns whether it has stored any settings.
func (s *server) commit(t *testing.T) (storedSettings bool) {
	t.Helper()
	if !s.Ready(s.now) {
		s.now = s.Deadline()
	}
	if !s.Ready(s.now) {
		t.Fatal("the pipeline is not ready at its deadline")
	}
	commit, before := s.Begin(s.now, nil), s.syncs
	_ = commit.Run()
	s.now = s.now.Add(time.Millisecond + time.Duration(s.syncs-before)*5*time.Millisecond)
	s.Ended(s.now)
	s.Finish(commit)
	return s.syncs > before
}

func TestAServersHousekeepingStaysOutOfAMessagesCommitAndStillEnds(t *testing.T) {
	s := newServer(t, 100)
	var waits []time.Duration
	var housekeeping, longestOfIt time.Duration
	for began := s.now; s.HasWork(); {
		b, sentAt := s.chat.Write(), s.now
		s.chat.Check(s.chat.Store.Append(b))
		s.chat.writer.Queue(s.now, 0)
		for !s.chat.Store.Durable(b.ID) {
			before := s.now
			if stored := s.commit(t); stored && s.chat.Store.Durable(b.ID) {
				t.Fatal("a message's commit has stored other channels' settings")
			} else if stored {
				housekeeping, longestOfIt = housekeeping+s.now.Sub(before), max(longestOfIt, s.now.Sub(before))
			}
		}
		if waits = append(waits, s.now.Sub(sentAt)); housekeeping > s.now.Sub(began)/4+longestOfIt {
			t.Fatalf("housekeeping has taken %v of %v", housekeeping, s.now.Sub(began))
		}
	}
	if longest := slices.Max(waits); longest > housekeeping/10 {
		t.Errorf("a message has waited for %v, of %v of housekeeping", longest, housekeeping)
	}
	if want := 4 * housekeeping; s.now.Sub(0) > want {
		t.Errorf("it has ended after %v, not %v", s.now.Sub(0), want)
	}
}

func TestAChannelInLineForHousekeepingTakesAMessageAtOnce(t *testing.T) {
	s := newServer(t, 100)
	s.commit(t)
	last := s.others[len(s.others)-1]
	b := last.Write()
	last.Check(last.Store.Append(b))
	last.writer.Queue(s.now, 0)
	if !s.commit(t) || !last.Store.Durable(b.ID) {
		t.Error("its next commit lacks the settings or the message")
	}
}

func TestAServerSpacesItsCommits(t *testing.T) {
	s := newServer(t, 0)
	for range 100 {
		s.chat.Check(s.chat.Store.Append(s.chat.Write()))
		s.chat.writer.Queue(s.now, 0)
		s.commit(t)
	}
	if took := s.now.Sub(0); took < 198*time.Millisecond || took > 200*time.Millisecond || s.Ready(s.now) || s.Deadline() != mono.Never {
		t.Errorf("100 commits of 1 ms took %v, and the idle pipeline is next due at %v", took, s.Deadline())
	}
}
