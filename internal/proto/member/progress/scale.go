// Package progress measures how a member keeps up with its channel: how much lies in a span of heights, whether the
// carrier's stream flows, and whether a catch-up gains on the channel. Every member runs it.
package progress

import (
	"math"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/format/wire"
)

// smoothing is over about how many bundles a Scale averages.
const smoothing = 16

// Scale turns heights into bundles and messages, by what the log has lately taken.
type Scale struct {
	// stride is the heights that one bundle adds to the log, and perHeight the messages in one height.
	stride, perHeight float64
	// messages were delivered since the top last rose, at roseAt.
	messages int
	roseAt   mono.Time
}

// NewScale returns that of a quiet channel.
func NewScale() Scale { return Scale{stride: 1, perHeight: 1} }

// Delivered takes a bundle that was delivered onto a log of that top.
func (s *Scale) Delivered(now mono.Time, b *wire.Bundle, top uint64) {
	s.messages += len(b.Messages)
	if b.ID.Height <= top {
		return
	}
	rise := float64(min(b.ID.Height-top, wire.MaxMessages+1))
	messages := s.PerBundle() + (float64(min(s.messages, wire.MaxMessages))-s.PerBundle())/smoothing
	s.stride += (rise - s.stride) / smoothing
	s.perHeight, s.messages, s.roseAt = messages/s.stride, 0, now
}

// RoseAt returns when the top last rose.
func (s *Scale) RoseAt() mono.Time { return s.roseAt }

// Stride returns the heights in one bundle.
func (s *Scale) Stride() float64 { return s.stride }

// PerBundle returns the messages in one.
func (s *Scale) PerBundle() float64 { return s.perHeight * s.stride }

// Bundles returns about how many lie in so many heights.
func (s *Scale) Bundles(heights uint64) int {
	return int(min(float64(heights)/s.stride, math.MaxInt32/2))
}

// Messages returns about how many lie in so many bundles.
func (s *Scale) Messages(bundles int) int {
	return int(min(float64(bundles)*max(1, s.PerBundle()), math.MaxInt32))
}
