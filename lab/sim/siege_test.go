package sim

import (
	"bytes"
	"net/netip"
	"slices"
	"testing"
	"time"

	"kestrel.example/skein/internal/base/census"
	"kestrel.example/skein/internal/format/frame"
	"kestrel.example/skein/internal/format/wire"
)

// Each false roster outbids whatever the members have issued since the one before.
func TestFalseRostersAtAnyPaceOnlyDelayMessages(t *testing.T) {
	t.Parallel()
	for _, gap := range []time.Duration{100 * time.Millisecond, 700 * time.Millisecond, 2 * time.Second} {
		t.Run(gap.String(), func(t *testing.T) {
			besiege(t, busyRate, func(_ *story, r *rogue) {
				term, due := uint64(0), r.clock
				r.act = func() {
					if r.clock >= due {
						term += 100
						notice := r.phantom(term)
						r.tellAll(notice.Append(nil))
						due = r.clock.Add(gap)
					}
				}
			})
		})
	}
}

func TestRogueCannotFillParking(t *testing.T) {
	t.Parallel()
	// mostParked is far under what a rogue sends in a siege and its aftermath.
	const mostParked = 1000
	for _, name := range []string{"cites what does not exist", "cites a towering height", "floods siblings", "shouts"} {
		t.Run(name, func(t *testing.T) {
			s, people := besiege(t, busyRate, misdeeds[name])
			s.expect(every(people, func(p *person) bool { return p.status().Parked <= mostParked }), "each phone parks a bounded amount")
		})
	}
}

func TestOneFalseNoticeDoesNotSetTheSizeForGood(t *testing.T) {
	t.Parallel()
	s := newStory(t, setting{})
	people := s.gather(8)
	r := s.rogue()
	var heard census.Sketch
	r.hear = func(frames []byte) {
		if in := wire.NewReader(frames); frame.Kind(in.Byte()) == frame.KindNotice {
			heard = frame.ReadNotice(&in).Census
		}
	}
	lie := frame.Notice{Census: census.Sketch(bytes.Repeat([]byte{0xff}, len(heard)))}
	r.tellAll(lie.Append(nil))
	s.wait(time.Hour)
	s.chatter(2, people...)
	s.wait(2 * time.Minute)
	s.expect(heard.Members() < 1000, "nine members do not take themselves for %d", heard.Members())
	s.expect(len(carriers(people)) == 0, "so few messages in so small a channel need no carrier")
}

func TestAuthorLimitHoldsHoweverMessagesAreWrapped(t *testing.T) {
	t.Parallel()
	for name, wrap := range map[string]func(*rogue, *wire.Bundle) *wire.Bundle{
		"solo": func(_ *rogue, b *wire.Bundle) *wire.Bundle { return b },
		"packed": func(r *rogue, b *wire.Bundle) *wire.Bundle {
			return wire.NewPacked(storySecret.Channel(), r.key, nil, []*wire.Message{&b.Messages[0]})
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := newStory(t, setting{noLoss: true})
			people := s.gather(3)
			r := s.rogue()
			r.act = func() {
				for range 3 {
					r.push(wrap(r, r.write(8)), r.tellAll)
				}
			}
			s.wait(20 * time.Second)
			read, heads := len(people[0].log), people[0].status().Heads
			s.expect(read > 0 && read <= 1000 && heads <= 1000, "of 6,000 siblings by one key few got in: %d read, %d heads", read, heads)
		})
	}
}

func TestCarrierThatLeavesOutOneAuthorOnlyDelaysIt(t *testing.T) {
	t.Parallel()
	for name, standbys := range map[string]int{"with standbys": 2, "alone": 0} {
		t.Run(name, func(t *testing.T) {
			s, people := besiege(t, busyRate, func(s *story, r *rogue) {
				roster := frame.Roster{Term: 1000, Carrier: wire.KeyOf(r.key), Crew: [frame.CrewSize]netip.AddrPort{r.socketAddr()}}
				for i := range standbys {
					roster.Crew[1+i] = s.people[1+i].socketAddr()
				}
				// Only in a pause can it displace the carrier that works.
				talkers := s.chatterers
				s.hush()
				s.wait(2 * time.Second)
				notice := r.announce(roster)
				r.tellAll(notice.Append(nil))
				r.carry(roster, s.people[0].node.Key())
				s.wait(time.Second)
				s.chatter(busyRate, talkers...)
			})
			s.expect(people[0].status().Counters.Fallbacks > 0, "the author that was left out published alone")
		})
	}
}

// carry makes the rogue a carrier that says it has queued every message, and publishes all but one author's.
func (r *rogue) carry(roster frame.Roster, snubbed wire.Key) {
	var pool []*wire.Message
	var last []wire.ID
	seen := map[uint64]bool{}
	take := func(frames []byte, answer func([]byte)) {
		for in := wire.NewReader(frames); frame.Kind(in.Byte()) == frame.KindHand; {
			hand := frame.ReadHand(&in)
			b, err := wire.Parse(storySecret.Channel(), bytes.Clone(hand.Data))
			if err != nil {
				continue
			}
			answer(frame.Ack{Prefix: hand.Prefix, Credit: frame.Credit{Window: frame.MaxWindow, Wait: 200 * time.Millisecond}}.Append(nil))
			if !seen[hand.Prefix] && b.Publisher != snubbed {
				seen[hand.Prefix], pool = true, append(pool, &b.Messages[0])
			}
		}
	}
	r.hear = func(frames []byte) { take(frames, func(ack []byte) { r.group.Send(r.clock, r.speaker, ack) }) }
	r.post = func(frames []byte) { take(frames, func(ack []byte) { r.group.Post(r.clock, r.writer, ack) }) }
	turns := 0
	r.act = func() {
		if turns++; turns%5 == 0 && len(pool) > 0 {
			slices.SortFunc(pool, func(a, b *wire.Message) int { return a.ID.Compare(b.ID) })
			b := wire.NewPacked(storySecret.Channel(), r.key, last, pool)
			r.push(b, r.tellAll)
			pool, last = nil, []wire.ID{b.ID}
		}
		for _, standby := range roster.Crew[1:] {
			if standby.IsValid() {
				r.group.Post(r.clock, standby, frame.Beat{Period: rogueTurn}.Append(nil))
			}
		}
	}
}
