package acl

import (
	"crypto/ed25519"
	"crypto/sha256"
	"fmt"
	"slices"
	"time"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/folder"
	"kestrel.example/skein/internal/format/record"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/proto/acl/acllog"
	"kestrel.example/skein/internal/proto/acl/policy"
	"kestrel.example/skein/internal/proto/shared/commits"
)

// retryAfter is how soon a write that failed is tried again.
const retryAfter = 250 * time.Millisecond

// writes is the state of the writing of the records.
type writes struct {
	// signed holds those that the app has made, and signers its calls that wait for them.
	signed  []*record.Record
	signers []func(error)
	// storing holds those of the write that is under way.
	storing []*record.Record
	// writing is true from the planning of a write until its end.
	writing bool
	// left is set once the member has left the channel.
	left error
	// writeErr is why the last write failed. The next is at retryAt.
	writeErr error
	retryAt  mono.Time
	// erasing counts the ACL log's unerased Redacts that the store has been given.
	erasing    int
	stragglers stragglers
}

// Signer returns who would sign for Moderate, or why nobody can.
func (g *Guard) Signer(owner ed25519.PrivateKey) (policy.Signer, ed25519.PrivateKey, error) {
	key := owner
	switch {
	case g == nil:
		return policy.Signer{}, nil, ErrNotOwned
	case owner == nil:
		key = g.config.Key
	case len(owner) != ed25519.PrivateKeySize || wire.KeyOf(ed25519.NewKeyFromSeed(owner.Seed())) != g.config.Settings.Owned.Owner:
		return policy.Signer{}, nil, fmt.Errorf("%w: that is not the key of the channel's owner", policy.ErrForbidden)
	}
	signer, err := g.aclLog.Signer(wire.KeyOf(key))
	if owner != nil {
		signer = signer.With(policy.Deputies{Channel: g.config.Channel, Node: g.self(), Spare: wire.KeyOf(spareKey(owner))})
	}
	return signer, key, err
}

// spareKey returns the owner's deputy for a node that is no moderator.
func spareKey(owner ed25519.PrivateKey) ed25519.PrivateKey {
	seed := sha256.Sum256(append([]byte("skein/5 deputy "), owner.Seed()...))
	return ed25519.NewKeyFromSeed(seed[:])
}

// Moderate signs what draft returns with the owner's key, or if that is nil with the node's. Unless it fails, done is
// called once the records are stored and count.
func (g *Guard) Moderate(owner ed25519.PrivateKey, draft func(policy.Signer) ([]record.Draft, error), done func(error)) error {
	records, err := g.sign(owner, draft)
	if err == nil {
		g.signed, g.signers = append(g.signed, records...), append(g.signers, done)
	}
	return err
}

// sign returns those of the drafted records that are new.
func (g *Guard) sign(owner ed25519.PrivateKey, draft func(policy.Signer) ([]record.Draft, error)) (records []*record.Record, err error) {
	signer, key, err := g.Signer(owner)
	if err != nil {
		return nil, err
	}
	drafts, err := draft(signer)
	if err != nil {
		return nil, err
	}
	_, own := g.aclLog.Role(g.self())
	for _, d := range drafts {
		var r *record.Record
		switch d.Under {
		case signer.Under:
			r = d.Sign(g.config.Channel, key)
		case own:
			r = d.Sign(g.config.Channel, g.config.Key)
		default:
			r = d.Sign(g.config.Channel, spareKey(owner))
		}
		if !g.aclLog.Has(r.ID) {
			records = append(records, r)
		}
	}
	return records, g.aclLog.CheckQuota(slices.Concat(g.storing, g.signed, records))
}

// Leave ends all writing. Calls of Moderate that wait for a write get why.
func (g *Guard) Leave(why error) {
	if g != nil {
		g.left = why
	}
}

func (g *Guard) writeAt() mono.Time {
	switch {
	case g.writing:
	case len(g.signers) > 0:
		return g.now()
	case g.aclLog.Dirty() || g.writeErr != nil:
		return max(g.retryAt, g.now())
	case g.purging():
		return g.stragglers.due
	case g.sweptDue():
		return g.now()
	}
	return mono.Never
}

// planWrite puts a change at the log's durable end, which stays where it is until the same commit has stored the change.
func (g *Guard) planWrite() *commits.Task {
	signers := g.signers
	if g.left != nil {
		commits.Notify(signers, g.left)
		return nil
	}
	if g.noteSwept(); g.purging() && g.stragglers.due <= g.now() {
		g.signed = append(g.signed, g.redactStragglers()...)
	}
	w := g.aclLog.Begin(g.config.Store.End(), g.config.Rand.Uint64(), g.signed)
	g.storing, g.signed, g.signers = g.signed, nil, nil
	var size int64
	run := func() (err error) {
		size, err = w.Save(g.config.FS, g.config.Channel)
		return err
	}
	if save, reserve := run, g.config.Store.Reserve(); w.Change != nil { // spam may be what has filled the disk
		run = func() error { return folder.Borrowing(reserve, save) }
	}
	return &commits.Task{Run: run, Finish: func(err error) {
		g.member.Touch()
		g.storing, g.writing, g.writeErr = nil, false, err
		if g.aclLog.Finish(w, size, err); err == nil {
			g.written(w)
		} else {
			g.retryAt = g.now().Add(retryAfter)
		}
		if err == nil && len(w.Signed) > 0 && g.aclLog.Changing() { // they wait for the change too
			g.signers, signers = append(signers, g.signers...), nil
		}
		commits.Notify(signers, err)
	}}
}

func (g *Guard) written(w *acllog.Write) {
	for _, r := range slices.Concat(w.Saved, w.Signed) {
		g.config.Graph.Pass(r.Subject)
	}
	if !g.member.StoreClosed() {
		g.member.RetryLaterIf(g.config.Graph.Retry())
	}
	if len(w.Signed) > 0 {
		g.stale = true
		g.exchange.Added(g.now(), w.Signed)
		g.member.Signed(w.Signed)
	}
	if g.reviewStragglers(); g.erasingDue() {
		g.erase()
	}
	if w.Change != nil || slices.ContainsFunc(w.Saved, func(r *record.Record) bool { return r.Kind == record.Grant }) {
		g.member.Rejudged()
	}
	g.member.Readable()
}

func (g *Guard) erasingDue() bool {
	return !g.member.StoreClosed() && (!g.stragglers.resumed || g.erasing < len(g.aclLog.Unerased()) || g.erasing > 0 && !g.config.Store.Redacting())
}

func (g *Guard) erase() {
	g.resumeSweeping()
	unerased := g.aclLog.Unerased()
	for _, id := range unerased[g.erasing:] {
		if pick := g.aclLog.Erases(id); pick != nil {
			g.config.Store.Redact(g.aclLog.Posts(id), pick)
			g.noteRedacted(g.aclLog.Posts(id))
			g.dropParts()
		}
	}
	if g.erasing = len(unerased); !g.config.Store.Redacting() {
		g.erasing = 0
		g.aclLog.Erased()
	}
}

// dropParts deletes the stored starts of long bundles, which cannot be read to see whose texts they hold.
func (g *Guard) dropParts() {
	stored := g.config.Settings.Fleet.Thin
	if thin := stored.Without(func(wire.ID) bool { return true }); thin != stored {
		g.config.Amend(func(s *folder.Settings) { s.Fleet.Thin = thin })
	}
}

// Fault returns why the records could not be written, until they are.
func (g *Guard) Fault() error {
	if g == nil {
		return nil
	}
	return g.writeErr
}

// Bytes returns what they take on disk.
func (g *Guard) Bytes() int64 {
	if g == nil {
		return 0
	}
	return g.aclLog.Bytes()
}
