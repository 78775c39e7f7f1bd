// Package push has a channel's keepers tell sleeping phones of new messages: at least once, and mostly just once. Keepers
// run it. Phones use only its types for subscriptions and answers.
//
// Each keeper has the channel's table of subscriptions, and knows how far its own log has been pushed. The one that acts
// pushes as soon as a sibling has the news too. The others ask it how far it has come, and push themselves if it does not.
//
// A subscription asks either for the channel's newest message (sweep.go), or for each message that mentions its key (mentionlog.go).
package push

import (
	"time"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/proto/acl/policy"
)

// MaxText is the longest text of a push, which Web Push's encryption makes 4,096 bytes.
const MaxText = 3993

// Push is one notification.
type Push struct {
	Target
	Channel wire.ChannelID
	// ID is that of the newest message which another key has written. It stands for all earlier ones too.
	ID   wire.ID
	Text []byte
	// Mention is true if the message mentions the device's key. It then stands only for itself, and no later push may replace it.
	Mention bool
	// First is true if it is the channel's first since the device's last visit, or the first of its mention. The device can do without the others.
	First bool
}

// Outcome is what has become of a push.
type Outcome uint8

const (
	// Sent means that the gateway has taken it.
	Sent Outcome = iota
	// Later means that the gateway cannot take it just now, and Unanswered that it has not said so. Both may pass by themselves.
	Later
	Unanswered
	// Refused means that somebody must first mend something, such as the token.
	Refused
	// Gone means that its endpoint is no more.
	Gone
)

// Result is an outcome, and what the gateway has said with it.
type Result struct {
	Outcome
	// Wait is how long it asks to be spared the next try.
	Wait time.Duration
	// Cause says why the push was not sent. It names no endpoint, since those are secrets.
	Cause string
}

// Gateway is the operator's push service.
type Gateway interface {
	// Accepts reports whether a target is at this gateway, and can be pushed to.
	Accepts(target Target) bool
	// Post may wait, and runs on many goroutines at once.
	Post(push Push) Result
}

const textVersion = 1

// textOf returns the text of a push:
//
//	0x01 | channel[16] | ID | length, the message as a solo bundle, or 0 if that is too long
func textOf(channel wire.ChannelID, m *wire.Message) []byte {
	text, raw := textHead(channel, m.ID), m.Alone().Raw
	if len(text)+2+len(raw) > MaxText {
		raw = nil
	}
	return appendSized(text, raw)
}

func textHead(channel wire.ChannelID, id wire.ID) []byte {
	return wire.AppendID(append([]byte{textVersion}, channel[:]...), id)
}

// ShortText returns the text with the ID alone, for a gateway that finds the whole too long.
func (p Push) ShortText() []byte { return appendSized(textHead(p.Channel, p.ID), nil) }

// ParseText returns the message of a push, verified, or only its ID.
func ParseText(text []byte) (channel wire.ChannelID, id wire.ID, m *wire.Message, err error) {
	r := wire.NewReader(text)
	if r.Byte() != textVersion {
		r.Fail()
	}
	r.Fill(channel[:])
	id = r.ID()
	raw := r.Sized()
	if r.Err() != nil || len(raw) == 0 {
		return channel, id, nil, r.Err()
	}
	b, err := wire.Parse(channel, raw)
	if err != nil || b.ID != id || !b.Solo() || !(wire.Direct{}).Verify(b) {
		return channel, id, nil, wire.ErrMalformed
	}
	return channel, id, &b.Messages[0], nil
}

// Channel is a keeper's channel, as its pusher sees it.
type Channel interface {
	ID() wire.ChannelID
	Wall() time.Time
	// End counts the entries of the log on disk, and Heads returns its heads.
	End() uint64
	Heads() []wire.ID
	Had(id wire.ID) bool
	// Get returns a bundle of the log, or a message as a solo bundle, or nil.
	Get(id wire.ID) *wire.Bundle
	// Index returns a message's place in the log, or 0.
	Index(id wire.ID) uint64
	// Newest returns the last message between two ends of the log that an app would show, and then the last by another author.
	Newest(after, upTo uint64) []Entry
	// Entries returns all those between two ends of the log that are not trimmed, or only the first of them if a read fails.
	Entries(after, upTo uint64) ([]Entry, error)
	// Shows is false for a message that has since become void or been redacted.
	Shows(h policy.Header) bool
	// Serves is false for a key that is banned, or whose join the keeper has yet to get. Knows is false for the latter.
	Serves(device wire.Key) bool
	Knows(device wire.Key) bool
	// Informed is false while the keeper may lack a ban, a redaction or a subscription's end that its siblings have.
	Informed() bool
	// Full reports whether a quota is used up, which the table counts against.
	Full() bool
	// Seat returns this keeper's seat, or -1, and whether it is the first that is alive.
	Seat() (seat int, acts bool)
	// Ask calls the keeper in another seat, which answers by Pusher.Confer. Done gets nil if it refuses.
	Ask(now mono.Time, seat int, question []byte, done func(now mono.Time, answer []byte)) (cancel func())
	// Load reads the table's file.
	Load() (rows [][]byte, err error)
	// Save adds rows to the table's file, or with anew replaces it, and then calls done.
	Save(rows [][]byte, anew bool, done func(now mono.Time, err error))
	// Touch has the owner look at Deadline.
	Touch()
}

// Pusher is one keeper's part in one channel's pushes.
type Pusher struct {
	channel Channel
	sender  *Sender
	table   table
	due     mono.Time
	// idle is true on a keeper that has no gateway for now.
	idle     bool
	compared comparison

	saving
	conferring
	sweeping
	retrying
	reminding
	dating
	mentionLog
	inquiring
}

// New returns a pusher with the rows that were saved. It asks its siblings for those that it lacks.
func New(now mono.Time, channel Channel, sender *Sender, rows [][]byte) *Pusher {
	p := &Pusher{channel: channel, sender: sender, table: tableOf(inForce(rows)), due: now, saving: saving{filed: -1}}
	p.startedAt, p.sweptAt, p.laggingSince, p.outAt = now, mono.LongAgo, mono.Never, mono.Never
	for i := range p.siblings {
		p.siblings[i].askedAt = mono.LongAgo // a process's clock starts at zero
	}
	p.startEnd = channel.End()
	p.newAfter, p.seen, p.newAt = p.startEnd, p.startEnd, now
	for _, row := range p.table.rows {
		if row.listens() {
			p.listen(now, row, mono.LongAgo)
		}
	}
	return p
}

// Open is New with the rows of the channel's file. With no sender, the pusher only keeps those up to date, and is nil if there are none.
func Open(now mono.Time, channel Channel, sender *Sender) *Pusher {
	rows, err := channel.Load()
	if sender == nil && len(rows) == 0 {
		return nil
	}
	p := New(now, channel, sender, rows)
	p.unread, p.idle = err, sender == nil
	return p
}

// Deadline returns when Tick is next due.
func (p *Pusher) Deadline() mono.Time { return p.due }

func (p *Pusher) tickBy(at mono.Time) { p.due = min(p.due, at) }

func (p *Pusher) wake(now mono.Time) {
	p.tickBy(now)
	p.channel.Touch()
}

// Tick does what is due. It must also follow each commit.
func (p *Pusher) Tick(now mono.Time) {
	p.due = mono.Never
	p.noteGrowth(now)
	if p.tickFile(now); !p.idle {
		p.tickConference(now)
		p.tickMentions(now)
		p.tickSweep(now)
	}
}

// barred reports whether no push may be made for now. The pusher then looks again soon.
func (p *Pusher) barred(now mono.Time) bool {
	barred := !p.channel.Informed()
	if barred {
		p.tickBy(now.Add(barredCheck))
	}
	return barred
}

// barredCheck is how often a keeper that may not push looks whether it may.
const barredCheck = 250 * time.Millisecond
