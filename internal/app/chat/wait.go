package chat

import (
	"context"
	"fmt"
	"time"

	"kestrel.example/skein"
	"kestrel.example/skein/internal/app/view"
)

// meetingSpell is long enough to link to a member in reach, even on a poor network. longMeeting also outlasts the opening of
// a tunnel. It is for a chat that can do nothing alone, and whose next run would fare no better.
const meetingSpell, longMeeting = 3 * time.Second, 10 * time.Second

// arrive gives a pipe a moment to catch up, so that its lines follow what the others have said and History
// applies to what it fetched. If no member is in reach it goes on without.
func (r *Room) arrive(ctx context.Context) {
	if r.Interactive || r.Founded {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, r.Wait)
	defer cancel()
	spell := meetingSpell
	if r.Channel.Status().Role < skein.Writer {
		spell = longMeeting
	}
	meeting, stopMeeting := context.WithTimeout(ctx, spell)
	defer stopMeeting()
	for s := range r.Channel.Watch(meeting) {
		if len(s.Neighbours) > 0 {
			_ = r.awaitHistory(ctx) // linger reports what is still lacking at the end
			return
		}
	}
}

// linger stays for what is still to come once the input has ended.
func (r *Room) linger(ctx context.Context) error {
	if r.Follow {
		<-ctx.Done()
	}
	ctx, cancel := context.WithTimeout(ctx, r.Wait)
	defer cancel()
	if r.sent || r.Channel.Status().Owed > 0 {
		r.awaitConfirmation(ctx)
	}
	if r.Interactive || r.Follow {
		return nil
	}
	if !r.Founded && (!r.sent || r.History < 0) {
		if err := r.awaitHistory(ctx); err != nil {
			return err
		}
	}
	return r.awaitMissing(ctx)
}

// awaitMissing waits until nothing is missing, and fails if ctx ends first.
func (r *Room) awaitMissing(ctx context.Context) error {
	for s := range r.Channel.Watch(ctx) {
		if len(s.Missing) == 0 {
			return nil
		}
	}
	if len(r.Channel.Status().Missing) == 0 { // ctx may have ended before
		return nil
	}
	return r.incomplete()
}

// awaitConfirmation waits until others have all lines and all moderation, or ctx ends.
func (r *Room) awaitConfirmation(ctx context.Context) {
	told := !r.Interactive
	for s := range r.Channel.Watch(ctx) {
		if r.owed(s) == 0 {
			return
		}
		if !told {
			r.Note("waiting for another member to confirm; Ctrl-C leaves now")
			told = true
		}
	}
}

// awaitHistory waits until the log has all that the neighbours had at some time since the room opened. It returns
// the reason if ctx ends first, as it does while some of that is missing.
func (r *Room) awaitHistory(ctx context.Context) error {
	if r.synced = r.synced || r.Channel.Sync(ctx) == nil; r.synced {
		return nil
	}
	return r.incomplete()
}

func (r *Room) incomplete() error {
	return fmt.Errorf("the history may be incomplete: %s", view.ChannelOf(r.Channel, r.Channel.Status()).Summary())
}
