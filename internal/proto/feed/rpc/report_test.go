package rpc

import (
	"kestrel.example/skein/internal/format/fleet"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/proto/feed/push"
)

// Package keeper tests these calls, with whole nodes.

func (*node) Visits(wire.Key, fleet.Unit, push.Step, []wire.ID) {}

func (*node) Amend(_ wire.Key, _ []byte, done func(push.Answer)) { done(push.Answer{}) }
