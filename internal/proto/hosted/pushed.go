package hosted

import (
	"slices"
	"time"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/folder"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/proto/commits"
	"kestrel.example/skein/internal/proto/policy"
	"kestrel.example/skein/internal/proto/push"
	"kestrel.example/skein/internal/proto/visit"
	"kestrel.example/skein/internal/store"
)

// newestLooked is how many of the last entries are looked at for one to push.
const newestLooked = 32

// pushed is a channel as its pusher sees it.
type pushed struct{ *Channel }

func (p pushed) ID() wire.ChannelID  { return p.config.ID }
func (p pushed) Wall() time.Time     { return p.config.Wall() }
func (p pushed) End() uint64         { return p.config.Store.End().Index }
func (p pushed) Heads() []wire.ID    { return p.config.Store.DurableHeads() }
func (p pushed) Had(id wire.ID) bool { return p.config.Store.Had(id) }
func (p pushed) Touch()              { p.member.Touch() }

func (p pushed) Informed() bool { return p.config.Seats.Informed(p.config.ID) }

func (p pushed) Serves(device wire.Key) bool { return p.config.Guard.MayServe(device) }

func (p pushed) Knows(device wire.Key) bool { return !p.config.Guard.AwaitsPass(device) }

// Shows goes by the records that have yet to reach the disk too.
func (p pushed) Shows(m *wire.Message) bool {
	state, open := p.config.Guard.Policy()
	h := policy.HeaderOf(m)
	return open != nil || state.HasPass(h.Seat) && state.Stands(h) && !state.Redacted(h)
}

func (p pushed) Newest(after, upTo uint64) (news []push.Entry) {
	end := p.config.Store.End()
	// A damaged record is mended in time, and the next message's push stands for it.
	entries, _ := p.config.Store.ReadBefore(end, make([]store.Entry, 0, min(end.Index-after, end.Index-upTo+newestLooked)))
	before := p.config.Store.First()
	if len(entries) > 0 {
		before = entries[len(entries)-1].Position
	}
	last, _ := p.config.Store.Read(before, make([]store.Entry, 0, 1))
	for _, e := range slices.Backward(append(entries, last...)) {
		if index := e.Position.Index; index > after && index <= upTo && !e.Repeat && !e.Message.Erased() && p.Shows(e.Message) {
			news = append(news, push.Entry{Index: index, Message: e.Message, Arrived: e.Arrived})
		}
	}
	return news
}

func (p pushed) Seat() (int, bool) {
	return p.SeatOf(p.config.Keeper.Key()), p.config.Seats.Acts(p.config.ID)
}

func (p pushed) Ask(now mono.Time, seat int, question []byte, done func(mono.Time, []byte)) func() {
	call := visit.ConferCall(p.config.Secret, p.config.Keeper.Key(), p.config.Seats.List().Seats(p.config.ID)[seat], question, done)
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
