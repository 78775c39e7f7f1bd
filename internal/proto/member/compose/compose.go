// Package compose makes a member's own messages: it chooses what each cites, dates it and signs it. An author runs it in
// Send.
package compose

import (
	"crypto/ed25519"
	"time"

	"kestrel.example/skein/internal/folder"
	"kestrel.example/skein/internal/format/blocked"
	"kestrel.example/skein/internal/format/resume"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/proto/member/holdings"
	"kestrel.example/skein/internal/proto/member/idempotency"
	"kestrel.example/skein/internal/proto/member/outbox"
	"kestrel.example/skein/internal/store"
)

const (
	// burstPause is the longest pause within a burst of dated messages.
	burstPause = time.Minute
	// noticeTime is for how long a device repeats that it has resumed, for the readers that start later or get that message erased.
	noticeTime = 30 * 24 * time.Hour
)

// Config is what a Composer works with.
type Config struct {
	Channel  wire.ChannelID
	Author   ed25519.PrivateKey
	Wall     func() time.Time
	Store    *store.Store
	Outbox   *outbox.Outbox
	Held     *holdings.Holdings
	Settings *folder.Settings
}

// Composer remembers what one member needs of its last messages.
type Composer struct {
	Config
	// lastDate is that of its last dated message since it started, which it wrote at datedAt.
	lastDate, datedAt int64
	// folds holds the empty bundles that it has made for the messages in its outbox.
	folds []wire.ID
	cited citation
}

// New returns the composer of a member that has just started.
func New(config Config) *Composer { return &Composer{Config: config} }

// Save signs a draft, and writes it to the outbox. Live says that the member follows a stream.
//
// The folder may be an older copy that repeats its heights, and readers that have forgotten those then know the message
// for new by its date. One that follows a live stream needs none, unless its device has had a loss: readers would take it for a forgotten one.
func (c *Composer) Save(d wire.Draft, live bool) (*wire.Bundle, error) {
	if !live || c.Settings.Resuming || c.Settings.Written.Date != 0 {
		d.Date = c.nextDate()
	}
	copy(d.Nonce[:], c.Settings.Mark[:])
	b := d.Sign(c.Channel, c.Author)
	if err := c.Store.Save(b, idempotency.StoredKey(&b.Messages[0])); err != nil {
		return nil, err
	}
	c.Outbox.Add(b)
	c.cited = citation{b.ID, append(c.cited.heads[:0], c.Store.DurableHeads()...)}
	return b, nil
}

// Extend adds to a new message's extensions that it follows a loss, if it does, and which blocked messages the app has been shown.
func (c *Composer) Extend(list wire.Extensions) wire.Extensions {
	list = blocked.Add(list, c.Settings.Listed)
	sinceResumed := c.Wall().Sub(time.UnixMilli(int64(c.Settings.Written.Date)))
	if c.Settings.Resuming || c.Settings.Written.Date != 0 && sinceResumed.Abs() < noticeTime {
		return resume.Add(list, resume.Notice{Device: c.Settings.FirstMarkOfDevice(), Former: c.Settings.FormerMark, Restore: c.Settings.Restore})
	}
	return list
}

// nextDate gives the messages of one burst consecutive dates, so that a reader can remember exactly which it has had.
func (c *Composer) nextDate() uint64 {
	wall := c.Wall().UnixMilli()
	if c.lastDate++; wall < c.datedAt || wall-c.datedAt > burstPause.Milliseconds() {
		c.lastDate = max(c.lastDate, wall)
	}
	c.datedAt = wall
	return uint64(c.lastDate)
}
