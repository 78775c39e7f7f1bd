package mirror

import (
	"slices"
	"time"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/format/fleet"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/net/session"
	"kestrel.example/skein/internal/proto/feed"
	"kestrel.example/skein/internal/proto/feed/rpc"
)

// This file serves the window to phones. A mirror has none of an owned channel's records. It asks its source about each key,
// and remembers the answer until the source's records change.

const (
	// A read waits for up to longestWait for the mirror to catch up, or for the source's word on its key. Up to maxWaiting do.
	longestWait, maxWaiting = 700 * time.Millisecond, 1 << 14
	// A mirror that has been behind its source for longestLag does not serve.
	longestLag = 2 * time.Second
)

type serving struct {
	// server is nil until the mirror has caught up.
	server *feed.Server
	guide  feed.Guide
	// waiting holds the reads that have yet to be answered, oldest first.
	waiting []waiter
}

type waiter struct {
	session.Request
	read  feed.Request
	until mono.Time
}

func (m *mirror) ready(now mono.Time) bool {
	return m.server != nil && now.Sub(m.vouchedAt) < lease && (m.reader == nil || m.reader.Lag(now) < longestLag)
}

func (m *mirror) admits(key wire.Key) bool { return !m.owned() || m.admitted[key] }

func (m *mirror) serve(now mono.Time, request session.Request) {
	m.now = now
	q, refusal := rpc.ParseRead(request, m.link, m.service.config.Self)
	if refusal == 0 && len(m.waiting) == maxWaiting {
		refusal = fleet.Opening
	}
	if refusal != 0 {
		request.Answer(rpc.RefusalAnswer(refusal))
		return
	}
	request.Body = nil
	if w := (waiter{request, q, now.Add(longestWait)}); !m.answer(now, w) {
		m.waiting = append(m.waiting, w)
		m.wake(now)
	}
}

// answer serves or refuses a read, and reports false if that must wait.
func (m *mirror) answer(now mono.Time, w waiter) bool {
	switch serves := m.ready(now) && m.admits(w.From()); {
	case !serves && now < w.until:
		return false
	case !serves:
		w.Answer(rpc.RefusalAnswer(fleet.Opening))
	case max(w.read.Top+1, w.read.Floor) <= m.window.base: // only a seat has all that this reader lacks
		w.Answer(rpc.RefusalAnswer(fleet.Expired))
	default:
		m.server.Serve(now, w.Request, &w.read)
	}
	return true
}

func (m *mirror) tickServing(now mono.Time) {
	if m.server == nil && m.caughtUp() {
		m.server, m.filled = feed.NewServer(m.window, host{m}, true), true
		m.server.Share(m.service.config.Egress)
		for i := range m.seats { // they tell phones of the mirror once they know that it is ready
			m.seats[i].reportAt = now
		}
	}
	if m.server != nil {
		m.server.SetGuide(now, m.guide)
		m.server.Tick(now)
	}
	m.waiting = slices.DeleteFunc(m.waiting, func(w waiter) bool { return m.answer(now, w) })
}

func (m *mirror) stopServing(why fleet.Refusal) {
	if m.server != nil {
		m.server.Close(rpc.RefusalAnswer(why))
	}
	for _, w := range m.waiting {
		w.Answer(rpc.RefusalAnswer(why))
	}
	m.serving = serving{}
}

// strangers returns the keys of waiting reads on which the source has yet to give its word.
func (m *mirror) strangers() (keys []wire.Key) {
	for _, w := range m.waiting {
		if m.started && !m.admits(w.From()) && len(keys) < maxAsked {
			keys = append(keys, w.From())
		}
	}
	return keys
}

func (m *mirror) takeVerdicts(keys []wire.Key, verdicts []byte) {
	if m.admitted == nil {
		m.admitted = map[wire.Key]bool{}
	}
	for i, key := range keys[:min(len(keys), len(verdicts))] {
		if refusal := fleet.Refusal(verdicts[i]); refusal == 0 {
			m.admitted[key] = true
		} else {
			m.refuseWaiting([]wire.Key{key}, refusal)
		}
	}
}

func (m *mirror) refuseWaiting(keys []wire.Key, why fleet.Refusal) {
	m.waiting = slices.DeleteFunc(m.waiting, func(w waiter) bool {
		refused := slices.Contains(keys, w.From())
		if refused {
			w.Answer(rpc.RefusalAnswer(why))
		}
		return refused
	})
}

// host is a mirror as its feed.Server sees it.
type host struct{ m *mirror }

func (h host) Refusal(reader wire.Key) []byte {
	if h.m.ready(h.m.now) && h.m.admits(reader) {
		return nil
	}
	return rpc.RefusalAnswer(fleet.Opening)
}

func (h host) Busy(request session.Request) []byte { return rpc.BusyAnswer(request, h.m.guide.Bytes) }
func (h host) Swamped(now mono.Time) bool          { return h.m.service.config.Swamped(now) }
func (h host) Erasures() uint64                    { return h.m.records }
func (h host) Touch()                              {}
