package sim

import (
	"bytes"
	"testing"
	"time"

	"kestrel.example/skein/internal/base/census"
	"kestrel.example/skein/internal/format/frame"
	"kestrel.example/skein/internal/format/piece"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/store"
)

const (
	// siege is how long a rogue misbehaves while the others talk.
	siege = 6 * time.Second
	// bearable is the longest that any honest message may take meanwhile.
	bearable = 3 * time.Second
	// towering is a height that no channel reaches.
	towering = 1 << 50
)

// misdeeds each set a rogue to work.
var misdeeds = map[string]func(s *story, r *rogue){
	"does nothing": func(*story, *rogue) {},
	"sends noise": func(s *story, r *rogue) {
		r.sendEveryKind(s, func() []byte { return r.noise(r.rng.IntN(60)) })
	},
	"sends frames with extreme values": func(s *story, r *rogue) {
		r.sendEveryKind(s, func() []byte { return r.extremeFields(s.saved) })
	},
	"forges": func(s *story, r *rogue) {
		var packets [][]byte
		for range 100 {
			packets = append(packets, fill(func() []byte {
				return frame.Push{Piece: frame.Cut(&r.cutter, r.forge(s.people[0].node.Key()), false, 0)}.Append(nil)
			}))
		}
		r.act = func() { r.tell(packets[r.rng.IntN(len(packets))]) }
	},
	"replays": func(_ *story, r *rogue) {
		var heard [][]byte
		r.hear = func(frames []byte) { heard = append(heard, bytes.Clone(frames)) }
		r.act = func() {
			for range min(len(heard), 8) {
				r.tell(heard[r.rng.IntN(len(heard))])
			}
		}
	},
	"cites what does not exist": func(_ *story, r *rogue) {
		r.act = func() {
			var cites []wire.ID
			for range wire.MaxDeps {
				cites = append(cites, r.invent(1+r.rng.Uint64N(50)))
			}
			r.push(r.write(8, cites...), r.tell)
		}
	},
	"cites a towering height": func(_ *story, r *rogue) {
		r.act = func() {
			if r.rng.IntN(20) == 0 {
				r.push(r.write(8, r.invent(towering)), r.tell)
			}
		}
	},
	"claims a towering top": func(_ *story, r *rogue) {
		r.act = func() {
			r.tell((&frame.Summary{Top: towering, Heads: []wire.ID{r.invent(towering)}}).Append(nil))
		}
	},
	"floods siblings": func(_ *story, r *rogue) {
		r.act = func() {
			for range 3 {
				r.push(r.write(8), r.tell)
			}
		}
	},
	"shouts": func(_ *story, r *rogue) {
		last, serve := r.write(8), map[wire.ID]*wire.Bundle{}
		r.hear = func(frames []byte) {
			if in := wire.NewReader(frames); frame.Kind(in.Byte()) == frame.KindWant {
				if b := serve[frame.ReadWant(&in).ID]; b != nil {
					r.push(b, func(frames []byte) { r.group.Send(r.clock, r.speaker, frames) })
				}
			}
		}
		r.act = func() {
			for range 2 {
				r.push(last, r.tell)
				serve[last.ID], last = last, r.write(4000, last.ID)
			}
		}
	},
	"advertises and never serves": func(_ *story, r *rogue) {
		r.hear = func(frames []byte) {
			if p, ok := firstPiece(frames); ok {
				r.tell(frame.Have{ID: p.ID}.Append(nil))
			}
		}
		r.act = func() {
			r.tell(fill(func() []byte { return frame.Have{ID: r.invent(1 + r.rng.Uint64N(200))}.Append(nil) }))
		}
	},
	"asks for everything": func(_ *story, r *rogue) {
		var refs []wire.ID
		r.hear = func(frames []byte) {
			if p, ok := firstPiece(frames); ok {
				refs = append(refs, p.ID)
			}
		}
		r.act = func() {
			if len(refs) > 0 {
				r.tell(fill(func() []byte { return frame.Want{ID: refs[r.rng.IntN(len(refs))], Spare: frame.MaxSpare}.Append(nil) }))
				r.tell(frame.Order{Serial: 1, Flags: frame.OrderUnacked, Stripes: piece.All, Tie: frame.TiePush}.Append(nil))
			}
		}
	},
	"spoils real bundles with false stripes": func(_ *story, r *rogue) {
		spoilt := map[wire.ID]bool{}
		r.hear = func(frames []byte) {
			if p, ok := firstPiece(frames); ok && !spoilt[p.ID] && p.Shape.Size <= 8*piece.MaxLen {
				spoilt[p.ID] = true
				r.tellAll(r.stripe(p.ID, p.Shape.Size))
			}
		}
	},
	"signs stripes of nothing": func(_ *story, r *rogue) {
		r.act = func() {
			for range 5 {
				r.tell(r.stripe(r.invent(1+r.rng.Uint64N(200)), 8*piece.MaxLen))
			}
		}
	},
	"names a crew that is not there": func(s *story, r *rogue) {
		term := uint64(1000)
		r.act = func() {
			term++
			notice := r.phantom(term)
			notice.Census = census.Sketch(bytes.Repeat([]byte{0xff}, len(census.Sketch{})))
			r.tell(notice.Append(nil))
		}
	},
	"stuffs the carrier with forgeries": func(s *story, r *rogue) {
		r.act = func() {
			for _, b := range []*wire.Bundle{r.forge(s.people[0].node.Key()), r.write(8, r.invent(3)), r.write(8, r.invent(3))} {
				for _, p := range s.people {
					r.group.Post(r.clock, p.socketAddr(), frame.HandOf(b, 0, frame.Progress{}).Append(nil))
				}
			}
		}
	},
}

// besiege has honest people talk at a rate while a rogue misbehaves, and checks that they could.
func besiege(t *testing.T, rate float64, misdeed func(*story, *rogue)) (*story, []*person) {
	t.Helper()
	t.Parallel()
	s := newStory(t, setting{phones: 25})
	people := s.gather(24)
	s.chatter(rate, people...)
	r := s.rogue()
	s.wait(2 * time.Second)
	misdeed(s, r)
	before := s.uploaded() - r.uploaded
	s.wait(siege)
	s.hush()
	took := s.allArrive(20 * time.Second)
	var slowest time.Duration
	parked, checks := 0, 0
	for _, p := range people {
		slowest, parked, checks = max(slowest, p.slowestWait()), max(parked, p.status().Parked), max(checks, p.checks)
		err := follow(p.channel, new(store.Position), func(e store.Entry) {
			s.expect(s.said[e.Message.ID] != nil || e.Message.Author == wire.KeyOf(r.key), "phone %d read no forgery", p.index)
		})
		s.expect(err == nil, "the log can be read: %v", err)
	}
	t.Logf("slowest %v, settle %v, parked %d, checks %d, Mbit/s %.2f, rogue %.2f", slowest, took, parked, checks, float64(s.uploaded()-r.uploaded-before)*8/1e6/24/(siege+took).Seconds(), float64(r.uploaded)*8/1e6/siege.Seconds())
	s.expect(slowest < bearable, "every message came within %v, as the slowest took %v", bearable, slowest)
	return s, people
}

func TestRogueCannotBreakOrderOrStopTheChannel(t *testing.T) {
	t.Parallel()
	for name, misdeed := range misdeeds {
		t.Run("quiet/"+name, func(t *testing.T) { besiege(t, 4, misdeed) })
		t.Run("busy/"+name, func(t *testing.T) { besiege(t, busyRate, misdeed) })
	}
}

func TestRogueCannotTalkAMemberOutOfTheFuture(t *testing.T) {
	t.Parallel()
	s := newStory(t, setting{})
	people := s.gather(5)
	people[0].say("before")
	r := s.rogue()
	bait := r.write(8, r.invent(towering))
	r.act = func() {
		r.tell((&frame.Summary{Top: towering + 9, Floor: towering + 5}).Append(nil))
		r.push(bait, r.tell)
	}
	s.wait(time.Minute)
	people[0].say("after")
	s.allArrive(bearable)
	s.expect(every(people, func(p *person) bool { return p.status().Floor == 0 }), "nobody gave up any history")
}
