package chat

import (
	"context"
	"fmt"
	"time"

	"kestrel.example/skein/internal/app/view"
)

// MeetingSpell is long enough to link to a member in reach, even on a poor network.
const MeetingSpell = 3 * time.Second

// arrive gives a pipe a moment to catch up, so that its lines follow what the others have said and History
// applies to what it fetched. If no member is in reach it goes on without.
func (r *Room) arrive(ctx context.Context) {
	if r.Interactive || r.Founded {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, r.Wait)
	defer cancel()
	meeting, stopMeeting := context.WithTimeout(ctx, MeetingSpell)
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
	if r.sent || r.Channel.Status().Outbox > 0 {
		r.awaitConfirmation(ctx)
	}
	if r.Interactive || r.Founded || r.Follow || r.sent && r.History >= 0 {
		return nil
	}
	return r.awaitHistory(ctx)
}

// awaitConfirmation waits until all that was sent is confirmed, or ctx ends.
func (r *Room) awaitConfirmation(ctx context.Context) {
	told := !r.Interactive
	for s := range r.Channel.Watch(ctx) {
		if s.Outbox == 0 {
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
	return fmt.Errorf("the history may be incomplete: %s", view.ChannelOf(r.Channel, r.Channel.Status()).Summary())
}
