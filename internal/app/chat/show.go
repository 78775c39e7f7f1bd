package chat

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"kestrel.example/skein"
	"kestrel.example/skein/internal/app/view"
)

const (
	// keyDigits of the author's key follow a name, since anyone may choose any name.
	keyDigits = 6
	// Names and quotations are clipped to these many characters.
	nameWidth, quoteWidth = 32, 30
	// restPage is how many messages are read at a time.
	restPage = 256
	// notePause is the least time between two notes about the status.
	notePause = time.Second
)

// quote returns the start of the message with that ID, however old it is.
func (r *Room) quote(text string) string {
	id, err := skein.ParseID(text)
	var question skein.Message
	if err == nil {
		question, err = r.Channel.Message(id)
	}
	if err != nil {
		return "a message that is not kept here"
	}
	return `"` + Printable(clip(*postOf(question).Text, quoteWidth)) + `"`
}

func (r *Room) show(batch []skein.Message) error {
	r.mu.Lock()
	defer r.mu.Unlock()
	var lines strings.Builder
	for _, m := range batch {
		switch r.shown = m.Position; {
		case m.Change != nil:
			r.tellOf(m.Change)
			for _, restored := range r.restoredBy(m.Change) {
				r.write(&lines, restored)
			}
		case m.Repeat:
		case m.Void:
			r.hidden = append(r.hidden[max(0, len(r.hidden)+1-maxHidden):], m)
		default:
			r.write(&lines, m)
		}
	}
	if slices.ContainsFunc(batch, r.mayVoid) {
		r.review()
	}
	_, err := r.Out.Write([]byte(lines.String()))
	return err
}

func (r *Room) write(lines *strings.Builder, m skein.Message) {
	p := postOf(m)
	author := fmt.Sprintf("[%.*s] %s", keyDigits, m.Author, Printable(clip(p.Name, nameWidth)))
	if m.Late {
		lines.WriteString("(late) ") // before the key, where no author can write it
	}
	lines.WriteString(strings.TrimSpace(author))
	if p.ReplyTo != "" {
		fmt.Fprintf(lines, " (to %s)", r.quote(p.ReplyTo))
	}
	fmt.Fprintf(lines, ": %s\n", Printable(*p.Text))
	if m.Author != r.Self {
		r.last = m.ID
	}
}

// tellOfPast says that the log lacks its beginning, because of retention or a start from now.
func (r *Room) tellOfPast() {
	r.toldOfPast.Do(func() { r.Note("the channel's early history is not here and will not come") })
}

// skipHistory leaves r.shown at the position from which to read on.
func (r *Room) skipHistory() {
	if r.shown = r.Channel.Start(); r.shown.Index > 0 {
		r.tellOfPast()
	}
	if r.History < 0 {
		return
	}
	// A page may hold fewer messages than asked for, so this walks back to the newest one that is not to be shown.
	page, err := r.Channel.Latest(min(r.History, restPage) + 1)
	for wanted := r.History + 1; err == nil && len(page) > 0; page, err = r.Channel.Before(page[0].Position, min(wanted, restPage)) {
		for _, m := range page {
			if !m.Repeat && !m.Void {
				wanted--
			}
		}
		if wanted == 0 {
			r.Note("%d earlier messages are not shown; --history=-1 shows all", page[0].Position.Index-r.shown.Index)
			r.shown = page[0].Position
			return
		}
	}
	// All are shown, and any error is met there.
}

func (r *Room) showMessages(ctx context.Context) error {
	for {
		for batch, err := range r.Channel.Batches(ctx, r.shown) {
			if errors.Is(err, skein.ErrTrimmed) {
				start := r.Channel.Start()
				r.Note("%d messages were removed by retention before they were shown", start.Index-r.shown.Index)
				r.shown = start
				break
			}
			if err == nil {
				err = r.show(batch)
			}
			if err != nil {
				return err
			}
		}
	}
}

// showRest shows what is in the log by now. Changes may follow its last entry.
func (r *Room) showRest() error {
	for end := r.Channel.End(); r.shown.Index <= end.Index; {
		batch, err := r.Channel.After(r.shown, restPage)
		if len(batch) == 0 {
			return err
		}
		if err := r.show(batch); err != nil {
			return err
		}
	}
	return nil
}

func (r *Room) showStatus(ctx context.Context) {
	pause := func() {
		select {
		case <-time.After(notePause):
		case <-ctx.Done():
		}
	}
	pause() // every node starts with no neighbour, which is no news
	var was view.Channel
	for s := range r.Channel.Watch(ctx) {
		if s.Floor > 0 {
			r.tellOfPast()
		}
		if was.Synced && !s.Synced && s.Owner != (skein.Key{}) { // each new record does that for a moment
			pause()
			s = r.Channel.Status()
		}
		is := view.ChannelOf(r.Channel, s)
		notes := changes(was, is)
		if len(is.Missing) > 0 && r.GiveUp {
			if err := r.Channel.GiveUp(); err != nil {
				notes = append(notes, fmt.Sprint("could not give up what is missing: ", err))
			}
		} else if len(is.Missing) > len(was.Missing) {
			notes = append(notes, r.offer())
		} else if is.Recovering != "" && was.Recovering == "" && r.Interactive {
			notes = append(notes, "/give-up sends without them, which may then come after what you write")
		}
		for _, note := range notes {
			r.Note("%s", Printable(note))
		}
		if was = is; len(notes) > 0 {
			pause()
		}
	}
}

// offer says how to give up what is missing.
func (r *Room) offer() string {
	how := "--give-up"
	if r.Interactive {
		how = "/give-up"
	}
	return how + " goes on without what is missing, for good; or wait for a member who has it"
}

// changes returns what to tell a user who last heard of was.
func changes(was, is view.Channel) (notes []string) {
	if was.ID == "" || was.Summary() != is.Summary() {
		notes = append(notes, is.Summary())
	}
	for _, id := range is.Missing {
		if !slices.Contains(was.Missing, id) {
			notes = append(notes, fmt.Sprintf("message %s is missing: no member in reach holds it, and those that depend on it wait", id))
		}
	}
	for _, id := range was.Missing {
		if slices.Contains(is.Gaps, id) {
			notes = append(notes, fmt.Sprintf("message %s was given up", id))
		} else if !slices.Contains(is.Missing, id) {
			notes = append(notes, fmt.Sprintf("message %s is no longer missing", id))
		}
	}
	if is.Skipped > was.Skipped {
		notes = append(notes, fmt.Sprintf("the history here has gaps: %d given up or skipped", is.Skipped))
	}
	return notes
}
