package waste_test

import (
	"testing"

	"kestrel.example/skein/internal/format/frame"
	"kestrel.example/skein/internal/format/piece"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/lab/waste"
)

type sums struct {
	arrived, used int
	ended         bool
}

func (s *sums) Counting() bool           { return !s.ended }
func (s *sums) DiscardedBytes(bytes int) { s.arrived += bytes }
func (s *sums) BundleBytes(_ wire.ChannelID, arrived, used int) {
	s.arrived, s.used = s.arrived+arrived, s.used+used
}

// phone gets one bundle of four messages, which three pieces of 800 bytes rebuild.
type phone struct {
	sums
	meter  *waste.Meter
	bundle wire.Bundle
	held   bool
}

func (p *phone) pieces(indexes ...int) {
	for _, index := range indexes {
		p.meter.Piece(0, wire.ChannelID{}, frame.Piece{ID: p.bundle.ID, Shape: piece.Shape{Size: 2400}, Index: index}, p.held)
	}
}

func (p *phone) whole() {
	if p.meter.Fetched(wire.ChannelID{}, 2400); !p.held {
		p.meter.Verified(0, &p.bundle, false)
	}
}

func (p *phone) deliver(newMessages int) {
	p.meter.Delivering(0, wire.ChannelID{}, &p.bundle, newMessages)
	p.held = true
}

func TestMeter(t *testing.T) {
	for name, c := range map[string]struct {
		play          func(p *phone)
		arrived, used int
	}{
		"parity that replaces a lost piece is used": {func(p *phone) { p.pieces(0, 2, 3); p.deliver(4) }, 2400, 2400},
		"pieces beyond the need are parity":         {func(p *phone) { p.pieces(0, 2, 3); p.deliver(4); p.pieces(1, 4, 4) }, 2400, 2400},
		"a second copy of a piece is waste":         {func(p *phone) { p.pieces(0, 0, 1, 2); p.deliver(4); p.pieces(1) }, 4000, 2400},
		"pieces before a whole copy are waste":      {func(p *phone) { p.pieces(0, 1); p.whole(); p.deliver(4) }, 4000, 2400},
		"data after a whole copy is waste":          {func(p *phone) { p.whole(); p.deliver(4); p.pieces(0, 3) }, 3200, 2400},
		"a second whole copy is waste":              {func(p *phone) { p.whole(); p.deliver(4); p.whole() }, 4800, 2400},
		"a bundle that is never delivered is waste": {func(p *phone) { p.whole() }, 2400, 0},
		"messages that the phone had are waste":     {func(p *phone) { p.whole(); p.deliver(1) }, 2400, 600},
		"what a session drops is waste":             {func(p *phone) { p.meter.Discarded(500) }, 500, 0},
		"the phone's own bundle does not count":     {func(p *phone) { p.deliver(4) }, 0, 0},
		"a delivery after the period is a use":      {func(p *phone) { p.pieces(0); p.ended = true; p.pieces(1, 2); p.deliver(4) }, 800, 800},
		"but not if it took another copy":           {func(p *phone) { p.whole(); p.ended = true; p.whole(); p.deliver(4) }, 2400, 0},
		"a bundle that waited on disk is used": {func(p *phone) {
			p.whole()
			p.meter = waste.NewMeter(&p.sums)
			p.meter.Verified(0, &p.bundle, true)
			p.deliver(4)
		}, 2400, 2400},
	} {
		t.Run(name, func(t *testing.T) {
			p := new(phone)
			p.meter, p.bundle.Raw, p.bundle.Messages = waste.NewMeter(&p.sums), make([]byte, 2400), make([]wire.Message, 4)
			if c.play(p); p.arrived != c.arrived || p.used != c.used {
				t.Errorf("%d bytes arrived and %d were used, want %d and %d", p.arrived, p.used, c.arrived, c.used)
			}
		})
	}
}
