package push

import (
	"slices"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/format/wire"
)

// A subscriber's alerts are posted one at a time, oldest first, with the lanes and the backoff of its other pushes.

// alerting is one subscriber's part in that.
type alerting struct {
	// It is owed the mentions that were kept from mentionsSince on. That is LongAgo if the subscription is older than this keeper's start.
	// It is no date, since a clock that is set back would make new mentions seem older than the subscription.
	mentionsSince mono.Time
	// firstSerial is the earliest that this keeper has seen of the subscription. A mention before that may or may not be owed.
	firstSerial uint64
	// Each of its mentions after the index provenAfter that this keeper has read, and no longer remembers, has been pushed.
	provenAfter uint64
	// continues is true if it has taken the place of another subscription to mentions. It is then owed what that one was.
	continues bool
	// alerts holds those that this keeper has taken on, and has yet to post.
	alerts []*alert
}

func (p *Pusher) queueAlert(now mono.Time, a *alert) {
	a.state, a.since, a.row.alerts = alertQueued, now, append(a.row.alerts, a)
	p.enqueue(now, a.row, &p.queues[mainLane])
}

// awaitsKnown reports whether an alert's message may be history that the device had when it subscribed, and is still arriving.
func (p *Pusher) awaitsKnown(now mono.Time, a *alert) bool {
	k := &a.row.known
	if a.row.continues || !k.mayCover(a.id) {
		return false
	}
	k.extend(now, p.channel)
	return now < k.until && !p.hasHeads(k.heads)
}

// wasKnown reports whether the device had an alert's message when it subscribed.
func (p *Pusher) wasKnown(a *alert) bool {
	k := &a.row.known
	if a.row.continues || !k.mayCover(a.id) || !p.hasHeads(k.heads) {
		return false
	}
	return slices.Contains(k.heads, a.id) || addsNoMessage(append(slices.Clone(k.heads), a.id), []wire.ID{a.id}, p.channel.Get)
}

// postAlert begins the push of a subscriber's first alert, and reports whether that was owed.
func (p *Pusher) postAlert(now mono.Time, id laneID, row *subscriber) bool {
	a := row.alerts[0]
	push := Push{Target: row.target, Channel: p.channel.ID(), ID: a.id, Mention: true, First: !a.announced}
	b := p.channel.Get(a.id)
	switch {
	case !p.stillOwed(now, a):
	case p.wasKnown(a):
		a.state, a.predates = alertDropped, true
	case !p.channel.Serves(row.Device) || !p.channel.Shows(a.header):
		a.state = alertDropped
	case b != nil && b.HasErased: // its Redact has become void, but the text is gone
		a.state = alertDropped
	}
	if !a.open() {
		row.alerts = row.alerts[1:]
		p.finish(row)
		return false
	}
	if push.Text = push.ShortText(); b != nil { // otherwise it is trimmed or damaged
		push.Text = textOf(push.Channel, &b.Messages[0])
	}
	to := row.word
	p.sender.post(now, id, push, func(now mono.Time, result Result) { p.concludeAlert(now, a, to, result) })
	return true
}

// concludeAlert takes the result of a push to what the alert's row then was.
func (p *Pusher) concludeAlert(now mono.Time, a *alert, to word, result Result) {
	row := a.row
	switch p.wake(now); {
	case !row.target.equal(to.target): // the new endpoint is owed it
	case result.Outcome == Sent:
		row.alerts, p.reached, p.outAt = row.alerts[1:], true, mono.Never
		if a.open() {
			a.state, a.since, a.announced, p.sentAlerts = alertSent, now, true, append(p.sentAlerts, a)
		}
	case result.Outcome == Gone && row.Serial == to.Serial:
		p.end(now, row)
		p.save()
	default:
		p.putOff(now, row, result)
		return
	}
	p.finish(row)
}

// remindOfMentions repeats the pushes that have brought no visit. A device's alerts share its reminders.
func (p *Pusher) remindOfMentions(now mono.Time) {
	for ; len(p.sentAlerts) > 0; p.sentAlerts = p.sentAlerts[1:] {
		a := p.sentAlerts[0]
		switch at := a.since.Add(remindAfter); {
		case !p.stillOwed(now, a):
		case now < at:
			p.tickBy(at)
			return
		case a.row.reminders >= maxReminders:
			a.state = alertDone
		default:
			a.row.reminders++
			p.queueAlert(now, a)
		}
	}
	p.sentAlerts = nil
}
