package acl_test

import (
	"bytes"
	"crypto/ed25519"
	"errors"
	"io"
	"math/rand/v2"
	"testing"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/folder"
	"kestrel.example/skein/internal/format/fleet"
	"kestrel.example/skein/internal/format/frame"
	"kestrel.example/skein/internal/format/record"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/proto/acl"
	"kestrel.example/skein/internal/proto/acl/policy"
	"kestrel.example/skein/internal/proto/member/holdings/holdingstest"
	"kestrel.example/skein/internal/proto/shared/commits"
	"kestrel.example/skein/internal/proto/shared/pace/pacetest"
	"kestrel.example/skein/internal/store/disk"
	"kestrel.example/skein/internal/store/disk/memdisk"
)

var ownerKey = ed25519.NewKeyFromSeed(bytes.Repeat([]byte{2}, ed25519.SeedSize))

// creator has made a channel, and has no links.
type creator struct {
	acl.Links
	*holdingstest.Member
	guard    *acl.Guard
	pipeline *commits.Pipeline
}

func newCreator(t *testing.T) *creator {
	c := &creator{Member: holdingstest.New(t)}
	c.Settings.Owned = &record.Ownership{}
	c.Settings.Owned.Found(ownerKey, c.Key)
	c.Channel, c.pipeline = c.Settings.Owned.Secret().Channel(), commits.New(c.Disk, disk.NoJournal{}, nil)
	c.Restart()
	c.guard = acl.Open(acl.Config{
		Channel: c.Channel, Key: c.Key, Codec: wire.Direct{}, Rand: rand.New(rand.NewPCG(1, 1)), Out: &pacetest.Sender{},
		FS: c.Disk, Commits: c.pipeline, Store: c.Store, Graph: c.Graph, Settings: &c.Settings,
	}, c, policy.New(c.Settings.Owned.Owner), folder.Records{})
	c.settle()
	return c
}

func (c *creator) Now() mono.Time          { return 0 }
func (c *creator) Touch()                  {}
func (c *creator) StoreClosed() bool       { return false }
func (c *creator) Fleet() *fleet.List      { return nil }
func (c *creator) Move(frame.Move) error   { return nil }
func (c *creator) WatchGaps()              {}
func (c *creator) ReviewGaps()             {}
func (c *creator) RetryLaterIf(err error)  { c.Check(err) }
func (c *creator) Rejudged()               {}
func (c *creator) Signed([]*record.Record) {}
func (c *creator) Readable()               {}

// settle writes all that is due.
func (c *creator) settle() {
	for c.guard.Tick(); c.pipeline.HasWork(); c.guard.Tick() {
		commit := c.pipeline.Begin(0, nil)
		c.Check(commit.Run())
		c.pipeline.Finish(commit)
	}
}

func (c *creator) appoint(key wire.Key) error {
	result := errors.New("the call has not ended")
	c.Check(c.guard.Moderate(ownerKey, func(s policy.Signer) ([]record.Draft, error) { return s.Grant(key, record.Writer) }, func(err error) { result = err }))
	c.settle()
	return result
}

func TestOpenChannelLetsEverybodyWriteAndNobodyModerate(t *testing.T) {
	var open *acl.Guard
	if _, _, err := open.Signer(nil); !errors.Is(err, acl.ErrNotOwned) || !open.MayServe(wire.Key{1}) || open.CheckRole(record.Writer) != nil || open.Deadline() != mono.Never {
		t.Fatalf("a nil guard restricts something, or signs: %v", err)
	}
}

func TestRoleCountsOnlyOnceItsRecordIsStored(t *testing.T) {
	c, key := newCreator(t), wire.Key{1}
	c.Disk.SetHook(func(memdisk.Op, string) error { return io.ErrNoProgress })
	if err := c.appoint(key); !errors.Is(err, io.ErrNoProgress) || c.guard.Fault() == nil || c.guard.MayServe(key) {
		t.Fatalf("on a failing disk the call ends with %v", err)
	}
	c.Disk.SetHook(nil)
	if err := c.appoint(key); err != nil || c.guard.Fault() != nil || !c.guard.MayServe(key) {
		t.Fatalf("on a working disk the call ends with %v", err)
	}
}

func TestMessageOfAStrangerStaysParked(t *testing.T) {
	c := newCreator(t)
	b := c.Write()
	if c.Take(b); c.Store.Has(b.ID) || !c.Holds(b.ID) || !c.guard.AwaitsPass(b.Publisher) {
		t.Fatal("it does not wait for its author's pass")
	}
	if _, err := c.guard.ForHandOvers(wire.Direct{}).Parse(c.Channel, b.Raw); !errors.Is(err, policy.ErrForbidden) {
		t.Fatalf("its hand-over gets %v", err)
	}
}

func TestAModeratorCannotSignPastItsQuota(t *testing.T) {
	c, posts := newCreator(t), make([]wire.PostID, record.MaxList)
	for call := range 17 {
		for i := range posts {
			posts[i] = wire.PostID{byte(call), byte(i >> 8), byte(i)}
		}
		err := c.guard.Moderate(nil, func(s policy.Signer) ([]record.Draft, error) { return s.Redact(posts, nil) }, func(error) {})
		if errors.Is(err, policy.ErrForbidden) != (call == 16) {
			t.Fatalf("after %d MB of records the call gets %v", call, err)
		}
		if call == 0 { // stored records and those that wait count alike
			c.settle()
		}
	}
}

// The app has the messages from before a rejoin or a restore, and the member list comes last.
func TestARedactionCountsBeforeTheAuthorsJoinHasCome(t *testing.T) {
	c, sam, erased, other := newCreator(t), wire.Key{1}, wire.PostID{1}, wire.PostID{2}
	c.Check(c.guard.Moderate(nil, func(s policy.Signer) ([]record.Draft, error) { return s.Redact([]wire.PostID{erased}, nil) }, c.Check))
	c.settle()
	for post, want := range map[wire.PostID]acl.Verdict{erased: {Erased: true}, other: {Unknown: true}} {
		if got := c.guard.Judge(policy.Header{Seat: policy.Seat{Author: sam}, Post: post}); got != want {
			t.Errorf("post %d is %+v, want %+v", post[0], got, want)
		}
	}
}

// The author's Join is void, and so never comes.
func TestAStoredMessageOfAKeyThatARevocationHasShutOut(t *testing.T) {
	c, invite, h := newCreator(t), wire.Key{2}, policy.Header{Seat: policy.Seat{Author: wire.Key{1}}}
	c.Check(c.guard.Moderate(nil, func(s policy.Signer) ([]record.Draft, error) {
		drafts, err := s.Invite(invite, record.Writer)
		h.Under = drafts[0].Sign(c.Channel).ID.Ref()
		return drafts, err
	}, c.Check))
	c.settle()
	c.Check(c.guard.Moderate(nil, func(s policy.Signer) ([]record.Draft, error) { return s.Revoke(invite, nil) }, c.Check))
	c.settle()
	if got := c.guard.Judge(h); got != (acl.Verdict{Void: true}) {
		t.Errorf("its verdict is %+v, want void", got)
	}
}
