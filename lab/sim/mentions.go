package sim

import (
	"crypto/ed25519"
	"errors"
	"hash/crc32"
	"math/rand/v2"
	"strconv"
	"time"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/format/wire"
	pushes "kestrel.example/skein/internal/proto/feed/push"
	"kestrel.example/skein/lab/plan"
)

// This file has apps that mention each other, and ask for pushes of their mentions. The judge checks the pushes.

// mentionPatience is how long a run goes on after the fleet has come to rest. A keeper that has just started may wait 20 s for a
// sibling's table, and the last seat 9 s for the others' pushes.
const mentionPatience = 30 * time.Second

// Mentioning describes those apps.
type Mentioning struct {
	// MentionShare is the share of messages that mention up to three members, and Listeners that of apps which subscribe to mentions.
	MentionShare, Listeners float64
}

func (d dice) mentions(chaos *Chaos) {
	chaos.Mentioning = Mentioning{MentionShare: d.scale(0.05, 0.8), Listeners: d.scale(0.4, 1)}
}

// mentionDice returns the same numbers for the same arguments.
func (r *run) mentionDice(channel int, subject uint64) *rand.Rand {
	return rand.New(rand.NewPCG(uint64(r.scenario.Seed)<<8|'@', uint64(channel)<<40|subject))
}

// sharesKey reports whether a phone is one of the two devices of a key.
func (r *run) sharesKey(phone int) bool { return r.chaos.Twins && phone <= 1 }

func (m *member) listens(s *seat) bool {
	r := m.run
	return r.chaos.Listeners > 0 && r.plan.Kept(s.index) && !r.plan.Subscribes(s.index, m.index) && !r.sharesKey(m.index) &&
		r.mentionDice(s.index, 1<<32|uint64(m.index)).Float64() < r.chaos.Listeners
}

// listen subscribes to mentions, as an app does at each start.
func (m *member) listen(s *seat) {
	if !m.listens(s) {
		return
	}
	m.at(m.clock, func(mono.Time) {
		if m.node == nil || m.frozen || s.left {
			return
		}
		s.channel.Subscribe(m.mono(), pushes.Target{Endpoint: strconv.Itoa(m.index)}.OnlyMentions(), func(err error) {
			if err == nil && !m.crashed && !s.left {
				m.reach("an app subscribed to its mentions")
				// A ban or a redaction excuses a push, so in those channels the judge checks only that no other message is pushed.
				m.recorder.Listens(m.clock, s.index, s.moderated == nil)
			}
		})
		m.settle()
	})
}

// stopListening precedes an app's leaving.
func (m *member) stopListening(s *seat) {
	if m.listens(s) {
		m.recorder.Listens(m.clock, s.index, false)
	}
}

// mentioned returns the phones that a send mentions. All tries under one key mention the same.
func (m *member) mentioned(s *seat, seq plan.Seq, key string) (phones []int) {
	r, subject := m.run, uint64(seq)
	if r.chaos.MentionShare == 0 {
		return nil
	}
	if key != "" {
		subject = uint64(crc32.ChecksumIEEE([]byte(key)))
	}
	dice := r.mentionDice(s.index, subject)
	if dice.Float64() >= r.chaos.MentionShare {
		return nil
	}
	for range 1 + dice.IntN(3) {
		if phone := int(s.members[dice.IntN(len(s.members))]); phone != m.index && !r.sharesKey(phone) {
			phones = append(phones, phone)
		}
	}
	return phones
}

// noteMentions tells the judge whom a new message mentions.
func (m *member) noteMentions(s *seat, seq plan.Seq, key string) {
	for _, phone := range m.mentioned(s, seq, key) {
		m.recorder.Mentions(m.clock, s.index, seq, phone)
	}
}

// submit is Send with those mentions.
func (m *member) submit(s *seat, seq plan.Seq, key string, payload []byte, answers ...wire.ID) (id wire.ID, saved bool, err error) {
	var keys []wire.Key
	for _, phone := range m.mentioned(s, seq, key) {
		seed := m.run.plan.KeySeed(phone)
		keys = append(keys, wire.KeyOf(ed25519.NewKeyFromSeed(seed[:])))
	}
	sent, err := s.channel.Submit(m.mono(), key, payload, keys, answers...)
	return sent.ID, sent.Saved, err
}

// awaitMentions keeps a run going for a time once the fleet is at rest. It does not look at the pushes, which is the judge's job.
func (f *keeperFleet) awaitMentions() error {
	r := f.run
	if r.chaos.Listeners == 0 {
		return nil
	}
	if f.restedAt == 0 {
		f.restedAt = r.now
	}
	if r.now.Sub(f.restedAt) < mentionPatience {
		return errors.New("mentions may yet be pushed")
	}
	return nil
}

// excuseMentions follows a run. If two keepers have lost their disks at once, subscriptions may be lost with them.
func (f *keeperFleet) excuseMentions() {
	for _, m := range f.run.members {
		for i := 0; (f.twoLost || f.forfeit) && i < len(m.seats); i++ {
			m.stopListening(&m.seats[i])
		}
	}
}
