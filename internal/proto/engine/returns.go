package engine

import (
	"slices"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/folder"
	"kestrel.example/skein/internal/format/cut"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/proto/member/batch"
	"kestrel.example/skein/internal/proto/member/outbox"
	"kestrel.example/skein/internal/proto/member/recovery"
)

// returning is the state of the messages that the folder had forgotten, and gets back from other members.
type returning struct {
	returns  *recovery.Returns
	returned *outbox.Returned
}

func (c *Channel) openReturning() {
	c.returned = outbox.NewReturned(c.queue, c.log())
	c.returns = recovery.NewReturns(c.now(), (*recoverer)(c), c.store, &c.settings.Membership, c.returned)
}

// boundReturns follows a recovery. It also follows a start, since a folder of release 0fe3b940 has no such bound.
func (c *Channel) boundReturns() {
	if !c.isRecovering() {
		c.returns.Recovered(folder.Written{Height: c.store.Top(), Date: uint64(c.node.config.Wall().UnixMilli())})
	}
}

// noticeOwn starts a recovery if a bundle that has arrived holds a message that this folder sent and has forgotten.
func (c *Channel) noticeOwn(b *wire.Bundle) {
	key := c.node.Key()
	for i := range b.Messages {
		m := &b.Messages[i]
		if m.Author != key || !c.held.Forgot(m.ID) {
			continue
		}
		if c.settings.Wrote(m, key) {
			c.recovery.FoundOwn(c.now(), c.lastWritten(), m.ID)
		}
		if c.early.InChain(m) || c.settings.Wrote(m, key) {
			c.early.Forgotten(m)
		}
	}
	if c.early.Len() > 0 && c.InOutbox(b.ID) == nil && !c.store.Has(b.ID) {
		c.early.Arrived(b)
	}
}

// noticeOwnIn looks for the same in a borrowed cut.
func (c *Channel) noticeOwnIn(borrowed cut.Cut) {
	if c.early.Outrun(borrowed) {
		c.recovery.FoundOwn(c.now(), c.lastWritten())
	}
}

// lastWritten describes the last message that the folder knows it has sent.
func (c *Channel) lastWritten() folder.Written {
	b := c.outbox.Last()
	if b == nil {
		note, _ := folder.LoadLastSent(c.node.config.FS, c.id) // without it, nothing counts as overtaken
		if b = c.store.Get(note.ID); b == nil {
			return folder.Written{Height: note.ID.Height}
		}
	}
	return folder.Written{Height: b.ID.Height, Date: b.Messages[0].Date}
}

// noteSent takes a new message. Until its first comparison, the member cannot know whether it is an older copy.
func (c *Channel) noteSent(b *wire.Bundle) {
	c.dropListed()
	c.recovery.Wrote(folder.Written{Height: b.ID.Height, Date: b.Messages[0].Date})
	if c.early.Wrote(b.ID); !c.syncer.Finished(1) && c.early.Len() < defaultOutboxLimit {
		c.early.Add(b)
	}
}

// republishEarly packs the messages that an older copy sent before it knew itself for one. A member from now fetches this
// bundle and delivers them, and one that has trimmed that far reports them.
func (c *Channel) republishEarly() {
	sent := c.early
	c.early, c.chain.Last, c.chain.At = recovery.Early{}, wire.ID{}, mono.LongAgo
	early := slices.DeleteFunc(sent.Unshared(), func(b *wire.Bundle) bool { return !c.store.Durable(b.ID) || len(b.Raw) > wire.MaxPayload })
	for len(early) > 0 {
		count := sent.Fitting(early)
		b := c.chain.Pack(c.now(), nil, early[:count])
		if sent.MayRepeat(early[0]) {
			b = wire.Repeating.Pack(c.ID(), c.node.key, b.Parents, batch.MessagesOf(early[:count]))
		}
		c.retryLaterIf(c.publishOnceSynced(b))
		c.chain.Last, c.chain.At, early = b.ID, c.now(), early[count:]
	}
}

// prepareReturns is called before any bundle enters the log. If it fails, the bundle must wait.
func (c *Channel) prepareReturns(b *wire.Bundle) error {
	for i := range b.Messages {
		m := &b.Messages[i]
		if !(*recoverer)(c).HasReturned(m) {
			continue
		}
		if !c.store.Has(m.ID) && c.recovery.Returned(m, c.store.Overtaken(b, m)) {
			c.emit(Event{Kind: StatusChanged})
		}
		if !c.returns.MayBeForgotten(m) {
			continue
		}
		if err := c.returns.Admit(c.now(), m.ID, c.writer.SettingsErr()); err != nil {
			return err
		}
	}
	return nil
}

func (c *Channel) tickReturns() {
	if c.returned.Deadline() > c.now() {
		return
	}
	c.returned.Tick(c.now(), c.peers(), c.unreached())
	c.returns.Review(c.now())
	c.needLinks()
}

func (r *recoverer) ConfirmedAgain(ids []wire.ID) {
	c := (*Channel)(r)
	for _, id := range ids {
		c.emit(Event{Kind: Confirmed, ID: id})
	}
	if c.limited() {
		c.planUpkeep(0)
	}
}
