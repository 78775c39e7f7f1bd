package engine

import (
	"time"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/net/mesh"
)

// services is what a channel does for its parts. The methods that several of them use are here, and each of the others
// is in the file of its part. It is a type of its own so that they stay out of the API.
type services Channel

func (s *services) Now() mono.Time { return s.node.now }

func (s *services) Peers() []*mesh.Peer { return (*Channel)(s).peers() }

func (s *services) Touch() { (*Channel)(s).touch() }

func (s *services) ReviewIn(after time.Duration) { (*Channel)(s).planUpkeep(after) }

func (s *services) StoreClosed() bool { return s.left || s.cutting }

func (s *services) Readable() { (*Channel)(s).emit(Event{Kind: Readable}) }

func (s *services) RetryLaterIf(err error) { (*Channel)(s).retryLaterIf(err) }

func (s *services) WatchGaps() { (*Channel)(s).watchGaps() }

func (s *services) ReviewGaps() { (*Channel)(s).planReview() }

func (s *services) Wall() time.Time { return s.node.config.Wall() }

func (s *services) Unreached() bool { return (*Channel)(s).unreached() }
