package sim

import (
	"bytes"
	"net/netip"
	"testing"
	"time"

	"kestrel.example/skein/internal/format/frame"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/proto/census"
)

// Each false roster outbids whatever the members have issued since the one before.
func TestFalseRostersAtAnyPaceOnlyDelayMessages(t *testing.T) {
	for _, gap := range []time.Duration{100 * time.Millisecond, 700 * time.Millisecond, 2 * time.Second} {
		t.Run(gap.String(), func(t *testing.T) {
			besiege(t, busyRate, func(_ *story, r *rogue) {
				notice, due := frame.Notice{}, r.clock
				r.act = func() {
					if r.clock >= due {
						notice.Roster.Term += 100
						notice.Roster.Crew[0] = netip.AddrPortFrom(r.addr, uint16(notice.Roster.Term/100))
						r.tellAll(notice.Append(nil))
						due = r.clock.Add(gap)
					}
				}
			})
		})
	}
}

func TestRogueCannotFillParking(t *testing.T) {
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
