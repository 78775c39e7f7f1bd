package skein

import (
	"context"

	"kestrel.example/skein/internal/net/introducer"
	"kestrel.example/skein/internal/node"
)

// Introducer is a public node that tells the members of any channel of each other, helps them through
// NATs, and relays their sealed packets as a last resort. It holds no secret and stores nothing.
type Introducer struct {
	inner *node.Introducer
}

// IntroducerStats describes an introducer's load.
type IntroducerStats = introducer.Stats

// NewIntroducer returns an introducer that will answer on conn.
func NewIntroducer(conn Conn) *Introducer { return &Introducer{node.NewIntroducer(conn)} }

// ServeIntroducer is NewIntroducer(conn).Serve(ctx).
func ServeIntroducer(ctx context.Context, conn Conn) error { return NewIntroducer(conn).Serve(ctx) }

// Serve answers until ctx ends, and then closes the socket. Call it once.
func (in *Introducer) Serve(ctx context.Context) (err error) { return in.inner.Serve(ctx) }

// Stats returns the introducer's load, and its traffic since it started.
func (in *Introducer) Stats() (IntroducerStats, Traffic) {
	stats, traffic := in.inner.Stats()
	return stats, Traffic(traffic)
}
