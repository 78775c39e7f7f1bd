package push

import (
	"slices"
	"sort"
	"time"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/format/mention"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/proto/acl/policy"
)

// A subscription to mentions gets one push for each message that mentions its key, so no later message can stand for an earlier one.
//
// Nothing about those pushes is stored. Each of the three keepers reads the last hour of its own log, and makes an alert for each
// mention and subscribed device. It closes an alert only on proof: it has pushed it, a sibling says that it has, or the subscription
// has ended. So a keeper that restarts, or loses its disk, finds the same alerts again, and at worst repeats a push.
//
// This file finds the alerts, mentionconfer.go decides who pushes them, and mentionpost.go does that.

const (
	// mentionsSuffix ends the endpoint of a subscription to mentions. It is a URL's fragment, which no gateway is sent.
	// Keepers that do not know it store and copy it, and push to that endpoint like to any other.
	mentionsSuffix = "#skein-mentions"
	// The log is read scanStep entries at a time, with a scanPause in between.
	scanStep, scanPause = 256, 2 * time.Millisecond
	// maxRemembered bounds a channel's tags and alerts. Closed ones are forgotten first. If all are open, reading waits.
	maxRemembered = 1 << 17
)

// OnlyMentions returns the target of a subscription that asks only for the messages which mention its key.
func (t Target) OnlyMentions() Target {
	t.Endpoint = t.address() + mentionsSuffix
	return t
}

// mentionMessage is a message of the last hour that mentions somebody.
type mentionMessage struct {
	id wire.ID
	// header lets the message be judged after retention has trimmed it.
	header policy.Header
	index  uint64
	// keptAt is when it first reached a keeper, as far as this one knows.
	keptAt mono.Time
	tags   []mention.Tag
	alerts []*alert
}

// alert is the push that one device is owed for one message.
type alert struct {
	*mentionMessage
	row   *subscriber
	tag   mention.Tag
	state alertState
	// since is when it entered that state. While it is waiting, a sibling's work on it moves that on.
	since mono.Time
	// kept is true once a sibling has the message, and announced once a sibling has said that the gateway has taken its push.
	kept, announced bool
	// asked is true once a sibling has answered a question about it.
	asked bool
	// predates is true if it was dropped because the message is older than the subscription.
	predates bool
}

type alertState uint8

const (
	// alertWaiting is for one that this keeper has not taken on.
	alertWaiting alertState = iota
	// alertQueued is in its subscriber's queue, and alertSent has been taken by the gateway and may need a reminder.
	alertQueued
	alertSent
	// alertDone has been pushed, by this keeper or a sibling. alertDropped needs no push, as far as this keeper knows.
	alertDone
	alertDropped
)

func (a *alert) open() bool { return a.state < alertDone }

// mentionLog is what a keeper has read of its log.
type mentionLog struct {
	// listeners holds each row that has asked for mentions since the start, under its key's tag. It is nil until there is one.
	listeners map[mention.Tag][]*subscriber
	// The log has been read up to the index scanned, and the next step is due at scanAt.
	scanned uint64
	scanAt  mono.Time
	recent  []*mentionMessage // in the order of the log
	byID    map[wire.ID]*mentionMessage
	byTag   map[mention.Tag][]*mentionMessage
	// remembered counts the tags and alerts in recent.
	remembered int
	// sentAlerts holds the alerts that may need a reminder, oldest first.
	sentAlerts []*alert
}

// listen follows a row's turning to mentions. It is owed those that were kept from a time on.
func (p *Pusher) listen(now mono.Time, row *subscriber, since mono.Time) {
	if p.listeners == nil {
		p.mentionLog = mentionLog{
			listeners: map[mention.Tag][]*subscriber{}, byID: map[wire.ID]*mentionMessage{}, byTag: map[mention.Tag][]*mentionMessage{},
			scanned: p.lastStale(),
		}
	}
	tag := mention.TagOf(p.channel.ID(), row.Device)
	row.mentionsSince, row.firstSerial, row.provenAfter = since, row.Serial, p.scanned
	if !slices.Contains(p.listeners[tag], row) {
		p.listeners[tag] = append(p.listeners[tag], row)
	}
	for _, m := range p.byTag[tag] {
		p.raise(now, m, row, tag)
	}
}

// handOnAlerts has the mentions that one row is still owed pushed to another of its key, which takes its place.
func (p *Pusher) handOnAlerts(now mono.Time, from, to *subscriber) {
	if !from.listens() || !to.listens() {
		return
	}
	to.mentionsSince, to.firstSerial = min(to.mentionsSince, from.mentionsSince), min(to.firstSerial, from.firstSerial)
	to.continues = true
	tag := mention.TagOf(p.channel.ID(), to.Device)
	for _, m := range p.byTag[tag] {
		if slices.ContainsFunc(m.alerts, func(a *alert) bool { return a.row == from && a.open() }) {
			p.raise(now, m, to, tag)
		}
	}
}

// lastStale returns the index of the last entry that is too old to push.
func (p *Pusher) lastStale() uint64 {
	return uint64(sort.Search(int(p.channel.End()), func(index int) bool {
		// An entry that is trimmed comes back as none, and one that cannot be read must not be passed over.
		entries, err := p.channel.Entries(uint64(index), uint64(index)+1)
		return err != nil || len(entries) > 0 && p.channel.Wall().Sub(entries[0].Arrived) < stale
	}))
}

// raise makes the alert of one message for one row, if it is owed one.
func (p *Pusher) raise(now mono.Time, m *mentionMessage, row *subscriber, tag mention.Tag) {
	raised := slices.ContainsFunc(m.alerts, func(a *alert) bool { return a.row == row && a.state != alertDropped })
	if raised || !row.listens() || row.Device == m.header.Author || m.keptAt < row.mentionsSince {
		return
	}
	a := &alert{mentionMessage: m, row: row, tag: tag, since: now}
	m.alerts, p.unasked, p.remembered = append(m.alerts, a), append(p.unasked, a), p.remembered+1
}

func (p *Pusher) keptBefore(now mono.Time, m *mentionMessage, millis int64) bool {
	return p.channel.Wall().Add(-now.Sub(m.keptAt)).UnixMilli() < millis
}

// scan reads the next part of the log.
func (p *Pusher) scan(now mono.Time) {
	p.forgetStale(now)
	end := p.channel.End()
	if p.scanned = min(p.scanned, end); p.scanned == end {
		return
	}
	if now < p.scanAt {
		p.tickBy(p.scanAt)
		return
	}
	if p.makeRoom(); p.remembered >= maxRemembered {
		p.scanAt = now.Add(calmly)
		p.tickBy(p.scanAt)
		return
	}
	entries, err := p.channel.Entries(p.scanned, p.scanned+scanStep)
	switch {
	case err != nil: // the record is mended in time, and the siblings push meanwhile
		p.scanAt = now.Add(fileRetry)
	case len(entries) == 0:
		p.scanned, p.scanAt = min(p.scanned+scanStep, end), now.Add(scanPause)
	default:
		p.scanned, p.scanAt = entries[len(entries)-1].Index, now.Add(scanPause)
	}
	for _, e := range entries {
		p.remember(now, e)
	}
	if p.scanned < end {
		p.tickBy(p.scanAt)
	}
}

func (p *Pusher) remember(now mono.Time, e Entry) {
	tags := mention.Tags(e.Message)
	if len(tags) == 0 || e.Repeat || p.byID[e.Message.ID] != nil {
		return
	}
	m := &mentionMessage{id: e.Message.ID, header: policy.HeaderOf(e.Message), index: e.Index, keptAt: now.Add(-p.ageOf(now, e)), tags: tags}
	p.recent, p.byID[m.id], p.remembered = append(p.recent, m), m, p.remembered+len(tags)
	for _, tag := range tags {
		p.byTag[tag] = append(p.byTag[tag], m)
		for _, row := range p.listeners[tag] {
			p.raise(now, m, row, tag)
		}
	}
}

// forgetStale drops the messages that are too old to push.
func (p *Pusher) forgetStale(now mono.Time) {
	for ; len(p.recent) > 0 && now.Sub(p.recent[0].keptAt) >= stale; p.recent = p.recent[1:] {
		for _, tag := range p.recent[0].tags {
			if p.byTag[tag] = p.byTag[tag][1:]; len(p.byTag[tag]) == 0 {
				delete(p.byTag, tag)
			}
		}
		p.forget(p.recent[0])
		p.recent[0] = nil
	}
}

// makeRoom drops the oldest messages that have no open alert, once the memory is full. It passes over the others, since one
// endpoint that fails keeps its alerts open for an hour. It frees a quarter at a time, so that it seldom runs.
func (p *Pusher) makeRoom() {
	if p.remembered < maxRemembered {
		return
	}
	all := p.recent
	p.recent = nil
	clear(p.byTag)
	for _, m := range all {
		if p.remembered > maxRemembered*3/4 && !slices.ContainsFunc(m.alerts, (*alert).open) {
			p.forget(m)
			continue
		}
		p.recent = append(p.recent, m)
		for _, tag := range m.tags {
			p.byTag[tag] = append(p.byTag[tag], m)
		}
	}
}

// forget drops a message that its caller takes out of recent and byTag.
func (p *Pusher) forget(m *mentionMessage) {
	for _, a := range m.alerts {
		if a.state != alertDone {
			a.row.provenAfter = max(a.row.provenAfter, m.index)
		}
		a.state = alertDropped
	}
	delete(p.byID, m.id)
	p.remembered -= len(m.tags) + len(m.alerts)
}

// tickMentions does what is due.
func (p *Pusher) tickMentions(now mono.Time) {
	if p.listeners == nil {
		return
	}
	p.scan(now)
	p.tickInquiry(now)
	p.remindOfMentions(now)
}
