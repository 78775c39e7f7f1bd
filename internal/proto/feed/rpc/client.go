// Package rpc has the calls between a phone and a channel's keepers, by which the phone uses a channel without joining its
// mesh. A phone runs a [Client] for each channel. That looks at the keepers' heads, reads what it lacks with package feed,
// watches for more, and deposits its messages until they are kept. One wake's exchange is a visit. A keeper runs a
// [Handler] for each channel.
//
// The client drives everything. Each call stands alone, so a keeper that restarts forgets nothing that matters.
//
// # The files
//
// Most files have both ends of one kind of call. Read calls.go, client.go, handler.go and poll.go first.
//
//   - Catching up: look, watch, reading, gate, fetch, names, refill, verify, contact, unserved, overdue.
//   - Between the feed and the mesh: alarm, handoff, needs.
//   - Storing messages: deposit, receipt, give, holes, uploads, parts, halves, forward.
//   - Passing on what a keeper cannot store: loans, loancall, loanqueues, borrow, lend.
//   - Attaching, joining and subscribing: quorumcall, attach, joinprobe, start, subscribe, report, announcer, told.
//   - Owned channels: records, longrecords, compared, withheld, sibling.
//   - Previews: previewquery, previewproof, previewhandler, skip.
//   - Recovery after a restore: survey, audit.
//   - A keeper under load: board, poster, precheck, shed, rush, help, guide, guided, audience, mirrorcalls.
package rpc

import (
	"cmp"
	"net/netip"
	"time"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/folder"
	"kestrel.example/skein/internal/format/fleet"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/net/session"
	"kestrel.example/skein/internal/net/transfer"
	"kestrel.example/skein/internal/proto/feed"
)

const (
	// patience is how long a look or a deposit may get nowhere before the member turns to the mesh as well.
	patience = 3 * time.Second
	// In a crowd that is crowdPatience while the keepers acknowledge packets, and crowdSilence if they do not.
	crowdPatience, crowdSilence = 15 * time.Second, 2 * time.Second
	// checkEvery is how often a client that waits for a keeper looks whether that has stopped answering.
	checkEvery = 250 * time.Millisecond
)

// Log is what both ends read of their channel.
type Log interface {
	Incomplete
	feed.Log
	// List appends the lowest IDs of delivered bundles from an ID up to a height, as far as into has room.
	List(from wire.ID, below uint64, into []wire.ID) []wire.ID
	Top() uint64
	// Heads returns those of the log on disk, in ascending order.
	Heads() []wire.ID
	// Holds reports whether id is delivered or parked, and Gaps returns what parked bundles wait for, in ascending order.
	Holds(id wire.ID) bool
	Gaps() []wire.ID
	// RecordSync returns nil in an open channel.
	RecordSync() RecordSync
	// StoresRecords reports whether some that change a verdict have yet to reach the disk.
	StoresRecords() bool
	// Take verifies bundles that have come from a key, delivers or parks them, and then calls done.
	Take(from wire.Key, raws [][]byte, done func(now mono.Time))
}

// Member is a channel as its client sees it.
type Member interface {
	Log
	feed.Member
	Depositor
	// Settled reports whether id is in the log on disk, or will not be waited for.
	Settled(id wire.ID) bool
	// OnDisk is Settled without what was given up.
	OnDisk(id wire.ID) bool
	// Passed returns what it has given up and asks for along with the news, in ascending order.
	Passed() []wire.ID
	// Fetches reports whether it has use for bundles from keepers now.
	Fetches() bool
	// Thin reports what SetThin has last stored.
	Thin() folder.Thin
	SetThin(folder.Thin)
	// Crowd reports whether the members are too many to know each.
	Crowd() bool
	// Subscribed reports whether it has asked for pushes.
	Subscribed() bool
	// Bytes returns the size of the log.
	Bytes() int64
	Spare() Spare
	// Invite lets another client call, and has its requests passed to Help. Serves reports whether a key may read.
	Invite(client netip.AddrPort, rate float64)
	Serves(key wire.Key) bool
	// NewerList says that a keeper has a later list than the client's.
	NewerList(at fleet.Keeper)
}

// Sessions is the part of a session.Endpoint that makes calls.
type Sessions interface {
	Call(now mono.Time, call *session.Call)
	Cancel(call *session.Call)
	Failing(server session.Server) bool
	Retry(now mono.Time, server session.Server)
	Queued(now mono.Time, server session.Server) bool
	Connected(server session.Server) bool
	Trip() time.Duration
	Silence(now mono.Time) time.Duration
	Yield(rate float64)
	Line(now mono.Time) transfer.ReaderStats
}

// Config is all that a Client takes from its node.
type Config struct {
	// Secret is the channel's link secret, and Self the node's key.
	Secret wire.Secret
	Self   wire.Key
	// Unit tells the device from others with that key.
	Unit fleet.Unit
	// Outside, unless zero, names the channel in place of Secret, for calls that need no proof.
	Outside  wire.ChannelID
	Sessions Sessions
	// Touch is called at each answer. The owner then looks at Deadline.
	Touch func()
	// Named, unless nil, returns the heads that neighbours have named and the member lacks.
	Named func() []wire.ID
	// Refills, unless nil, returns the gaps in the member's history that it wants back.
	Refills func() []wire.ID
	// Intake is the node's. Only a Client needs it.
	Intake *feed.Intake
	// Gate is the node's, or nil.
	Gate *Gate
	// Follower and Previewed may be nil.
	Follower  Follower
	Previewed Previewed
}

func (c Config) channelID() wire.ChannelID { return cmp.Or(c.Outside, c.Secret.Channel()) }

// channelCaller makes the calls about one channel.
type channelCaller struct {
	Config
	channel wire.ChannelID
	list    *fleet.List
	keepers [fleet.Seats]fleet.Keeper
	due     mono.Time
	// hushed is true while all keepers count as failing, though their sessions have yet to time out.
	hushed bool
}

func newChannelCaller(config Config, list *fleet.List) channelCaller {
	channel := config.channelID()
	return channelCaller{Config: config, channel: channel, list: list, keepers: list.Seats(channel), due: mono.Never}
}

// Deadline returns when Tick is next due.
func (g *channelCaller) Deadline() mono.Time { return g.due }

func (g *channelCaller) tickBy(at mono.Time) { g.due = min(g.due, at) }

func (g *channelCaller) failing(seat int) bool {
	return g.hushed || g.Sessions.Failing(session.Server(g.keepers[seat]))
}

func (g *channelCaller) queued(now mono.Time, seat int) bool {
	return g.Sessions.Queued(now, session.Server(g.keepers[seat]))
}

// call asks a seat's keeper.
func (g *channelCaller) call(now mono.Time, seat int, k kind, fields []byte, done func(mono.Time, standing, *wire.Reader)) *session.Call {
	return g.callOn(now, g.keepers[seat], k, fields, done)
}

func (g *channelCaller) callOn(now mono.Time, to fleet.Keeper, k kind, fields []byte, done func(mono.Time, standing, *wire.Reader)) *session.Call {
	call := newCall(g.Secret, g.Self, to, k, fields, func(now mono.Time, s standing, rest *wire.Reader) {
		g.tickBy(now)
		g.Touch()
		done(now, s, rest)
	})
	if k == kindAmend { // it is made with no secret
		copy(call.Request[1:], g.channel[:])
		call.Urgent = true
	}
	g.Sessions.Call(now, call)
	return call
}

// Client is one member's use of one channel's keepers. It starts asleep.
type Client struct {
	channelCaller
	member Member
	awake  bool
	// summoned is true once a keeper has said, since the last wake, that the member is needed in the mesh.
	summoned bool
	// streams is that of the last summons.
	streams bool
	// calm is its opposite, once there has been one since the last wake.
	calm bool
	// abreast is true while it keeps up with such a channel, and its own messages are kept.
	abreast bool
	// urgent is true once the app has called Sync since the last sleep.
	urgent  bool
	uploads uploads
	turn    turn
	// These are what the gate and the intake said at the last Tick.
	othersServed, lineIsBusy bool
	// contacts holds what each keeper has last said of its log.
	contacts [fleet.Seats]contact

	looking
	reading
	guiding
	handingOff
	alarming
	doubting
	refilling
	needing
	telling
	watching
	depositing
	giving
	filling
	borrowing
	surveying
	helping
	recording
	reporting
	withholding
	waitingForWord
}

// New returns a client of the keepers that a list names.
func New(config Config, member Member, list *fleet.List) *Client {
	v := &Client{channelCaller: newChannelCaller(config, list), member: member}
	v.reader = v.newReader()
	return v
}

// List returns the newest list that it has.
func (v *Client) List() *fleet.List { return v.list }

// SetList replaces the list. If the keepers change, all is asked again, since answers count together only within one list's seats.
func (v *Client) SetList(now mono.Time, list *fleet.List) {
	if keepers := list.Seats(v.channel); keepers != v.keepers {
		v.hangUp(now)
		v.keepers = keepers
	}
	v.list = list
	v.Changed(now)
}

// Wake lets it make calls.
func (v *Client) Wake(now mono.Time) {
	if !v.awake {
		v.awake, v.pressing, v.blind = true, true, [fleet.Seats]bool{}
		v.summoned, v.streams, v.calm, v.abreast = false, false, false, false
		v.Gate.noteWake(now)
		v.hangUp(now)
		v.Changed(now)
	}
}

// Sleep ends all calls. Looks that have not ended begin again at the next Wake.
func (v *Client) Sleep(now mono.Time) {
	v.storeGuide()
	v.noteBarrenWake(now)
	v.hangUp(now)
	v.leaveGate(now)
	v.awake, v.current, v.urgent, v.waitingForWord, v.due = false, false, false, waitingForWord{}, mono.Never
}

func (v *Client) hangUp(now mono.Time) {
	v.endTurn(now)
	v.restartLooks(now)
	v.stopReading()
	v.stopGuiding()
	v.stopAlarm()
	v.stopDoubting()
	v.stopRefilling()
	v.stopNeeding()
	v.stopTelling()
	v.resetUploads()
	v.stopWatching()
	v.stopDepositing()
	v.stopFilling()
	v.stopBorrowing()
	v.stopSurveying()
	v.surplus = nil
	v.tickGiving(now)
	v.stopHelping()
	v.stopRecording()
	v.stopReporting()
	v.stopAskingForWithheld()
}

// Close is for a member that takes nothing more.
func (v *Client) Close(now mono.Time) {
	v.leaveGate(now)
	v.awake = false
	v.reader.Close()
}

// Changed says that more of the log or the outbox is on disk.
func (v *Client) Changed(now mono.Time) {
	if v.awake {
		v.tickBy(now)
	}
}

// Tick does what is due.
func (v *Client) Tick(now mono.Time) {
	if v.due = mono.Never; v.awake {
		v.othersServed = v.Gate.served(now)
		v.tickAlarm(now)
		v.tickRecords(now)
		v.tickLooks(now)
		v.noteReplies(now)
		v.tickFilling(now)
		v.tickDeposit(now)
		v.tickUploads(now)
		v.tickLoans(now)
		v.tickSurvey()
		v.tickGiving(now)
		v.tickGuide(now)
		v.tickReading(now)
		v.tickDoubt(now)
		v.tickRefill(now)
		v.tickWatch(now)
		v.tickHelp(now)
		v.tickReport(now)
		v.tickWithheld(now)
		v.tickTurn(now)
		v.tickOverdue(now)
		v.lineIsBusy = v.Intake.BringsBacklog(now) || v.Gate.uploads(now)
	}
}

// Progress is all that an app can see of a client, for its owner to tell when that has changed.
type Progress struct {
	ended           Round
	current, inVain bool
	refusal         fleet.Refusal
}

// Progress returns the present one.
func (v *Client) Progress() Progress {
	return Progress{v.ended, v.current, v.LooksInVain(), v.Refusal()}
}

// Stuck reports whether the keepers do not serve for now.
func (v *Client) Stuck() bool { return v.lookStuck() || v.depositStuck() }

// lookStuck is false while a backlog or an upload is under way. That may fill the line, so that other packets are lost, and links would starve it.
func (v *Client) lookStuck() bool {
	if len(v.rounds) == 0 {
		return false
	}
	r := v.rounds[0]
	return v.hushed || v.stuck(&r.poll) && (!v.lineIsBusy || r.refusal() != 0 || !r.recent && !v.Pulling())
}

func (v *Client) depositStuck() bool { return v.deposit != nil && v.stuck(&v.deposit.poll) }

// stuck excuses keepers that are only slow in a busy channel: the mesh is then overloaded too, and a crowd of members that are behind would jam it.
// A crowd counts as busy until a keeper has said otherwise. All its clients would link at once, so only a refusal counts at first.
// A keeper's fronts acknowledge packets however late its engine is, which tells a slow keeper from a dead one.
func (v *Client) stuck(p *poll) bool {
	if p.queued && v.member.Crowd() || v.sharesLine(p) {
		return false
	}
	if p.stuck && !v.calm && (!p.longStuck || p.young && !v.streams) && p.refusal() == 0 && v.member.Crowd() {
		return false
	}
	return p.stuck && (!v.streams || p.willing(&v.channelCaller) < fleet.Quorum)
}

// CaughtUp reports whether the member has all that the keepers have named, and they have all its messages.
func (v *Client) CaughtUp() bool { return v.current && v.deposit == nil && !v.uploads.waits }

// Queued reports whether a look waits for its turn at keepers that are busy.
func (v *Client) Queued() bool { return len(v.rounds) > 0 && v.rounds[0].queued }

// Deposits reports whether enough keepers answer, and take messages.
func (v *Client) Deposits() bool {
	return (v.deposit == nil || v.deposit.willing(&v.channelCaller) >= fleet.Quorum) && (len(v.rounds) == 0 || v.rounds[0].willing(&v.channelCaller) >= fleet.Quorum)
}

// Calm reports whether a keeper has said that the channel is not busy.
func (v *Client) Calm() bool { return v.calm }

// Summoned reports whether other members need this one in the mesh.
func (v *Client) Summoned() bool { return v.summoned }

// Abreast reports whether the member has caught up with a busy channel whose keepers it has found short of room. It spares
// them by getting the rest from the mesh.
func (v *Client) Abreast() bool { return v.abreast }

// Streams reports whether the member reads the feed of a busy channel, all of whose messages the keepers take.
func (v *Client) Streams() bool {
	return v.streams && !v.Idle() && v.Deposits() && v.Refusal() == 0 && !v.LacksUnkept()
}

// Retry forgets the keepers' refusal of a deposit, and asks again.
func (v *Client) Retry(now mono.Time) {
	if v.Refusal() != 0 {
		v.stopDepositing()
		v.endFill()
		v.Changed(now)
	}
}

// Refusal returns why the keepers refuse a look or a deposit, or 0.
func (v *Client) Refusal() fleet.Refusal {
	if v.deposit != nil && !v.deposit.surplus && v.deposit.refusal() != 0 {
		return v.deposit.refusal()
	}
	if refusal := v.fillRefusal(); refusal != 0 {
		return refusal
	}
	if len(v.rounds) > 0 {
		return v.rounds[0].refusal()
	}
	return 0
}

// ask is call, and passes on the news of a later list.
func (v *Client) ask(now mono.Time, seat int, k kind, fields []byte, done func(mono.Time, standing, *wire.Reader)) *session.Call {
	done = v.doubtingBans(seat, done)
	call := v.call(now, seat, k, fields, func(now mono.Time, s standing, r *wire.Reader) {
		if done(now, s, r); s.list > v.list.Number {
			v.member.NewerList(v.keepers[seat])
		}
	})
	if k == kindLook && v.urgent {
		call.Priority = session.Awaited
	}
	return call
}
