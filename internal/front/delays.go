package front

import (
	"kestrel.example/skein/internal/base/latency"
	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/net/session"
	"kestrel.example/skein/internal/proto/feed/rpc"
)

// Delays says how long the requests have taken since the start. The first three run from a request's arrival in the socket
// until its answer, or its stream, is given to the session. They leave out the requests that were postponed.
type Delays struct {
	Looks, Deposits, Backlogs latency.Histogram
	// Queue holds the part of that in which a request of any kind waited for the engine, or for the check of its signature.
	Queue latency.Histogram
}

// Delays returns a snapshot. It does not wait for the engine.
func (g *Group) Delays() (sum Delays) {
	for _, f := range g.fronts {
		f.mu.Lock()
		sum.Looks.Add(f.delays.Looks)
		sum.Deposits.Add(f.delays.Deposits)
		sum.Backlogs.Add(f.delays.Backlogs)
		f.mu.Unlock()
	}
	g.inbox.mu.Lock()
	defer g.inbox.mu.Unlock()
	sum.Queue = g.inbox.waits
	return sum
}

// timedPost returns the Poster for a request that goes to the engine. It counts the time until the engine first uses the session.
func (f *front) timedPost(c class, request []byte) session.Poster {
	var into *latency.Histogram
	switch {
	case c == deposits && !rpc.AsksOnlyForReceipt(request):
		into = &f.delays.Deposits
	case c == backlogs:
		into = &f.delays.Backlogs
	case rpc.IsLook(request):
		into = &f.delays.Looks
	default: // such as a watch, which is meant to wait
		return f.post
	}
	cameAt := f.cameAt
	return func(call func(mono.Time)) {
		f.post(func(now mono.Time) {
			if into != nil {
				into.Observe(now.Sub(cameAt))
				into = nil
			}
			call(now)
		})
	}
}
