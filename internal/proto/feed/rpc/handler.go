package rpc

import (
	"encoding/binary"
	"slices"
	"time"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/format/fleet"
	"kestrel.example/skein/internal/format/frame"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/net/link"
	"kestrel.example/skein/internal/net/session"
	"kestrel.example/skein/internal/proto/feed"
)

const (
	// watchLife is after how long a watch is answered with no news, so that those which nobody renews are forgotten.
	watchLife = time.Minute
	// maxWaiting bounds the watches, and the deposits, that wait at one handler. The oldest is answered to make room.
	maxWaiting = 1 << 15
	// A channel whose readers take over heavyShare of the keeper's budget is much read.
	heavyShare = 0.05
)

// Keeper is a node as its clients see it.
type Keeper interface {
	Key() wire.Key
	List() *fleet.List
	Allowance() *Allowance
	// Handler returns that of a channel for which the node has a seat, or a refusal.
	Handler(channel wire.ChannelID) (*Handler, fleet.Refusal)
	Admit(ticket fleet.Ticket) fleet.Refusal
}

// Incomplete is a keeper's log as far as it is not whole.
type Incomplete interface {
	// Holes returns the IDs that it has passed and still wants, in ascending order.
	Holes() []wire.ID
	// Declines reports whether it takes a message for history that has expired.
	Declines(id wire.ID) bool
	// Disclaimed takes what a client says with the deposit of a message.
	Disclaimed(by wire.Key, message wire.ID, all []frame.Disclaimer)
}

// Backend is a keeper's channel, as its handler sees it.
type Backend interface {
	Log
	Incomplete
	Subscribers
	CutSource
	// Standing returns the view under which the log stands at this moment, or why a key is served nothing.
	Standing(client wire.Key) (fleet.View, fleet.Refusal)
	// KeepsUp reports whether the log has all that another of the channel's keepers had a moment ago.
	KeepsUp() bool
	Summons() Summons
	// Offered takes the ID of each deposit, and WithFleet returns those of the members that are known to have the fleet's list.
	Offered(id wire.ID)
	WithFleet(members []link.MemberID) []link.MemberID
	// Nudge asks the keeper's neighbours to look.
	Nudge()
	// Register notes that the caller with that key has the fleet's list.
	Register(from wire.Key, caller Registration)
	// Void reports whether a message that it has is.
	Void(id wire.ID) bool
	// TakeDeposit is Take. It may hand the messages on to be packed instead: to a carrier, only if the client is patient.
	TakeDeposit(from wire.Key, raws [][]byte, patient bool, done func(now mono.Time, handed bool))
	// TakeGenuine is TakeDeposit for messages whose signatures have been checked.
	TakeGenuine(from wire.Key, messages []*wire.Bundle) (handed bool)
	// RefusesDeposit returns why the channel takes no more, or 0.
	RefusesDeposit() fleet.Refusal
	// Had reports whether id is or was in the log on disk, and Syncing whether it soon will be.
	Had(id wire.ID) bool
	Syncing(id wire.ID) bool
	WholeFrom() uint64
	// Confer goes to the channel's push.Pusher. It returns nil for a key that is no sibling's.
	Confer(from wire.Key, question []byte) []byte
	// Touch has the owner look at the handler's Deadline.
	Touch()
}

// Handler answers the clients of one channel.
type Handler struct {
	keeper  Keeper
	backend Backend
	prover  prover
	channel wire.ChannelID
	loans   loans
	appeals appeals
	// reads is nil until the first.
	reads    *feed.Server
	poster   *Poster  // or nil
	audience Audience // or nil

	// All the watches, oldest first, wait for the heads to differ from watched, or the summons from the one with that digest.
	watches  []waiter
	watched  []wire.ID
	summons  uint64
	deposits []waiter
	gaps     []wire.ID
	asked    []asked
	gapsAt   mono.Time
	due      mono.Time

	referring
	previewHandler
	Callers Callers
}

type waiter struct {
	session.Request
	until mono.Time
	// id is the message of a deposit, and holes the digest of those that its client knows.
	id    wire.ID
	holes uint64
	// older is true if that client does not fill holes by itself.
	older bool
	// reviewAt is when a deposit must be looked at again, if no commit comes first.
	reviewAt mono.Time
	// forwardedAt is when a sibling passed a deposit on, or 0 if that is a phone's.
	forwardedAt mono.Time
}

// NewHandler returns the handler of the channel with that link secret.
func NewHandler(keeper Keeper, backend Backend, secret wire.Secret) *Handler {
	return &Handler{keeper: keeper, backend: backend, prover: newProver(secret), channel: secret.Channel(), due: mono.Never}
}

// Serve answers a request whose kind is under FirstOtherKind, now or later.
func Serve(now mono.Time, keeper Keeper, request session.Request) {
	r := wire.NewReader(request.Body)
	k, channel, shown := readHeading(&r)
	if request.Early && k != kindLook {
		return
	}
	if k == kindList {
		request.Answer(keeper.List().Raw)
		return
	}
	if k == kindTicket {
		fields, refusal := admit(now, keeper, request.From(), &r)
		request.Answer(append(standing{refusal: refusal, list: keeper.List().Number}.append(nil), fields...))
		return
	}
	d, refusal := keeper.Handler(channel)
	if refusal == 0 {
		refusal = d.serve(now, k, shown, request, &r)
		d.poster.served(now, request)
	}
	if refusal != 0 {
		request.Answer(standing{refusal: refusal, list: keeper.List().Number}.append(nil))
	}
}

func (d *Handler) serve(now mono.Time, k kind, shown proof, request session.Request, r *wire.Reader) fleet.Refusal {
	if k == kindAmend {
		d.backend.Amend(request.From(), r.Bytes(r.Len()), d.answerSubscriber(request))
		return 0
	}
	if !shown.equal(d.prover.prove(request.From(), d.keeper.Key())) {
		return fleet.Barred
	}
	if k == kindWithheld {
		return d.tellWithheld(request, r)
	}
	if k == kindBan {
		d.showBan(request)
		return 0
	}
	if _, refusal := d.backend.Standing(request.From()); refusal != 0 {
		return d.explainBan(k, request.From(), refusal, r)
	}
	d.Callers.Note(request.From())
	switch k {
	case kindCalled:
		if fields := d.Callers.Answer(r); r.Err() == nil {
			d.answer(request, fields)
		}
	case kindLook:
		answer, end := abridge(d.look(now, r), d.backend.Heads()), readLookEnd(request.From(), r)
		d.answer(request, answer.fieldsFor(readHint(r)))
		d.takeLookEnd(end)
	case kindFetch:
		if f := readFetch(r); r.Err() == nil {
			d.fetch(now, request, f)
		}
	case kindWatch:
		if seen, summons := r.IDs(nil, maxHeads), r.Uvarint(); r.Err() == nil {
			d.notePresent(request)
			d.watch(now, request, seen, summons)
		}
	case kindRead:
		if q := feed.ReadRequest(r); r.Err() == nil {
			d.read(now, request, &q)
		}
	case kindGuide:
		return d.answerForRoom(now, request, r)
	case kindEphemeral:
		d.takeEphemeral(now, request, r)
	case kindDeposit:
		return d.deposit(request, r)
	case kindSubscribe:
		d.backend.Subscribe(request.From(), r.Bytes(r.Len()), d.answerSubscriber(request))
	case kindReport:
		d.noteReport(request.From(), r)
		d.answer(request, nil)
		return 0
	case kindConfer:
		d.answer(request, d.backend.Confer(request.From(), r.Bytes(r.Len())))
	case kindRecords:
		if d.backend.RecordSync() == nil {
			return fleet.NotUnderstood
		}
		d.answer(request, d.records(now, d.backend.RecordSync(), r.Byte() == 1, r.Sized(), r.Bytes(r.Len())))
	case kindLongRecords:
		if d.backend.RecordSync() == nil {
			return fleet.NotUnderstood
		}
		streamRecords(now, d.backend.RecordSync(), request, r)
	case kindTold:
		d.answerWhoIsTold(request, r)
	case kindPreview, kindConfirm, kindSplit:
		return d.servePreview(now, k, request, r)
	case kindCut:
		return d.tellCut(request, r)
	case kindPart:
		return d.takePart(now, request, r)
	case kindSurvey:
		return d.survey(now, request, r)
	case kindLoan:
		return d.lend(now, request, r)
	case kindOffer:
		d.takeOffer(now, request, r)
	case kindRefer:
		d.refer(now, request, r)
	default:
		r.Fail()
	}
	if r.Err() != nil {
		return fleet.NotUnderstood
	}
	return 0
}

// answer sends fields that were read in the same step as the view that goes with them.
func (d *Handler) answer(request session.Request, fields []byte) {
	s := standing{list: d.keeper.List().Number}
	if s.view, s.refusal = d.backend.Standing(request.From()); s.refusal != 0 {
		fields = nil
	}
	request.Answer(append(s.append(make([]byte, 0, 16+len(fields))), fields...))
}

func (d *Handler) fetch(now mono.Time, request session.Request, f fetch) {
	if d.keeper.Allowance().Swamped(now) && !f.findsNothing(d.backend) {
		d.answer(request, appendBusy(nil, request.Addr()))
		return
	}
	d.answer(request, f.serve(d.backend))
}

func (d *Handler) read(now mono.Time, request session.Request, q *feed.Request) {
	if d.NeedReads().Serve(now, request, q); d.reads.Load(now) > d.keeper.Allowance().Egress.Rate*heavyShare {
		d.backend.Touch() // the keeper then looks whether the channel needs mirrors
	}
}

func (d *Handler) watch(now mono.Time, request session.Request, seen []wire.ID, summons uint64) {
	if d.TellWatchers(now); d.differs(seen, summons) {
		d.answer(request, d.news(summons))
		return
	}
	d.watched, d.summons, d.watches = seen, summons, append(d.watches, waiter{Request: request, until: now.Add(watchLife)})
	d.expireWatches(now)
	d.backend.Watches(request.From(), request.Open)
	d.backend.Touch()
}

func (d *Handler) differs(seen []wire.ID, summons uint64) bool {
	return !slices.Equal(seen, d.backend.Heads()) || summons != d.backend.Summons().digest()
}

// news returns the heads, and the summons unless the watcher has heard it. An unused flag precedes the heads, and an empty
// list of bundles follows them.
func (d *Handler) news(heard uint64) []byte {
	summons := d.backend.Summons()
	news := binary.AppendUvarint(appendBundles(wire.AppendIDs([]byte{0}, d.backend.Heads()), nil), summons.digest())
	if summons.digest() != heard {
		return summons.append(news)
	}
	return news
}

// TellWatchers answers the watches, if there is news for them. It must follow any change of the summons or the records.
func (d *Handler) TellWatchers(now mono.Time) {
	if d.reads != nil {
		d.reads.DropErased()
	}
	if len(d.watches) == 0 || !d.differs(d.watched, d.summons) {
		return
	}
	news := d.news(d.summons)
	for _, w := range d.watches {
		if w.Open() {
			d.answer(w.Request, news)
		}
	}
	d.watches, d.watched = nil, nil
}

func (d *Handler) expireWatches(now mono.Time) {
	d.endBlindWatches(now)
	for len(d.watches) > maxWaiting || len(d.watches) > 0 && d.watches[0].until <= now {
		d.answer(d.watches[0].Request, d.news(d.summons))
		d.watches[0], d.watches = waiter{}, d.watches[1:]
	}
	if len(d.watches) > 0 {
		d.due = min(d.due, d.watches[0].until)
	}
}

func (d *Handler) deposit(request session.Request, r *wire.Reader) fleet.Refusal {
	s, raws := readSlip(r)
	if r.Err() != nil {
		return fleet.NotUnderstood
	}
	d.backend.Offered(s.id)
	if refusal := d.backend.RefusesDeposit(); refusal != 0 {
		if raws = nil; !d.backend.Had(s.id) {
			return refusal
		}
	}
	d.backend.TakeDeposit(request.From(), raws, s.wait > 0, func(now mono.Time, handed bool) { d.awaitReceipt(now, request, s, len(raws) > 0, handed) })
	return 0
}

// awaitReceipt answers a deposit that the backend has taken, now or later. Brought is true if it had any bundle.
func (d *Handler) awaitReceipt(now mono.Time, request session.Request, s slip, brought, handed bool) {
	if !s.explicit && !brought {
		s.disclaimers = d.tacitDisclaimers(now, request.From(), s.id)
	}
	d.backend.Disclaimed(request.From(), s.id, s.disclaimers)
	if request.Body = nil; handed {
		s.wait = otherWay
	} else if brought {
		s.wait = 0
	}
	w := waiter{Request: request, until: now.Add(s.wait), id: s.id, holes: s.holes, older: !s.explicit && s.holes == 0}
	if brought && d.keeper.List().Index(request.From()) >= 0 {
		w.forwardedAt = now
	}
	if settled := d.settle(now, &w, len(d.deposits) == maxWaiting); !settled {
		d.deposits = append(d.deposits, w)
	}
}

// settle answers a deposit if it can or must, and reports whether it did.
func (d *Handler) settle(now mono.Time, deposit *waiter, must bool) bool {
	w := *deposit
	c := receipt{had: d.backend.Had(w.id), wholeFrom: d.backend.WholeFrom(), top: d.backend.Top()}
	if !c.had && d.backend.Syncing(w.id) {
		w.until = w.until.Add(longestPatience)
	}
	switch {
	case c.had && d.backend.Void(w.id):
		c.records = d.backend.RecordSync().Digest()
	case c.had && w.older && !must && len(d.holesUnder(w.id)) > 0:
		if d.asksForHoles(now, w) {
			c.had, c.lacks = false, d.holesUnder(w.id)
		} else if now < w.until { // it may be giving them to a sibling
			deposit.reviewAt, d.due = w.until, min(d.due, w.until)
			return false
		}
	case c.had:
	case now < w.until && !must:
		deposit.reviewAt, d.due = w.until, min(d.due, w.until)
		return false
	case d.backend.Holds(w.id):
		c.lacks = d.gapsUnder(now, w.id)
		d.noteAsked(asked{w.From(), w.id, c.lacks, now})
	default:
		c.lacks = []wire.ID{w.id}
	}
	if c.had {
		c.holes = d.holes()
	} else if c.wholeFrom = 0; d.backend.Declines(w.id) {
		c.wholeFrom = wire.MaxHeight
	}
	if w.forwardedAt != 0 {
		d.keeper.Allowance().Forwarded.Observe(now.Sub(w.forwardedAt))
	}
	d.answer(w.Request, c.append(nil, w.holes))
	return true
}

// gapsUnder returns the highest that a message may wait for. It reuses a long list for a while, since each of many deposits
// would have it sorted again.
func (d *Handler) gapsUnder(now mono.Time, message wire.ID) []wire.ID {
	if len(d.gaps) < maxNamed || now.Sub(d.gapsAt) > checkEvery {
		d.gaps, d.gapsAt = d.backend.Gaps(), now
	}
	end, _ := slices.BinarySearchFunc(d.gaps, wire.ID{Height: message.Height}, wire.ID.Compare)
	return d.gaps[max(0, end-maxNamed):end]
}

// Close ends the reads of the channel's feed.
func (d *Handler) Close() {
	if d.reads != nil {
		d.reads.Close(standing{refusal: fleet.Opening}.append(nil))
	}
}

// Deadline returns when Tick is next due.
func (d *Handler) Deadline() mono.Time {
	if d.reads == nil {
		return d.due
	}
	return min(d.due, d.reads.Deadline())
}

// Tick answers the calls that need wait no longer. It must follow each commit.
func (d *Handler) Tick(now mono.Time) { d.tick(now, true) }

// TickDue is Tick for the Deadline. It looks only at the deposits whose time has come. A busy channel has hundreds that wait,
// each with a deadline of its own, and looking them all up in the log at each deadline would take most of the keeper's time.
func (d *Handler) TickDue(now mono.Time) { d.tick(now, false) }

func (d *Handler) tick(now mono.Time, committed bool) {
	if d.due = mono.Never; d.reads != nil {
		d.reads.Tick(now)
	}
	waiting := d.deposits[:0]
	for _, w := range d.deposits {
		if !committed && now < w.reviewAt || !d.settle(now, &w, false) {
			waiting, d.due = append(waiting, w), min(d.due, w.reviewAt)
		}
	}
	clear(d.deposits[len(waiting):])
	d.deposits = waiting
	d.TellWatchers(now)
	d.expireWatches(now)
	d.tellFollowers(now)
	d.expireOffers(now)
	d.expireLoans(now)
}
