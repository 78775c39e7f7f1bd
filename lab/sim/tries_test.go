package sim

import (
	"errors"
	"slices"
	"strings"
	"time"

	"kestrel.example/skein/internal/folder"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/proto/engine"
)

// This file has what stories ask about sends under a key, and the ways in which they copy a folder.

// copies counts how often the app has been shown a text.
func (p *person) copies(text string) (count int) {
	for _, id := range p.log {
		if string(p.story.said[id].text) == text && !slices.Contains(p.repeats, id) {
			count++
		}
	}
	return count
}

// postOf waits until the app has read a message, and returns its post.
func (p *person) postOf(id wire.ID) wire.PostID {
	p.story.Helper()
	p.hears(3*time.Minute, id)
	e, err := p.channel.Get(id)
	p.story.expect(err == nil, "phone %d can look %v up: %v", p.index, id, err)
	return e.Message.Post()
}

// postedOnce expects the readers to get both tries of a send, as one post, and its text once.
func (s *story) postedOnce(text string, first, again wire.ID, readers ...*person) {
	s.Helper()
	for _, p := range readers {
		s.expect(p.postOf(first) == p.postOf(again), "both IDs lead phone %d to one post", p.index)
		s.expect(p.copies(text) == 1, "phone %d has the text once, not %d times", p.index, p.copies(text))
	}
}

// recalls expects a retry to give the ID of its first try.
func (p *person) recalls(limit time.Duration, key, text string, first wire.ID) {
	p.story.Helper()
	id := p.sendWhenFree(limit, key, text)
	p.story.expect(id == first, "the retry of %q gives %v, and not %v", key, first, id)
}

// postsItsOwn sends under the key and with the text of another device's message. It expects a second post, which the
// sender and the readers are shown beside the first.
func (p *person) postsItsOwn(limit time.Duration, key, text string, theirs wire.ID, readers ...*person) {
	p.story.Helper()
	own := p.sendWhenFree(limit, key, text)
	for _, r := range append(readers, p) {
		p.story.expect(r.postOf(own) != r.postOf(theirs), "the same key and text make a post of its own")
		p.story.expect(!slices.Contains(r.repeats, own) && !slices.Contains(r.repeats, theirs), "phone %d is shown both", r.index)
	}
}

// doubts expects a send to be refused, with the ID of the message that it may be a retry of.
func (p *person) doubts(key, text string, id wire.ID) {
	p.story.Helper()
	var again wire.ID
	var err error
	p.story.within(time.Second, "that message is no longer on its way to the disk", func() bool {
		again, err = p.send(key, text)
		return !errors.Is(err, engine.ErrBusy) || !strings.Contains(err.Error(), id.String())
	})
	p.story.expect(errors.Is(err, engine.ErrKeyReused) && strings.Contains(err.Error(), id.String()), "the key of %v gives %v, %v", id, again, err)
}

// recovers waits until no recovery is under way.
func (p *person) recovers(limit time.Duration) *person {
	p.story.Helper()
	p.story.within(limit, "the recovery has ended", func() bool { return p.status().Recovering == "" })
	return p
}

// beforeJoin starts a person in another channel, and returns a backup and a plain copy of that folder.
func (p *person) beforeJoin() (backup, plain copyOfPhone) {
	p.invite.Secret = wire.Secret{2}
	p.restart()
	p.story.wait(time.Second)
	backup, plain = p.archive(), p.backUp()
	p.invite.Secret = storySecret
	return backup, plain
}

// newDevice returns a copy on which the app has called NewDevice.
func (s *story) newDevice(c copyOfPhone) copyOfPhone {
	s.Helper()
	c.disk = c.disk.Clone()
	err := folder.NewDevice(c.disk, s.rng)
	s.expect(err == nil, "the copy becomes a device: %v", err)
	return c
}

// beside starts a copy of somebody's folder on another phone, with the same author key.
func (p *person) beside(c copyOfPhone) *person {
	p.story.Helper()
	next := p.story.newcomer()
	next.keySeed = p.keySeed
	next.restore(c)
	return next
}

// secondDevice is beside for a copy that the app has declared a device of its own.
func (p *person) secondDevice(c copyOfPhone) *person {
	p.story.Helper()
	return p.beside(p.story.newDevice(c))
}
