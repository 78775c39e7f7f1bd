package rpc

import (
	"bytes"
	"cmp"
	"slices"
	"time"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/format/fleet"
	"kestrel.example/skein/internal/format/wire"
)

// A node's channels share one line. If hundreds of them called their keepers at once on a thin one, each call would wait for
// all the others. No look would end within a short wake, and each channel would take its keepers for dead.
//
// So the channels of such a node take turns. A turn lasts from a channel's first call until it has what it called for. More run at
// once while their answers are prompt, and fewer while they are late. A call's patience begins only with its turn.

const (
	// The looks of fewChannels fit into the first packet of a session. So many wait for no turn, unless the line has proved thin.
	fewChannels = 16
	// Between leastWidth and mostWidth turns run at once, and at first fewChannels.
	leastWidth, mostWidth = 4, 1024
	// A line counts as thin from when it carries only thinWidth, until it carries fewChannels again.
	thinWidth = 8
	// A turn's answers are late after at least lateMargin, and turnTrips round trips, which are for a handshake, a look and a read.
	lateMargin, turnTrips = 500 * time.Millisecond, 3
	// On a line that has proved thin, a packet is taken to wait for thinDelay.
	thinDelay = 200 * time.Millisecond
	// The first packets of a wake may take firstAnswers to be answered on such a line, whatever the last one's round trip was.
	firstAnswers = time.Second
	// gatherTurns lets the channels that wake together all ask for a turn, before the first is given.
	gatherTurns = time.Millisecond
	// A call of Sync that comes syncsApart after the last is for a channel of its own, which the user probably has open.
	syncsApart = 100 * time.Millisecond
)

// errand is what a client needs a turn for. A lower one goes first.
type errand uint8

const (
	// toSend is also for a Sync of one channel. It may take a turn beyond the width.
	toSend errand = iota + 1
	toSync
	toLook
	toFollow
)

// Place is how far a node's channels have come in their turns. A node stores it, so that short wakes add up.
type Place struct {
	// The channels take their turns to look in the order of their IDs. All up to After have had theirs. It is zero once all have.
	After wire.ChannelID `json:"after,omitzero"`
	// Width is how many turns the line carried at once, if it is thin.
	Width int `json:"width,omitzero"`
}

// Gate gives a node's clients their turns. The zero value is ready. A client without one never waits.
type Gate struct {
	Place Place

	awake, inside int
	waiting       []*Client
	// lap holds the channels that follow Place.After and have been given turns to look. Lapped is true once any has in this wake.
	lap    []*Client
	lapped bool
	// last is the channel that was last given one.
	last wire.ChannelID
	// width is 0 until the first turn of a wake. It grows quickly until a turn has been late.
	width   float64
	wasLate bool
	// leastTrip is the shortest round trip of this wake, and agreedAt when two keepers last answered any channel.
	leastTrip          time.Duration
	agreedAt, syncedAt mono.Time
	// uploader, unless nil, has the long deposit that others wait for on a thin line. Some upload last got further at uploadAt.
	uploader *Client
	uploadAt mono.Time
	// nextUploaders holds those others, in the order in which they began to wait.
	nextUploaders []*Client
	// silent holds the keepers that have not answered in a whole turn of this wake.
	silent []fleet.Keeper
	// wokeAt is when the first channel did.
	wokeAt mono.Time
	// admitAt, unless 0, is when turns are next given.
	admitAt mono.Time
}

// turn is a client's part in that.
type turn struct {
	// errand is 0 unless it waits for a turn.
	errand errand
	// beganAt is 0 unless it has one. Answered is true once its calls are, and judged once it has counted as prompt or late.
	beganAt          mono.Time
	answered, judged bool
	// alone is true while a Sync of this channel alone waits for its look to begin.
	alone bool
}

// Many reports whether the node has more than a few channels awake.
func (g *Gate) Many() bool { return g.awake > fewChannels }

// applies reports whether it has enough of them awake that any might have to wait.
func (g *Gate) applies() bool { return g != nil && g.awake > leastWidth }

// Idle reports whether no channel has a turn, or waits for one.
func (g *Gate) Idle() bool { return g.inside == 0 && !g.backlogged() }

func (g *Gate) backlogged() bool { return len(g.waiting) > 0 }

// Delay returns how long packets should be taken to wait on the line, while turns or a long upload run on one that has proved thin.
func (g *Gate) Delay() time.Duration {
	if g.Place.Width > 0 && !g.Idle() || g.uploader != nil && g.uploader.uploads.fillsLine {
		return thinDelay
	}
	return 0
}

// contended reports whether other channels' turns may explain a slow read.
func (g *Gate) contended() bool { return g != nil && (g.inside > 1 || g.backlogged()) }

// served reports whether the node has several channels, and keepers have just answered one, or have had no time to.
// Any other's wait is then the line's fault.
func (g *Gate) served(now mono.Time) bool {
	return g.applies() && (g.agreedAt != 0 && now.Sub(g.agreedAt) < patience || now.Sub(g.wokeAt) < firstAnswers)
}

// Deadline returns when Tick is next due.
func (g *Gate) Deadline() mono.Time { return cmp.Or(g.admitAt, mono.Never) }

// Tick gives the turns for which there is room. It waits until there is room for several, whose calls then share their packets.
func (g *Gate) Tick(now mono.Time) {
	if now < g.Deadline() {
		return
	}
	g.admitAt = 0
	pressing := slices.ContainsFunc(g.waiting, func(v *Client) bool { return v.turn.errand == toSend })
	width := int(g.width)
	if g.inside > width*3/4 && !pressing {
		return
	}
	slices.SortStableFunc(g.waiting, g.order)
	for len(g.waiting) > 0 && (g.inside < width || g.waiting[0].turn.errand == toSend && g.inside < 2*width) {
		v := g.waiting[0]
		g.waiting = g.waiting[1:]
		if e := v.turn.errand; e == toSync || e == toLook {
			g.extendLap(v)
		}
		g.admit(now, v)
		v.tickBy(now)
		v.Touch()
	}
}

func (g *Gate) admit(now mono.Time, v *Client) {
	g.inside++
	v.turn = turn{beganAt: now}
}

func (g *Gate) extendLap(v *Client) {
	g.last = v.channel
	if g.lapped {
		g.lap = append(g.lap, v)
	} else { // its turn may be the one that the last wake has cut short. A long backlog must not have every wake to itself.
		g.lapped, g.Place.After = true, v.channel
	}
}

func (g *Gate) order(a, b *Client) int {
	had := func(v *Client) byte { return flag(bytes.Compare(v.channel[:], g.last[:]) <= 0) }
	return cmp.Or(cmp.Compare(a.turn.errand, b.turn.errand), cmp.Compare(had(a), had(b)), bytes.Compare(a.channel[:], b.channel[:]))
}

// lateAfter returns how long the answers of a turn may take. A wake that has lasted will probably go on, so it can afford longer
// turns, whose calls fill their packets better.
func (g *Gate) lateAfter(beganAt mono.Time) time.Duration {
	return min(max(beganAt.Sub(g.wokeAt)/4, lateMargin), 3*lateMargin) + turnTrips*g.leastTrip
}

// judge widens the gate after a prompt turn, and narrows it after a late one. It settles where one turn in three is late.
func (g *Gate) judge(late bool) {
	switch {
	case late:
		g.width, g.wasLate = max(g.width-1, leastWidth), true
	case !g.backlogged() && g.width >= fewChannels:
	case g.wasLate || g.Place.Width > 0:
		g.width = min(g.width+0.5, mostWidth)
	default:
		g.width = min(g.width+2, mostWidth)
	}
	if g.width >= fewChannels {
		g.Place.Width = 0
	} else if g.width <= thinWidth || g.Place.Width > 0 {
		g.Place.Width = int(g.width)
	}
}

func (g *Gate) noteWake(now mono.Time) {
	if g != nil {
		g.wokeAt, g.last = cmp.Or(g.wokeAt, now), cmp.Or(g.last, g.Place.After)
		g.awake++
	}
}

// forgetSilence gives the keepers the time to answer that they have at a wake.
func (g *Gate) forgetSilence(now mono.Time) { g.wokeAt, g.silent = now, nil }

// leaveGate precedes the client's sleep, or its end.
func (v *Client) leaveGate(now mono.Time) {
	g := v.Gate
	if g == nil || !v.awake {
		return
	}
	v.endTurn(now)
	if g.uploader == v {
		g.uploader = nil
	}
	if g.awake--; g.awake == 0 {
		*g = Gate{Place: g.Place}
	}
}

// sharesLine reports whether the node's other channels explain why a poll gets nowhere. Links would then only starve the line.
func (v *Client) sharesLine(p *poll) bool {
	alive := p.willing(&v.channelCaller) >= fleet.Quorum
	if v.waitsForLine() && (p.recent || p.heldUp) && !p.answered() && !p.undecidable(&v.channelCaller) {
		return true
	}
	return p.recent && p.refusal() == 0 && (v.othersServed && (alive || !v.knownSilent()) || alive && v.Gate.applies() && v.Gate.Place.Width > 0)
}

// waitsForLine reports whether the node has many channels, and keepers that work. A call that has no answer then waits behind others.
func (v *Client) waitsForLine() bool { return v.keepersWork && v.Gate != nil && v.Gate.Many() }

// knownSilent reports whether the keepers that do not answer have let a whole turn pass, and so are not just behind a full line.
func (v *Client) knownSilent() bool {
	for seat, keeper := range v.keepers {
		if v.failing(seat) && !slices.Contains(v.Gate.silent, keeper) {
			return false
		}
	}
	return true
}

// takeTurn reports whether the client may begin calls for an errand. Otherwise it is ticked when its turn comes.
func (v *Client) takeTurn(now mono.Time, e errand) bool {
	g := v.Gate
	if v.turn.beganAt != 0 || v.turn.errand == 0 && !g.applies() {
		return true
	}
	g.width = cmp.Or(g.width, float64(min(max(g.Place.Width, 0), fewChannels)), fewChannels)
	if room := int(g.width); !g.backlogged() && (g.awake <= room || e == toSend && g.inside < room) {
		g.admit(now, v)
		return true
	}
	if v.turn.errand == 0 {
		g.waiting = append(g.waiting, v)
	}
	if v.turn.errand == 0 || e < v.turn.errand {
		v.turn.errand, g.admitAt = e, cmp.Or(g.admitAt, now.Add(gatherTurns))
	}
	return false
}

// noteSync follows a call of Sync.
func (v *Client) noteSync(now mono.Time) {
	if g := v.Gate; g != nil {
		v.turn.alone, g.syncedAt = now.Sub(g.syncedAt) >= syncsApart || g.syncedAt == 0, now
	}
}

func (v *Client) lookErrand() errand {
	switch {
	case v.turn.alone:
		return toSend
	case v.urgent:
		return toSync
	}
	return toLook
}

// tickTurn ends the client's turn once it waits for nothing more. A long read goes on beside the later turns.
func (v *Client) tickTurn(now mono.Time) {
	g, t := v.Gate, &v.turn
	if t.beganAt == 0 {
		return
	}
	agreed, open := v.reviewPolls(now)
	waits := open || v.reader.Opening()
	if !t.answered && agreed {
		g.agreedAt = now
	}
	if !t.answered && !waits {
		t.answered = true
		v.tickBy(now)
	}
	if trip := v.Sessions.Trip(); trip > 0 {
		g.leastTrip = min(cmp.Or(g.leastTrip, trip), trip)
	}
	switch lateAt := t.beganAt.Add(g.lateAfter(t.beganAt)); {
	case t.judged:
	case waits && now < lateAt:
		v.tickBy(lateAt)
	case !waits || g.agreedAt != 0: // keepers that answer nothing say nothing of the line
		t.judged = true
		g.judge(waits)
	}
	if endsAt := t.beganAt.Add(patience); now < endsAt && (waits || v.Pulling()) {
		v.tickBy(endsAt)
		return
	}
	for seat, keeper := range v.keepers {
		if open && v.failing(seat) && !slices.Contains(g.silent, keeper) {
			g.silent = append(g.silent, keeper)
		}
	}
	v.endTurn(now)
	for len(g.lap) > 0 && g.lap[0].turn.beganAt == 0 {
		g.Place.After, g.lap = g.lap[0].channel, g.lap[1:]
	}
	if g.Idle() { // the next lap may be on another line
		g.Place.After, g.lapped, g.width, g.wasLate = wire.ChannelID{}, false, 0, false
	}
}

// reviewPolls reports whether two keepers have answered a look or a deposit that is under way, and whether one still waits for that.
func (v *Client) reviewPolls(now mono.Time) (agreed, open bool) {
	// On a thin line a session may seem dead for a moment. All channels would then rush through their turns, and jam the line.
	trustsSilence := !v.Gate.served(now) && now.Sub(v.Gate.wokeAt) >= crowdSilence || v.knownSilent()
	review := func(p *poll) {
		over := p.answered() || p.queued || p.refusal() != 0 || p.stuck && trustsSilence
		early := now.Sub(v.Gate.wokeAt) < crowdSilence && p.replies() > 0 // the second answer may be in the line's queue
		agreed, open = agreed || p.answered() || early, open || !over
	}
	for _, r := range v.rounds {
		review(&r.poll)
	}
	if v.deposit != nil {
		review(&v.deposit.poll)
	}
	return agreed || v.current && !open, open
}

// endTurn also ends the wait for one.
func (v *Client) endTurn(now mono.Time) {
	g := v.Gate
	if v.turn.errand != 0 {
		g.waiting = slices.DeleteFunc(g.waiting, func(other *Client) bool { return other == v })
	}
	if v.turn.beganAt != 0 {
		g.inside--
	}
	if v.turn != (turn{}) && g.backlogged() {
		g.admitAt = cmp.Or(g.admitAt, now.Add(gatherTurns))
	}
	v.turn = turn{}
}
