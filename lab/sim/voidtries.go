package sim

import (
	"slices"

	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/proto/acl/policy"
	"kestrel.example/skein/internal/store"
	"kestrel.example/skein/lab/judge"
)

// readTry is an entry that an app has read in an owned channel.
type readTry struct {
	id    wire.ID
	index uint64
	policy.Header
}

// markVoidTries notes an entry, and returns judge.AfterVoid if that is true of it.
func (m *member) markVoidTries(s *seat, e store.Entry) judge.Marks {
	if m.run.chaos.Moderates == 0 || !e.Message.Tagged() {
		return 0
	}
	if s.readTries == nil {
		s.readTries = map[wire.PostID][]readTry{}
	}
	this := readTry{e.Message.ID, e.Position.Index, policy.HeaderOf(e.Message)}
	earlier := slices.DeleteFunc(s.readTries[this.Post], func(t readTry) bool { // a set-back has undone it
		return t.id == this.id || t.index >= this.index || t.index > s.channel.First().Index && !s.channel.Holds(t.id)
	})
	s.readTries[this.Post] = append(earlier, this)
	stands := func(t readTry) bool { return !s.channel.Judge(t.Header).Void }
	if len(earlier) > 0 && stands(this) && !slices.ContainsFunc(earlier, stands) {
		return judge.AfterVoid
	}
	return 0
}
