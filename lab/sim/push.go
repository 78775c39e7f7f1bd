package sim

import (
	"slices"
	"strconv"
	"strings"

	"kestrel.example/skein/internal/base/mono"
	pushes "kestrel.example/skein/internal/proto/feed/push"
	"kestrel.example/skein/lab/plan"
)

// pushService is a keeper's gateway. An endpoint is a phone's number.
type pushService keeperHost

func (*pushService) Accepts(pushes.Target) bool { return true }

func (k *pushService) Post(p pushes.Push) pushes.Result {
	run, room := k.fleet.run, k.fleet.rooms[p.Channel]
	number, _, _ := strings.Cut(p.Endpoint, "#")
	phone, _ := strconv.Atoi(number)
	seq, at := plan.Corrupt, k.clock
	var wrong error
	entry, err := k.node.Channel(p.Channel).Get(p.ID)
	if err == nil {
		seq = room.lineage.number(p.ID, plan.Identify(run.scenario.Seed, room.index, textOf(room.box, entry.Message)))
		wrong = (*keeperHost)(k).checkPush(room, phone, entry.Message)
	} else if room.lineage == nil {
		return pushes.Result{Outcome: pushes.Sent}
	}
	k.world.later(k.host, func() error {
		if err != nil { // it has been trimmed since, and is pushed as its ID alone
			room.lineage.refresh()
			seq = room.lineage.seqOf(p.ID)
		}
		z := run.members[phone].sleeper
		if z == nil { // it never sleeps, and has subscribed to its mentions
			k.recorder.Pushed(at, room.index, phone, seq, 0)
			return wrong
		}
		delay, lost := z.Push()
		if k.recorder.Pushed(at, room.index, phone, seq, delay); !lost {
			z.m.at(max(at.Add(delay), k.world.now), func(now mono.Time) { z.pushed(now, room.index) })
		}
		return wrong
	})
	return pushes.Result{Outcome: pushes.Sent}
}

// subscribe follows an attachment.
func (m *member) subscribe(s *seat) {
	if m.listen(s); !m.run.plan.Subscribes(s.index, m.index) {
		return
	}
	m.at(m.clock, func(mono.Time) {
		if m.node != nil && !m.frozen && !s.left {
			s.channel.Subscribe(m.mono(), pushes.Target{Endpoint: strconv.Itoa(m.index)}, func(err error) {
				if err == nil { // otherwise the judge misses the pushes
					m.recorder.Subscribed(m.clock, s.index)
				}
			})
			m.settle()
		}
	})
}

// pushed wakes and syncs one channel. A push to a phone that is in touch with that channel wakes nothing.
func (z *sleeper) pushed(now mono.Time, channel int) {
	m, cold := z.m, z.cold
	s := &m.seats[slices.IndexFunc(m.seats, func(s seat) bool { return s.index == channel })]
	if m.frozen || s.left || m.run.schedule.Down(m.index, now) || !cold && (m.node == nil || s.channel.Awake()) {
		return
	}
	z.Rouse(now)
	if z.endNap(now, len(m.seats) == 1); cold {
		m.config.Asleep = true
		m.boot(now)
		m.config.Asleep = false
	}
	if m.node == nil {
		return
	}
	z.wakeToSend(s)
	m.recorder.PushWoke()
	z.looks = append(z.looks, &look{at: now, pushed: true, syncs: []lookSync{{seat: s, ticket: s.channel.Sync(m.mono())}}})
	m.settle()
}
