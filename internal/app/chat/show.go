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
	// maxQuotes is how many recent messages a reply can be shown to answer, at least.
	maxQuotes = 1000
	// restPage is how many messages are shown at a time on the way out.
	restPage = 256
	// notePause is the least time between two notes about the status.
	notePause = time.Second
)

// quotes remembers the start of recent messages, by ID.
type quotes struct{ newer, older map[string]string }

func (q *quotes) add(id, quote string) {
	if q.newer == nil || len(q.newer) == maxQuotes {
		q.older, q.newer = q.newer, map[string]string{}
	}
	q.newer[id] = quote
}

func (q *quotes) of(id string) string {
	for _, generation := range []map[string]string{q.newer, q.older} {
		if quote, ok := generation[id]; ok {
			return quote
		}
	}
	return "an earlier message"
}

func (r *Room) show(batch []skein.Message) error {
	r.mu.Lock()
	defer r.mu.Unlock()
	var lines strings.Builder
	for _, m := range batch {
		p, id := decode(m.Payload), m.ID.String()
		author := fmt.Sprintf("[%.*s] %s", keyDigits, m.Author, Printable(clip(p.Name, nameWidth)))
		lines.WriteString(strings.TrimSpace(author))
		if p.ReplyTo != "" {
			fmt.Fprintf(&lines, " (to %s)", r.quotes.of(p.ReplyTo))
		}
		fmt.Fprintf(&lines, ": %s\n", Printable(*p.Text))
		r.quotes.add(id, `"`+Printable(clip(*p.Text, quoteWidth))+`"`)
		if r.shown = m.Position; m.Author != r.Self {
			r.last = id
		}
	}
	_, err := r.Out.Write([]byte(lines.String()))
	return err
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
	latest, err := r.Channel.Latest(r.History + 1)
	if err != nil || len(latest) <= r.History {
		return // show them all, and meet any error there
	}
	r.Note("%d earlier messages are not shown; --history=-1 shows all", latest[0].Position.Index-r.shown.Index)
	r.shown = latest[0].Position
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

// showRest shows what is in the log by now.
func (r *Room) showRest() error {
	for end := r.Channel.End(); r.shown.Index < end.Index; {
		batch, err := r.Channel.After(r.shown, restPage)
		if err != nil {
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
		is := view.ChannelOf(r.Channel, s)
		notes := changes(was, is)
		for _, note := range notes {
			r.Note("%s", note)
		}
		if was = is; len(notes) > 0 {
			pause()
		}
	}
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
		if !slices.Contains(is.Missing, id) {
			notes = append(notes, fmt.Sprintf("message %s is no longer missing", id))
		}
	}
	if is.Skipped > was.Skipped {
		notes = append(notes, fmt.Sprintf("%d messages were skipped, being older than the history kept here", is.Skipped-was.Skipped))
	}
	return notes
}
