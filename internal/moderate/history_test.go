package moderate_test

import (
	"errors"
	"flag"
	"fmt"
	"slices"
	"testing"

	"kestrel.example/skein/internal/format/record"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/moderate"
	"kestrel.example/skein/internal/proto/acl/policy"
)

var (
	histories = flag.Uint64("histories", 400, "how many histories to draw")
	firstSeed = flag.Uint64("first", 0, "the seed of the first")
)

// history draws a world's events, and judges each call by what its records do to all that was confirmed before it.
type history struct {
	*world
	t       *testing.T
	reached map[string]int
}

func pick[T any](h *history, from []T) (one T) {
	if len(from) > 0 {
		one = from[h.IntN(len(from))]
	}
	return one
}

func (h *history) oneIn(n int) bool { return h.IntN(n) == 0 }

func (h *history) run() {
	for range 60 + h.IntN(140) {
		switch m, draw := pick(h, h.members), h.IntN(100); {
		case draw < 8 && len(h.members) < 7:
			if m = h.join(h.newMember(), pick(h, h.invites())); h.oneIn(5) {
				m.skips = len(h.confirmed.log)
			}
		case draw < 10:
			h.join(m, pick(h, h.invites()))
		case draw < 38:
			h.write(m)
		case draw < 48:
			m.offline = h.oneIn(3)
			h.publish(m)
		case draw < 49:
			m.skips = max(m.skips, h.IntN(1+len(h.confirmed.log)))
			m.log = slices.DeleteFunc(m.log, func(old policy.Header) bool { return slices.Contains(h.confirmed.log[:m.skips], old) })
		case draw < 52:
			m.backup = merged(m.folder)
		case draw < 54:
			m.folder = merged(m.backup)
		case draw < 57:
			_ = h.drawCaller(m).Sign(func(g policy.Signer) ([]record.Draft, error) {
				return g.Invite(h.newKey(), pick(h, []record.Role{record.Reader, record.Writer, record.Writer}))
			})
		case draw < 77:
			h.setRole(h.drawCaller(m))
		case draw < 81:
			h.revoke(h.drawCaller(m))
		case draw < 85:
			h.redact(h.drawCaller(m))
		case !m.offline:
			h.sync(m)
		}
	}
	h.checkAgreement()
}

func (h *history) drawCaller(m *member) *caller {
	c := h.caller(m, owner)
	if m.role(m.key) == record.Moderator && !h.oneIn(3) {
		c.as = m.key
	}
	c.lonely = h.oneIn(5)
	c.meanwhile = func() {
		if h.oneIn(4) {
			h.write(pick(h, h.members))
			h.pull(m, func() bool { return h.oneIn(3) })
		}
	}
	return c
}

// somePosts mostly returns none, and otherwise one of a key's.
func (h *history) somePosts(key wire.Key) []wire.PostID {
	own := slices.DeleteFunc(slices.Clone(h.confirmed.log), func(m policy.Header) bool { return m.Author != key })
	if len(own) == 0 || !h.oneIn(3) {
		return nil
	}
	return []wire.PostID{pick(h, own).Post}
}

// outcome is the channel as it was at the start of a call, and with the call's records.
type outcome struct {
	before, after folder
	// judged is true if the call succeeded, and its signer had not been demoted unseen.
	judged bool
}

func (h *history) call(c *caller, kind string, run func(moderate.Node) error) outcome {
	o := outcome{before: merged(h.confirmed, c.folder)}
	o.before.log = slices.Clone(h.confirmed.log)
	err := run(c)
	o.after = merged(o.before)
	for _, r := range c.signed {
		o.after.Add(r)
	}
	o.judged = err == nil && (c.caughtUp || c.as == owner || !slices.ContainsFunc(c.signed, func(r *record.Record) bool {
		return !slices.Contains(o.after.Standing(r.Tier()), r.ID)
	}))
	switch {
	case err == nil:
		h.reached[kind+" done"]++
	case errors.Is(err, moderate.ErrPartial):
		if h.reached[kind+" partial"]++; !c.offline && c.skips == 0 && c.caughtUp {
			h.t.Fatalf("%s fails on a node that has all: %v", kind, err)
		}
	case errors.Is(err, policy.ErrForbidden), errors.Is(err, policy.ErrUnknownInvite):
		h.reached[kind+" refused"]++
	default:
		h.t.Fatal(err)
	}
	return o
}

// checkHarm fails if a call, whatever it returned, has voided or erased a post that it was not asked to, or changed another key's role.
func (h *history) checkHarm(request any, o outcome, named []wire.Key, mayVoid, mayErase func(policy.Header) bool) {
	for _, m := range o.before.log {
		if o.before.Stands(m) && !o.after.Stands(m) && !mayVoid(m) {
			h.t.Fatalf("%+v has voided %+v", request, m)
		}
		if o.before.Redacted(m) != o.after.Redacted(m) && !mayErase(m) {
			h.t.Fatalf("%+v has made or undone the redaction of %+v", request, m)
		}
	}
	others := func(f folder) []policy.Member {
		return slices.DeleteFunc(f.Members(), func(m policy.Member) bool { return slices.Contains(named, m.Key) })
	}
	if !slices.Equal(others(o.before), others(o.after)) {
		h.t.Fatalf("%+v has changed the role of another key", request)
	}
}

func never(policy.Header) bool { return false }

func (h *history) setRole(c *caller) {
	key := pick(h, h.members).key
	r := moderate.RoleChange{Key: key, Role: record.Role(h.IntN(4)), Drop: h.somePosts(key), Erase: h.oneIn(4), Partial: h.oneIn(8)}
	if r.Partial {
		r.Keep = h.somePosts(key)
	}
	kind, seen := "a change of role", c.role(key)
	if r.Erase {
		kind = "a purge"
	}
	alone, meanwhile := false, c.meanwhile // an owner that knows no third member has nobody to ask
	c.meanwhile = func() {
		alone = alone || !slices.ContainsFunc(c.Members(), func(m policy.Member) bool { return m.Key != key && m.Key != c.key })
		meanwhile()
	}
	o := h.call(c, kind, r.Run)
	named := func(m policy.Header) bool {
		return m.Author == key && !slices.Contains(r.Keep, m.Post) && (r.Erase || slices.Contains(r.Drop, m.Post))
	}
	was, is := o.before.role(key), o.after.role(key)
	if c.caughtUp && c.as != owner && was == record.Moderator {
		named = never
	}
	if !r.Partial {
		h.checkHarm(r, o, []wire.Key{key}, named, func(m policy.Header) bool { return r.Erase && named(m) })
	}
	if r.Role < seen && is > was {
		h.t.Fatalf("%+v began as a lowering, and has raised the key from %d to %d", r, was, is)
	}
	if !o.judged {
		return
	}
	switch {
	case r.Partial: // it cannot know of an appointment, a demotion or a ban
		if r.Lowers && r.Role < record.Writer && is > r.Role && (c.as == owner || !h.wasAppointed(key)) {
			h.t.Fatalf("%+v has left the role %d", r, is)
		}
		return
	case !c.caughtUp:
		if r.Lowers || len(c.signed) == 0 || c.as == owner && is > r.Role && !alone {
			h.t.Fatalf("%+v has succeeded unchecked, and left the role %d", r, is)
		}
		return
	case is > r.Role || is < r.Role && (!r.Lowers || is != was):
		h.t.Fatalf("%+v has turned the role %d into %d", r, was, is)
	}
	for _, m := range o.before.log {
		if named(m) && !o.after.Redacted(m) && (r.Erase || o.after.Stands(m)) {
			h.t.Fatalf("%+v has left %+v", r, m)
		}
	}
}

func (h *history) wasAppointed(key wire.Key) bool {
	return slices.ContainsFunc(h.confirmed.Credentials(key), func(r *record.Record) bool { return r.Subject == key && r.Role == record.Moderator })
}

func (h *history) revoke(c *caller) {
	r := moderate.Revocation{Invite: pick(h, h.invites()).Subject, Partial: h.oneIn(8)}
	for range h.IntN(3) {
		r.Except = append(r.Except, pick(h, h.members).key)
	}
	o := h.call(c, "a revocation", r.Run)
	if r.Partial {
		return
	}
	h.checkHarm(r, o, r.Except, func(m policy.Header) bool {
		return slices.Contains(r.Except, m.Author) && o.before.CameBy(m.Seat, r.Invite) && (c.as == owner || o.before.role(m.Author) < record.Moderator)
	}, never)
	admits := slices.ContainsFunc(o.after.Invites(), func(m policy.Member) bool { return m.Key == r.Invite })
	if o.judged && (admits || slices.ContainsFunc(r.Except, o.after.Admits)) {
		h.t.Fatalf("%+v has left the invite open, or an excepted key in", r)
	}
}

func (h *history) redact(c *caller) {
	if len(h.confirmed.log) == 0 {
		return
	}
	m := pick(h, h.confirmed.log)
	r, peer := moderate.Redaction{m.Post}, c.as != owner && m.Author != c.key && c.role(m.Author) == record.Moderator && slices.Contains(c.log, m)
	c.meanwhile = func() {}
	o := h.call(c, "a redaction", r.Run)
	h.checkHarm(r, o, nil, never, func(other policy.Header) bool { return other == m && !peer })
	// A node that is cut off cannot tell that a post which it lacks is by a moderator whom it has not heard of.
	if o.judged && !o.after.Redacted(m) && (c.caughtUp || slices.Contains(c.log, m) || !h.wasAppointed(m.Author)) {
		h.t.Fatalf("the redaction has left %+v", m)
	}
}

// checkAgreement shows that what holds for the confirmed records holds at every member.
func (h *history) checkAgreement() {
	for _, m := range h.members {
		m.offline = false
		h.publish(m)
	}
	for _, m := range h.members {
		if h.sync(m); !slices.Equal(m.Members(), h.confirmed.Members()) {
			h.t.Fatal("members disagree on roles")
		}
		for _, post := range m.log {
			if m.Stands(post) != h.confirmed.Stands(post) || m.Redacted(post) != h.confirmed.Redacted(post) {
				h.t.Fatalf("members disagree on %+v", post)
			}
		}
	}
}

func TestACallHasItsEffectAndHarmsNobodyElse(t *testing.T) {
	reached := map[string]int{}
	for seed := *firstSeed; seed < *firstSeed+*histories; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) { (&history{newWorld(seed), t, reached}).run() })
	}
	if t.Log(reached); len(reached) < 4*3 {
		t.Error("some kind of call was never done, partial or refused")
	}
}

// An owner that was cut off raised a key, heard of a further mute, raised it again, and took that for a check.
func TestAHistoryThatOnceFailed(t *testing.T) {
	(&history{newWorld(7012579), t, map[string]int{}}).run()
}
