package moderate

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"kestrel.example/skein/internal/format/record"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/proto/acl/policy"
)

var (
	errDrop      = fmt.Errorf("%w: a post to drop would stand, since another key wrote it, its author may write, or an earlier mute or ban has kept it; redact it instead", policy.ErrForbidden)
	errPurgeDrop = fmt.Errorf("%w: the role is set and the key's posts are erased, but a post to drop stands, since another key wrote it; redact it instead", policy.ErrForbidden)
	errKeep      = fmt.Errorf("%w: the role is set, but a post to keep stays void, by the owner's word or with the author's admission", policy.ErrForbidden)
)

func onlyErased(why error) error {
	return fmt.Errorf("%w; it has erased the posts that it has, but not set the role", why)
}

// RoleChange is a call that gives a key a role.
type RoleChange struct {
	Key        wire.Key
	Role       record.Role
	Keep, Drop []wire.PostID
	// Erase redacts the key's posts, but for those in Keep.
	Erase bool
	// Partial takes what the node knows for enough.
	Partial bool
	// Lowers says that the call must not raise the key, whatever has become of it. Run sets it if the call starts as a lowering.
	Lowers bool
}

// Begin sets Lowers, and fails if the signer may not make the call.
func (c *RoleChange) Begin(n Node) error {
	return try(n, func(g policy.Signer) ([]record.Draft, error) {
		c.Lowers = c.Lowers || c.Role < c.present(g) || c.Role == record.None || c.Role == record.Reader && !g.State().Bars(c.Key)
		return c.set(g, nil)
	})
}

// Run carries it out.
func (c *RoleChange) Run(n Node) error {
	if err := c.Begin(n); err != nil {
		return err
	}
	if c.Erase && c.Lowers && c.Role < record.Writer {
		return c.purge(n)
	}
	if unsure, err := c.round(n); !unsure || err != nil {
		return err
	}
	if unsure, err := c.round(n); unsure || err != nil { // the key itself may answer now
		return fmt.Errorf("%w; it has raised the key, which may have a higher role elsewhere", cmp.Or(err, ErrPartial))
	}
	return nil
}

func (c *RoleChange) present(g policy.Signer) record.Role {
	role, _ := g.State().Role(c.Key)
	return role
}

func (c *RoleChange) wrote(h policy.Header) bool { return h.Author == c.Key }

// scan finds the key's messages, and those of the posts to drop.
func (c *RoleChange) scan(n Node, s *survey) error {
	drop := setOf(c.Drop)
	return s.scan(n, func(h policy.Header) bool { return c.wrote(h) || drop[h.Post] })
}

// alone reports whether no third key has a role.
func (c *RoleChange) alone(g policy.Signer, self wire.Key) bool {
	return !slices.ContainsFunc(g.State().Members(), func(m policy.Member) bool { return m.Key != self && m.Key != c.Key })
}

// set drafts the change of the role alone.
func (c *RoleChange) set(g policy.Signer, keep []wire.PostID) ([]record.Draft, error) {
	if c.Lowers && c.present(g) < c.Role && g.State().Knows(c.Key) {
		return g.Lower(c.Key, c.Role, keep)
	}
	return g.SetRole(c.Key, c.Role, keep)
}

// catchUp asks after the key itself if the call would void what it may have written.
func (c *RoleChange) catchUp(n Node) error {
	mayWrite := false
	err := n.Look(func(g policy.Signer) error {
		mayWrite = c.present(g) >= record.Writer || !g.State().Knows(c.Key)
		return nil
	})
	if err == nil && mayWrite && c.Role < record.Writer && c.Lowers {
		return n.CatchUpOn(c.Key)
	}
	return n.CatchUp(false)
}

// round takes the steps once. Unsure means that the owner has raised a key unchecked, which may be a moderator elsewhere.
func (c *RoleChange) round(n Node) (unsure bool, err error) {
	var s survey
	if !c.Partial {
		s.stale = c.catchUp(n)
	}
	if c.Role < record.Writer || c.Erase || len(c.Drop) > 0 {
		if err := c.scan(n, &s); err != nil {
			return false, err
		}
	}
	keep, self := c.Keep, n.Key()
	if c.Partial { // without a nonce, this may be the very ban that has been lifted elsewhere
		s.gapped, keep = nil, append(slices.Clip(keep), n.Nonce())
	}
	err = n.Sign(func(g policy.Signer) ([]record.Draft, error) {
		unsure = s.stale != nil && g.IsOwner() && c.Role < record.Moderator && !c.alone(g, self)
		return c.draft(g, &s, keep)
	})
	if c.Erase && errors.Is(err, ErrPartial) {
		erase := func(g policy.Signer) ([]record.Draft, error) { return c.erasure(g, &s) }
		err = cmp.Or(n.Sign(erase), onlyErased(err))
	}
	if err != nil {
		return false, err
	}
	return unsure, c.check(n, &s)
}

func (c *RoleChange) draft(g policy.Signer, s *survey, keep []wire.PostID) ([]record.Draft, error) {
	if drop := setOf(c.Drop); c.Role < record.Writer && !c.Erase {
		keep = slices.Concat(keep, s.posts(func(h policy.Header) bool { return c.wrote(h) && !drop[h.Post] && g.State().Stands(h) }))
		keep = append(keep, g.State().ReplacedMarks(s.messages, setOf(keep))...)
	}
	drafts, err := c.set(g, keep)
	if err != nil {
		return nil, err
	}
	raises := len(drafts) > 0 && drafts[0].Kind == record.Grant
	voids := !raises && c.Role < record.Writer
	switch {
	case !raises && s.stale != nil:
		return nil, s.stale
	case voids && s.gapped != nil:
		return nil, s.gapped
	case c.dropStands(g, s, voids):
		return nil, errDrop
	}
	erasure, err := c.erasure(g, s)
	return append(drafts, erasure...), err
}

// dropStands reports whether a dropped post would still be shown.
func (c *RoleChange) dropStands(g policy.Signer, s *survey, voids bool) bool {
	if len(c.Drop) == 0 || c.Erase {
		return false
	}
	keep, seen := setOf(c.Keep), setOf(s.posts(func(policy.Header) bool { return true }))
	shown := setOf(s.posts(func(h policy.Header) bool { return g.State().Stands(h) && !g.State().Redacted(h) }))
	foreign := setOf(s.posts(func(h policy.Header) bool { return !c.wrote(h) }))
	return slices.ContainsFunc(c.Drop, func(post wire.PostID) bool {
		return !keep[post] && (shown[post] || !seen[post]) && (!voids || foreign[post] || g.MustKeep(c.Key, record.ID(post)))
	})
}

// erasure drafts the redaction that Erase asks for.
func (c *RoleChange) erasure(g policy.Signer, s *survey) ([]record.Draft, error) {
	if !c.Erase {
		return nil, nil
	}
	keep := setOf(c.Keep)
	return g.Redact(s.posts(func(h policy.Header) bool { return c.wrote(h) && !keep[h.Post] && !g.State().Redacted(h) }), nil)
}

// check compares the result with the request.
func (c *RoleChange) check(n Node, s *survey) error {
	keep, drop := setOf(c.Keep), setOf(c.Drop)
	return n.Look(func(g policy.Signer) error {
		state, role := g.State(), c.present(g)
		if role > c.Role || role < c.Role && !c.Lowers {
			return errOvertaken
		}
		kept := setOf(s.posts(func(h policy.Header) bool { return keep[h.Post] && state.Stands(h) }))
		foreignStands := false
		for _, h := range s.messages {
			switch {
			case !c.wrote(h) && c.Erase && !keep[h.Post] && state.Stands(h) && !state.Redacted(h):
				foreignStands = true
			case !c.wrote(h) || kept[h.Post]:
			case keep[h.Post] && c.Lowers && c.Role < record.Writer:
				return errKeep
			case !keep[h.Post] && (c.Erase || drop[h.Post] && state.Stands(h)) && !state.Redacted(h):
				return errOvertaken
			}
		}
		if lack := cmp.Or(s.stale, s.gapped); c.Erase && lack != nil {
			return fmt.Errorf("%w; it has set the role, and erased the posts that it has", lack)
		}
		if foreignStands {
			return errPurgeDrop
		}
		return nil
	})
}

// purge stops a spammer before it catches up, with a ban that cannot reach a moderator. The key may have become one
// unseen, and the owner's own ban would then void all that it has done.
func (c *RoleChange) purge(n Node) error {
	var s survey
	self := n.Key()
	// It catches up first if nobody would answer after the ban, or if it lacks posts that it might have to revive.
	asksFirst := c.Key == self || n.AsksOnly(c.Key) || !c.Partial && !n.Whole()
	err := n.Look(func(g policy.Signer) error {
		asksFirst = asksFirst || c.alone(g, self)
		return nil
	})
	if err != nil {
		return err
	}
	if asksFirst {
		s.stale = n.CatchUp(false)
	}
	nonce := n.Nonce()
	keep := slices.Concat(c.Keep, []wire.PostID{policy.PurgeMark, nonce})
	restrain := func(g policy.Signer) ([]record.Draft, error) {
		if c.Partial {
			return g.Lower(c.Key, c.Role, keep)
		}
		return g.Restrain(c.Key, c.Role, keep), nil
	}
	if !asksFirst || s.stale != nil {
		if err := n.Sign(restrain); err != nil {
			return err
		}
	}
	if !asksFirst {
		s.stale = n.CatchUp(false)
	}
	if err := c.scan(n, &s); err != nil {
		return err
	}
	if c.Partial {
		s.stale, s.gapped = nil, nil
	}
	var refusal error
	err = n.Sign(func(g policy.Signer) ([]record.Draft, error) {
		drafts, err := g.Lower(c.Key, c.Role, keep)
		switch {
		case errors.Is(err, policy.ErrRank): // what it wrote before its appointment is to stand again
			refusal = err
			before := g.State().Without(policy.Header{Seat: policy.Seat{Author: c.Key}}, func(r *record.Record) bool { return r.Lists(record.ID(nonce)) })
			return g.Revive(c.Key, s.posts(func(h policy.Header) bool { return c.wrote(h) && before.Stands(h) && !g.State().Stands(h) })), nil
		case err != nil:
			return nil, err
		case s.stale != nil:
			if drafts, _ = restrain(g); c.present(g) == record.Moderator {
				refusal = onlyErased(s.stale)
			}
		}
		erasure, err := c.erasure(g, &s)
		return append(drafts, erasure...), err
	})
	if err := cmp.Or(err, refusal); err != nil {
		return err
	}
	return c.check(n, &s)
}
