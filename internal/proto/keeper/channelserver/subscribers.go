package channelserver

import (
	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/format/fleet"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/proto/feed/push"
)

// Bytes returns the size of the subscriptions on disk. The channel may be nil.
func (c *Channel) Bytes() int64 {
	if c == nil || c.pusher == nil {
		return 0
	}
	return c.pusher.Bytes()
}

// ResumingPushes is [push.Pusher.Resuming].
func (c *Channel) ResumingPushes(now mono.Time) bool {
	return c.pusher != nil && c.pusher.Resuming(now)
}

func (s backend) Subscribe(device wire.Key, subscription []byte, done func(push.Answer)) {
	if s.pusher == nil {
		done(push.Answer{Refusal: fleet.BadEndpoint})
		return
	}
	s.pusher.Subscribe(s.Now(), device, subscription, done)
}

func (s backend) Amend(device wire.Key, subscription []byte, done func(push.Answer)) {
	switch _, refusal := s.View(); {
	case refusal != 0:
		done(push.Answer{Refusal: refusal})
	case s.pusher == nil:
		done(push.Answer{Refusal: fleet.NotSubscribed})
	default:
		s.pusher.Amend(s.Now(), device, subscription, done)
	}
}

func (s backend) Visits(device wire.Key, unit fleet.Unit, step push.Step, read []wire.ID) {
	if step&push.Looked != 0 {
		s.looks.Add(s.Now(), rateLimitMemory, 1)
	}
	if s.pusher != nil {
		s.pusher.Visits(device, unit, step, read)
	}
}

func (s backend) Watches(device wire.Key, present func() bool) {
	if s.pusher != nil {
		s.pusher.Watches(device, present)
	}
}
