package chat

import (
	"context"
	"fmt"
	"iter"
	"time"

	"kestrel.example/skein"
)

func outbox(c *skein.Channel) iter.Seq[skein.Message] {
	return func(yield func(skein.Message) bool) {
		for page := c.Outbox(skein.ID{}, restPage); len(page) > 0; page = c.Outbox(page[len(page)-1].ID, restPage) {
			for _, m := range page {
				if !yield(m) {
					return
				}
			}
		}
	}
}

// owed counts what others have yet to get, without the void lines of a banned user, which nobody will take.
func (r *Room) owed(s skein.Status) int {
	if s.Role == skein.None {
		for m := range outbox(r.Channel) {
			if m.Void {
				s.Owed--
			}
		}
	}
	return max(s.Owed, 0)
}

// unconfirmed says what others have yet to get, if anything.
func (r *Room) unconfirmed() error {
	s, what := r.Channel.Status(), "your moderation is"
	switch count := r.owed(s); {
	case count == 0:
		return nil
	case s.Owed == s.Outbox:
		what = fmt.Sprint(count)
	case s.Outbox > 0:
		what = fmt.Sprintf("your moderation and %d", s.Outbox)
	}
	return fmt.Errorf("%s saved but not yet confirmed; sending goes on when this folder is next opened", what)
}

// SendSaved is Run for a folder in which an earlier chat has left something to send. It shows no messages, and needs only Channel,
// Self, Dir and Notes. It ends soon if nobody is in reach, or if nobody can take what is left.
func (r *Room) SendSaved(ctx context.Context) {
	r.takeOver()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	alone := time.AfterFunc(longMeeting, cancel)
	for s := range r.Channel.Watch(ctx) {
		if r.owed(s) <= s.Stranded || s.DiskError != "" {
			break
		}
		if len(s.Neighbours) > 0 && s.Role > skein.None {
			alone.Stop()
		}
	}
	_ = r.handOver() // it has named each line
	if r.unconfirmed() != nil {
		r.Note("that is not yet confirmed; the next chat tries again")
	}
}
