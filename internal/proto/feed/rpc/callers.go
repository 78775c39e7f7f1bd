package rpc

import (
	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/format/fleet"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/net/session"
)

// A mute hides the posts that its moderator lacks. While all three keepers are down, members confirm posts among themselves, and
// the keepers get those only when the author next calls. So a keeper notes who has called since its start, and a moderator asks.

const kindCalled kind = 48

// The answers. Any keeper that the key has called will do: it has either started since the outage, or been there to take the posts.
const (
	noOutage byte = iota
	notCalled
	hasCalled
)

// Callers is a keeper's end.
type Callers struct {
	// AfterOutage is nil unless the channel is owned.
	AfterOutage func() bool
	called      map[wire.Key]bool
}

// Note takes a key that has a role. The board answers no key that has not come this way.
func (c *Callers) Note(key wire.Key) {
	if c.AfterOutage == nil {
		return
	}
	if c.called == nil {
		c.called = map[wire.Key]bool{}
	}
	c.called[key] = true
}

// Answer reads a question, and returns the fields of its answer.
func (c *Callers) Answer(question *wire.Reader) []byte {
	var key wire.Key
	question.Fill(key[:])
	switch {
	case c.called[key]:
		return []byte{hasCalled}
	case c.AfterOutage != nil && c.AfterOutage():
		return []byte{notCalled}
	}
	return []byte{noOutage}
}

// CallerQuestion asks the three keepers whether a key has called since an outage.
type CallerQuestion struct {
	sessions Sessions
	calls    [fleet.Seats]*session.Call
	// answers counts those of each kind.
	answers [hasCalled + 1]int
}

// AskAboutCaller begins one, which must be ended.
func (v *Client) AskAboutCaller(now mono.Time, key wire.Key) *CallerQuestion {
	q := &CallerQuestion{sessions: v.Sessions}
	for seat := range q.calls {
		q.calls[seat] = v.ask(now, seat, kindCalled, key[:], func(_ mono.Time, s standing, rest *wire.Reader) {
			if s.refusal == 0 || s.refusal == fleet.NotUnderstood { // an earlier release knows of no outage
				q.answers[min(rest.Byte(), hasCalled)]++
			}
		})
	}
	return q
}

// End cancels the calls, and reports whether two keepers have answered. Unheard is true if there was an outage, and none of those that have
// answered has heard from the key since.
func (q *CallerQuestion) End() (answered, unheard bool) {
	for _, call := range q.calls {
		q.sessions.Cancel(call)
	}
	count := &q.answers
	return count[noOutage]+count[notCalled]+count[hasCalled] >= fleet.Quorum, count[notCalled] > 0 && count[hasCalled] == 0
}
