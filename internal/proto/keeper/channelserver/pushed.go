package channelserver

import (
	"iter"
	"slices"
	"time"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/folder"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/proto/acl/policy"
	"kestrel.example/skein/internal/proto/feed/push"
	"kestrel.example/skein/internal/proto/feed/rpc"
	"kestrel.example/skein/internal/proto/shared/commits"
	"kestrel.example/skein/internal/store"
)

// newestShown is how many messages of one author are passed over in search of another's, which that author is owed.
const newestShown = 1024

// pushed is a channel as its pusher sees it.
type pushed struct{ *Channel }

func (p pushed) ID() wire.ChannelID  { return p.config.ID }
func (p pushed) Wall() time.Time     { return p.config.Wall() }
func (p pushed) End() uint64         { return p.config.Store.End().Index }
func (p pushed) Heads() []wire.ID    { return p.config.Store.DurableHeads() }
func (p pushed) Had(id wire.ID) bool { return p.config.Store.Had(id) }

func (p pushed) Get(id wire.ID) *wire.Bundle { return p.config.Store.Get(id) }

func (p pushed) Index(id wire.ID) uint64 {
	e, _ := p.config.Store.Entry(id) // one that cannot be read has no place
	return e.Position.Index
}
func (p pushed) Touch() { p.member.Touch() }

func (p pushed) Informed() bool { return p.config.Seats.Informed(p.config.ID) }

func (p pushed) Full() bool { return p.member.RefusesDeposit().Lasts() }

func (p pushed) Serves(device wire.Key) bool { return p.config.Guard.MayServe(device) }

func (p pushed) Knows(device wire.Key) bool { return !p.config.Guard.AwaitsPass(device) }

// Shows goes by the records that have yet to reach the disk too.
func (p pushed) Shows(h policy.Header) bool {
	state, open := p.config.Guard.Policy()
	return open != nil || state.HasPass(h.Seat) && state.Stands(h) && !state.Redacted(h)
}

func (p pushed) Newest(after, upTo uint64) (news []push.Entry) {
	shown := 0
	for e := range p.backFrom(min(upTo, p.End()), after) {
		if e.Repeat || e.Message.Erased() || !p.Shows(policy.HeaderOf(e.Message)) {
			continue
		}
		if shown++; len(news) == 0 || e.Message.Author != news[0].Message.Author {
			news = append(news, p.entry(e))
		}
		if len(news) == 2 || shown == newestShown {
			break
		}
	}
	return news
}

func (p pushed) Entries(after, upTo uint64) ([]push.Entry, error) {
	stored, err := p.config.Store.ReadRange(after, upTo)
	entries := make([]push.Entry, len(stored))
	for i, e := range stored {
		entries[i] = p.entry(e)
	}
	return entries, err
}

func (p pushed) entry(e store.Entry) push.Entry {
	return push.Entry{Index: e.Position.Index, Message: e.Message, Arrived: p.Wall().Add(-p.config.Store.Since(e)), Repeat: e.Repeat}
}

// backFrom yields the log's entries from an index down to that after another. A damaged record is mended in time, and the next message's push stands for it.
func (p pushed) backFrom(index, after uint64) iter.Seq[store.Entry] {
	return func(yield func(store.Entry) bool) {
		if index <= max(after, p.config.Store.First().Index) {
			return
		}
		last, err := p.config.Store.EntryAt(index)
		for page := []store.Entry{last}; err == nil && len(page) > 0; {
			for _, e := range slices.Backward(page) {
				if !yield(e) || e.Position.Index == after+1 {
					return
				}
			}
			count := min(uint64(4*len(page)), newestShown, page[0].Position.Index-1-after)
			page, err = p.config.Store.ReadBefore(page[0].Position, make([]store.Entry, 0, count))
		}
	}
}

func (p pushed) Seat() (int, bool) {
	return p.SeatOf(p.config.Keeper.Key()), p.config.Seats.Acts(p.config.ID)
}

func (p pushed) Ask(now mono.Time, seat int, question []byte, done func(mono.Time, []byte)) func() {
	call := rpc.ConferCall(p.config.Secret, p.config.Keeper.Key(), p.config.Seats.List().Seats(p.config.ID)[seat], question, done)
	p.config.Calls.Call(now, call)
	return func() { p.config.Calls.Cancel(call) }
}

func (p pushed) Load() ([][]byte, error) { return folder.LoadSubscriptions(p.config.FS, p.config.ID) }

func (p pushed) Save(rows [][]byte, anew bool, done func(mono.Time, error)) {
	p.config.Commits.Enqueue(func() *commits.Task {
		if p.closed {
			return nil
		}
		file := folder.Records{Entries: rows, Size: p.filed}
		if anew {
			file.Size = 0
		}
		run := func() (err error) {
			file.Size, err = file.SaveSubscriptions(p.config.FS, p.config.ID)
			return err
		}
		return &commits.Task{Run: run, Finish: func(err error) {
			if p.filed = file.Size; err == nil && !p.closed {
				p.config.Seats.Stored(p.config.ID)
			}
			done(p.member.Now(), err)
		}}
	})
}
