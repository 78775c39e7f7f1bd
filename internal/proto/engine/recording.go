package engine

import (
	"crypto/ed25519"
	"errors"
	"fmt"
	"slices"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/format/frame"
	"kestrel.example/skein/internal/format/record"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/proto/commits"
	"kestrel.example/skein/internal/proto/minutes"
	"kestrel.example/skein/internal/proto/policy"
	"kestrel.example/skein/internal/store"
)

// ErrNotOwned means that a call makes sense only in an owned channel.
var ErrNotOwned = fmt.Errorf("%w: the channel has no owner, and so no roles", policy.ErrForbidden)

// recording is the state of the writing of an owned channel's records.
type recording struct {
	// signed holds those that the app has made, and signers its calls that wait for them.
	signed  []*record.Record
	signers []func(error)
	writing bool
	// writeErr is why the last write failed. The next is at retryAt.
	writeErr error
	retryAt  mono.Time
	// stale is true if records have come that the channel has yet to act on.
	stale bool
	// erasing counts the book's unerased Redacts that the store has been given.
	erasing int
}

// Found signs the first records of a new channel. It may run on any goroutine.
func (n *Node) Found(ownership *record.Ownership, owner ed25519.PrivateKey) {
	ownership.Found(owner, n.key)
}

// useInvite joins by the invite in the settings, if that gives a better role than the member has.
func (o *owned) useInvite() {
	c := o.c
	ownership := c.settings.Owned
	records := ownership.Records(c.id)
	if len(records) > 0 && c.Role() < records[len(records)-1].Role {
		records = append(records, ownership.Join(c.id, c.node.key))
	}
	if records = slices.DeleteFunc(records, func(r *record.Record) bool { return !o.Take(r, true) }); len(records) > 0 {
		o.exchange.Added(c.now(), records)
	}
}

// SetInvite replaces the invite in the settings of an owned channel.
func (c *Channel) SetInvite(ownership *record.Ownership) {
	c.amend(func(s *Settings) { s.Owned = ownership })
}

// rejoin follows a change of the invite in the settings.
func (o *owned) rejoin() {
	if o != nil {
		o.useInvite()
	}
}

func (o *owned) writeAt() mono.Time {
	switch {
	case o.writing || !o.book.Dirty() && len(o.signers) == 0 && o.writeErr == nil:
		return mono.Never
	case len(o.signers) > 0:
		return o.c.now()
	}
	return max(o.retryAt, o.c.now())
}

func (o *owned) deadline() mono.Time {
	switch {
	case o == nil:
		return mono.Never
	case o.stale || o.erasingDue():
		return o.c.now()
	}
	if o.c.cutting { // the store is opened anew
		o.erasing = 0
	} else {
		o.book.EndsAt(o.c.End())
	}
	return min(o.exchange.Deadline(), o.writeAt())
}

func (o *owned) tick() {
	if o == nil {
		return
	}
	c := o.c
	if o.exchange.Tick(c.now()); o.stale {
		o.useInvite()
		o.stale = false
		if c.graph.Rejudge(); c.graph.Copies() > 0 {
			c.watchGaps()
		}
		if m := o.book.Move(); m != nil && m.Edition != c.settings.Move.Edition {
			_ = c.move(frame.Move{Edition: m.Edition, List: m.Introducers}) // a bad list changes nothing
		}
		c.emit(Event{Kind: Rejudged})
	}
	if o.erasingDue() {
		o.erase()
	}
	if o.writeAt() <= c.now() {
		o.writing = true
		c.node.commits.Enqueue(o.planWrite)
	}
}

func (o *owned) erasingDue() bool {
	return !o.c.cutting && (o.erasing < len(o.book.Unerased()) || o.erasing > 0 && !o.c.store.Redacting())
}

func (o *owned) erase() {
	unerased := o.book.Unerased()
	for _, id := range unerased[o.erasing:] {
		if pick := o.book.Erases(id); pick != nil {
			o.c.store.Redact(o.book.Posts(id), pick)
		}
	}
	if o.erasing = len(unerased); !o.c.store.Redacting() {
		o.erasing = 0
		o.book.Erased()
	}
}

// planWrite puts a change at the log's durable end, which stays where it is until the same commit has stored the change.
func (o *owned) planWrite() *commits.Task {
	c, signers := o.c, o.signers
	if c.left {
		notify(signers, ErrLeft)
		return nil
	}
	w, fsys := o.book.Begin(c.End(), c.node.rand.Uint64(), o.signed), c.node.config.FS
	o.signed, o.signers = nil, nil
	var size int64
	run := func() (err error) {
		size, err = w.Save(fsys, c.id)
		return err
	}
	return &commits.Task{Run: run, Finish: func(err error) {
		c.touch()
		o.writing, o.writeErr = false, err
		if o.book.Finish(w, size, err); err == nil {
			o.written(w)
		} else {
			o.retryAt = c.now().Add(diskRetry)
		}
		if err == nil && len(w.Signed) > 0 && o.book.Changing() { // they wait for the change too
			o.signers, signers = append(signers, o.signers...), nil
		}
		notify(signers, err)
	}}
}

func (o *owned) written(w *minutes.Write) {
	c := o.c
	for _, r := range slices.Concat(w.Saved, w.Signed) {
		c.graph.Pass(r.Subject)
	}
	if !c.cutting {
		c.retryLaterIf(c.graph.Retry())
	}
	if len(w.Signed) > 0 {
		o.stale = true
		o.exchange.Added(c.now(), w.Signed)
	}
	if o.erasingDue() {
		o.erase()
	}
	if w.Change != nil || slices.ContainsFunc(w.Saved, func(r *record.Record) bool { return r.Kind == record.Grant }) {
		c.emit(Event{Kind: Rejudged})
	}
	c.emit(Event{Kind: Readable})
}

func (o *owned) fault() error {
	if o == nil {
		return nil
	}
	return o.writeErr
}

// ask has upToDate wait for the neighbours' present records.
func (o *owned) ask() {
	if o != nil {
		o.exchange.Ask(o.c.now())
	}
}

// upToDate leaves out the joins, which a message fetches if it needs one.
func (o *owned) upToDate() bool {
	return o == nil || o.exchange.Synced(record.OfJoins) && !o.book.Changing()
}

// RecordsStatus reports whether the member has all the records that its neighbours have, and whether it has refused any for want of room.
func (c *Channel) RecordsStatus() (synced, full bool) {
	return c.owned != nil && c.owned.exchange.Synced(record.Tiers), c.owned != nil && c.owned.book.Full
}

// Policy returns the channel's records, for reading.
func (c *Channel) Policy() (*policy.State, error) {
	if c.owned == nil {
		return nil, ErrNotOwned
	}
	return c.owned.book.State, nil
}

// Moderate signs what draft returns with the owner's key, or if that is nil with the node's, and calls done once the records
// are stored and count. Done is never called if the node closes first.
func (c *Channel) Moderate(now mono.Time, owner ed25519.PrivateKey, draft func(policy.Signer) ([]record.Draft, error), done func(error)) {
	c.node.now = now
	signer, key, err := c.Signer(owner)
	var drafts []record.Draft
	if err == nil {
		drafts, err = draft(signer)
	}
	if err != nil {
		done(err)
		return
	}
	o := c.owned
	for _, d := range drafts {
		o.signed = append(o.signed, d.Sign(c.id, key))
	}
	o.signers = append(o.signers, forApp(done))
	c.touch()
	c.node.settle()
}

// Signer returns who would sign for Moderate, or why nobody can.
func (c *Channel) Signer(owner ed25519.PrivateKey) (policy.Signer, ed25519.PrivateKey, error) {
	key := owner
	switch {
	case c.owned == nil:
		return policy.Signer{}, nil, ErrNotOwned
	case owner == nil:
		key = c.node.key
	case len(owner) != ed25519.PrivateKeySize || wire.KeyOf(ed25519.NewKeyFromSeed(owner.Seed())) != c.settings.Owned.Owner:
		return policy.Signer{}, nil, fmt.Errorf("%w: that is not the key of the channel's owner", policy.ErrForbidden)
	}
	signer, err := c.owned.book.Signer(wire.KeyOf(key))
	return signer, key, err
}

// Verdict is what the records say of a message. It is zero in an open channel.
type Verdict struct {
	Void, Erased bool
	// Unknown is true if its pass is not held.
	Unknown bool
}

// Judge returns a message's verdict.
func (c *Channel) Judge(h policy.Header) Verdict {
	switch o := c.owned; {
	case o == nil:
		return Verdict{}
	case !o.book.HasPass(h.Seat):
		return Verdict{Unknown: true}
	default:
		stored := o.book.ForApp(h)
		return Verdict{Void: !stored.Stands(h), Erased: stored.Redacted(h)}
	}
}

// Place returns where a reader is that has a position from the app.
func (c *Channel) Place(p store.Position) minutes.Place {
	if p = c.fromStart(p); c.owned == nil || c.left {
		return minutes.Place{In: p, Room: ^uint64(0)}
	}
	return c.owned.book.Locate(p, c.First())
}

// Start is First for an app, which reads changes too.
func (c *Channel) Start() store.Position {
	if c.owned == nil {
		return c.First()
	}
	return c.owned.book.Start(c.First())
}

var errPassLost = errors.Join(store.ErrDamaged, errors.New("the record that admits a message's author is being fetched again"))

// checkPasses fails if damage to the files of the records has left a message of the log without its pass.
func (o *owned) checkPasses(entries []store.Entry) (err error) {
	if o == nil {
		return nil
	}
	for _, e := range entries {
		if seat := policy.HeaderOf(e.Message).Seat; !o.book.HasPass(seat) {
			o.exchange.NeedPass(o.c.now(), seat, nil)
			err = errPassLost
		}
	}
	return err
}
