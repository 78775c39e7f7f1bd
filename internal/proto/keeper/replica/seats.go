// Package replica replicates a channel among its three keepers. It copies what the siblings hold, and decides when this
// keeper's answers count towards a quorum. Only keepers run it. docs/replication.md gives the rules:
//
//   - Each run of a keeper is a new generation, since it cannot tell its disk from an older one.
//   - It counts for a channel once both siblings know that generation, and it has all that they held then.
//   - Two words count together only under equal views, and a view names the three generations.
//
// So a sibling that gave a receipt under a view with the old generation did so before it was copied from.
package replica

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"math/rand/v2"
	"time"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/format/fleet"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/proto/shared/metadata"
)

// Host is the node of a keeper. None of its methods may call back before it returns.
type Host interface {
	// Call repeats a request until it is answered or cancelled.
	Call(to fleet.Keeper, request []byte, done func(now mono.Time, answer []byte)) (cancel func())
	// Redial has the calls to a keeper go on in a new session.
	Redial(to fleet.Keeper)
	// Save writes the record durably.
	Save(r Record, done func(now mono.Time, err error))
	Wall() time.Time

	// Heads returns those of an open channel that are on disk, and Ticket its ticket.
	Heads(wire.ChannelID) []wire.ID
	Ticket(wire.ChannelID) []byte
	// Damaged returns the IDs of an open channel's records whose bytes have gone bad, or only the zero ID while its heads leave out
	// records that damage has cut off. Changed follows a change in them.
	Damaged(wire.ChannelID) []wire.ID
	// GiveUpDamaged gives up what damage has taken and no member in reach has. It returns the channels in which there was any.
	GiveUpDamaged() []wire.ChannelID
	// Has reports whether an open channel has had id on disk, or has given it up.
	Has(channel wire.ChannelID, id wire.ID) bool
	// Open starts to open a channel that a sibling has admitted. If it is open, it takes the ticket's passes.
	Open(ticket []byte)
	// Want returns what to ask for, so as to have those heads. Supply answers that at the sibling with at most about so
	// many bytes of bundles, and the IDs that its retention has removed. Take takes both.
	Want(channel wire.ChannelID, heads []wire.ID) Want
	Supply(w Want, bytes int) (bundles [][]byte, expired []wire.ID)
	Take(channel wire.ChannelID, from wire.Key, bundles [][]byte, expired []wire.ID)
	// ExpiredCut returns the encoded cut of a channel's expired history, up to a height. SkipExpired takes a sibling's.
	ExpiredCut(channel wire.ChannelID, height uint64) []byte
	SkipExpired(channel wire.ChannelID, height uint64, cut []byte)
	// Fetch starts to get heads, and all that they follow, over a link of the channel's own.
	Fetch(channel wire.ChannelID, from fleet.Keeper, heads []wire.ID)
	// Metadata returns that of an open channel.
	Metadata(wire.ChannelID) metadata.Metadata
	// AskRecords asks a sibling of the first release for a channel's records, once. It returns nil if the channel has no owner.
	AskRecords(channel wire.ChannelID, from fleet.Keeper, done func(whole bool)) (cancel func())

	// Listed says that List has changed.
	Listed()
	// Release says that a channel's seat has gone to another keeper, and that all three now have what this one had.
	Release(wire.ChannelID)
	Usage() Usage
}

// Generation tells the runs of one keeper apart. A later one has a greater Count once its siblings have answered it.
type Generation struct {
	Count uint64
	// Salt is random, since all keepers may forget a Count. It is zero in a fence: see cover.go.
	Salt uint64
}

func (g Generation) after(other Generation) bool {
	return cmp.Or(cmp.Compare(g.Count, other.Count), cmp.Compare(g.Salt, other.Salt)) > 0
}

func (g Generation) append(b []byte) []byte {
	return binary.BigEndian.AppendUint64(binary.AppendUvarint(b, g.Count), g.Salt)
}

// shardSet has a bit for each shard.
type shardSet uint64

func (s shardSet) has(shard fleet.Shard) bool { return s>>shard&1 != 0 }

// stage is how far a keeper has come with a shard.
type stage uint8

const (
	unseated stage = iota
	// comparing has yet to learn what the siblings hold.
	comparing
	// filling knows that, and counts for each channel that lacks none of it.
	filling
	// ready lacks none of it.
	ready
)

// shard is a keeper's state in one.
type shard struct {
	stage    stage
	since    uint64
	siblings [fleet.Seats - 1]*peer
	view     fleet.View
	// sources are the siblings that it is filling from.
	sources []*peer
	// borrowed is the cover of the sibling that it has filled from alone.
	cover, borrowed cover
	released        bool
	// abreast is true if this run has been ready, and has been in touch with a sibling ever since, last at touchAt. It has then seen what was kept.
	abreast bool
	touchAt mono.Time
	// afterOutage is true if it has compared while neither sibling was ready.
	afterOutage bool
}

// Seats is the state of one keeper in its fleet.
type Seats struct {
	host Host
	rand *rand.Rand
	self *peer
	list *fleet.List
	// peers has the list's keepers, in its order. Self is among them unless it was taken off the list.
	peers  []*peer
	shards [fleet.Shards]shard
	feed   feed
	// replicated holds the channels that another keeper's feed has named.
	replicated map[wire.ChannelID]bool
	// unopened holds the channels on its disk that this run has yet to open. OpeningHangs is true once a job has taken too long over some.
	unopened     map[wire.ChannelID]bool
	openingHangs bool
	// confirmedAt is when another keeper has last shown the same list, and polledAt when one has last reached this one.
	confirmedAt, polledAt mono.Time
	intakeWait            time.Duration
	pollsReplaced         uint64
	// leasesCut counts the reports that have ended a lease early.
	leasesCut uint64
	saving
}

// New starts a keeper on the list of its record.
func New(now mono.Time, host Host, random *rand.Rand, key wire.Key, list *fleet.List, record Record) *Seats {
	s := &Seats{host: host, rand: random, self: &peer{Keeper: fleet.Keeper{Key: key}}, replicated: map[wire.ChannelID]bool{}, confirmedAt: mono.LongAgo}
	s.saving = saving{record: record, stored: record.Whole, saveAt: mono.Never}
	s.adopt(now, list)
	s.renew(now)
	return s
}

// List returns the newest list that is on disk.
func (s *Seats) List() *fleet.List { return s.list }

// Seated reports whether the list makes this keeper one of a channel's three.
func (s *Seats) Seated(channel wire.ChannelID) bool {
	return s.shards[fleet.ShardOf(channel)].stage != unseated
}

// View returns the view under which what the keeper says of a channel at this moment counts, or zero if it does not.
func (s *Seats) View(channel wire.ChannelID) fleet.View {
	sh := &s.shards[fleet.ShardOf(channel)]
	if sh.stage < filling {
		return fleet.View{}
	}
	for _, p := range sh.sources {
		if d, c := p.debts[channel], p.comparisons[channel]; d != nil && d.bars || c != nil && c.bars {
			return fleet.View{}
		}
	}
	return sh.view
}

// Lost says that the keeper has lost a part of a channel. It then counts as a new run on a disk that is not whole.
func (s *Seats) Lost(now mono.Time, channel wire.ChannelID) {
	s.record.Forget(fleet.ShardOf(channel))
	s.saveAt = now
	s.shards[fleet.ShardOf(channel)].abreast = false
	s.renew(now)
}

// renew begins a generation above all that were heard of, which counts for nothing until it has compared.
func (s *Seats) renew(now mono.Time) {
	s.self.generation = Generation{s.self.generation.Count + 1, s.rand.Uint64() | 1}
	for i := range s.shards {
		if sh := &s.shards[i]; sh.stage != unseated {
			*sh = shard{stage: comparing, since: sh.since, siblings: sh.siblings, abreast: sh.abreast, touchAt: sh.touchAt, afterOutage: sh.afterOutage}
		}
	}
	for _, p := range s.peers {
		s.readAgain(now, p)
	}
	s.hashViews()
}

// adopt puts a list into effect.
func (s *Seats) adopt(now mono.Time, list *fleet.List) {
	known := map[wire.Key]*peer{s.self.Key: s.self}
	for _, p := range s.peers {
		known[p.Key] = p
		s.readAgain(now, p)
	}
	s.list, s.peers, s.polledAt = list, nil, now
	for _, k := range list.Keepers {
		p := cmp.Or(known[k.Key], &peer{heardAt: now, answeredAt: now, readAt: mono.LongAgo, pollAt: now})
		p.Keeper, p.seats, p.shared = k, 0, 0
		s.peers = append(s.peers, p)
	}
	own := list.Index(s.self.Key)
	for i, seats := range list.Shards {
		for _, seat := range seats {
			s.peers[seat.Keeper].seats |= 1 << i
		}
		sh, seat := &s.shards[i], list.SeatOf(fleet.Shard(i), own)
		if seat < 0 {
			*sh = shard{}
			continue
		}
		if sh.since != seats[seat].Since {
			*sh = shard{stage: comparing, since: seats[seat].Since}
		}
		for j := range sh.siblings {
			sh.siblings[j] = s.peers[seats[(seat+1+j)%fleet.Seats].Keeper]
			sh.siblings[j].shared |= 1 << i
		}
	}
	s.hashViews()
}

func (s *Seats) hashViews() {
	var b []byte
	for i, seats := range s.list.Shards {
		b = b[:0]
		for _, seat := range seats {
			p := s.peers[seat.Keeper]
			b = p.generation.append(binary.AppendUvarint(append(b, p.Key[:]...), seat.Since))
		}
		sum := sha256.Sum256(b)
		s.shards[i].view = fleet.View(sum[:])
	}
}

// where returns the shards in which the keeper has a seat, and which pass a test.
func (s *Seats) where(test func(fleet.Shard, *shard) bool) (set shardSet) {
	for i := range s.shards {
		if sh := &s.shards[i]; sh.stage != unseated && test(fleet.Shard(i), sh) {
			set |= 1 << i
		}
	}
	return set
}

// whole reports whether this disk has been ready in the present seat, and so lacks nothing that it gave a receipt for, unless it is an old copy.
func (s *Seats) whole(i fleet.Shard, sh *shard) bool { return s.record.Whole[i] == sh.since }

func (s *Seats) vouched(i fleet.Shard, sh *shard) bool { return s.record.Vouched[i] == sh.since }

// attested reports whether what this disk's predecessor had kept is known to be at a sibling. One that has been abreast
// since the loss, and has not restarted, still has it.
func (s *Seats) attested(i fleet.Shard, sh *shard) bool {
	return s.vouched(i, sh) || !s.whole(i, sh) && (sh.siblings[0].witnessed|sh.siblings[1].witnessed).has(i)
}

// advance takes each shard as far as what the siblings have told allows.
func (s *Seats) advance(now mono.Time) {
	for i := range fleet.Shard(fleet.Shards) {
		sh := &s.shards[i]
		if sh.stage == comparing {
			sh.afterOutage = sh.afterOutage || sh.findsOutage(i)
			s.fill(i, s.sources(i, sh))
		}
		barred := 0
		for _, p := range sh.sources {
			barred += p.barring[i]
		}
		if sh.stage == filling && barred+len(s.unopened) == 0 {
			sh.abreast, s.record.Unused = true, false
			if sh.stage, sh.sources = ready, nil; !s.whole(i, sh) {
				s.record.Whole[i], s.record.Vouched[i], s.saveAt = sh.since, 0, now
			}
		}
		if a, b := sh.siblings[0], sh.siblings[1]; sh.stage == filling && !s.whole(i, sh) && !s.vouched(i, sh) && (a.ready & b.ready & a.abreast & b.abreast).has(i) {
			s.record.Vouched[i], s.saveAt = sh.since, now
		}
	}
}

// sources returns siblings that have told all they hold, and that with this disk have every kept message. It may be none.
func (s *Seats) sources(i fleet.Shard, sh *shard) []*peer {
	told, whole, unused, witnessed := sh.told(), 0, 0, s.attested(i, sh)
	count := func(abreast, isUnused bool) {
		if whole, witnessed = whole+1, witnessed || abreast; isUnused {
			unused++
		}
	}
	if s.whole(i, sh) {
		count(sh.abreast, s.record.Unused)
	}
	for _, p := range told {
		if p.covers.has(i) {
			return []*peer{p}
		}
		if witnessed = witnessed || p.abreast.has(i); p.whole.has(i) {
			count(p.abreast.has(i), p.unused)
		}
	}
	// What a lost disk had kept may be on just one of the others. That one cannot tell that it was rolled back.
	doubtful := whole < fleet.Seats && !witnessed && unused < whole
	if len(told) < len(sh.siblings) || whole < fleet.Quorum || doubtful {
		return nil
	}
	return told
}

// told returns the siblings whose feeds have been read to the end.
func (sh *shard) told() (told []*peer) {
	for _, p := range sh.siblings {
		if p.ended {
			told = append(told, p)
		}
	}
	return told
}

// stuck reports whether both siblings have told all, and that is not enough.
func (sh *shard) stuck() bool {
	return sh.stage == comparing && sh.siblings[0].ended && sh.siblings[1].ended
}

func (s *Seats) fill(i fleet.Shard, sources []*peer) {
	if len(sources) == 0 {
		return
	}
	sh := &s.shards[i]
	sh.stage, sh.sources = filling, sources
	for _, p := range sh.siblings {
		if sources[0].covers.has(i) && p.generation.isFence() {
			sh.borrowed = cover{p, p.generation}
		}
	}
}

// release lets go of the channels of former seats, once their three keepers are ready.
func (s *Seats) release() {
	for i, seats := range s.list.Shards {
		sh, safe := &s.shards[i], len(s.unopened) == 0
		for _, seat := range seats {
			safe = safe && s.peers[seat.Keeper].ready.has(fleet.Shard(i))
		}
		if sh.stage == unseated && !sh.released && safe {
			sh.released = true
			for _, channel := range s.feed.in(fleet.Shard(i)) {
				s.host.Release(channel)
			}
		}
	}
}

// Deadline returns when Tick is next due.
func (s *Seats) Deadline() mono.Time {
	due := s.saveDeadline()
	for _, p := range s.peers {
		if p != s.self {
			due = min(due, p.pollAt)
		}
	}
	return due
}

// Tick does what is due.
func (s *Seats) Tick(now mono.Time) {
	if s.saveDeadline() <= now {
		s.save()
	}
	for _, p := range s.peers {
		if p != s.self && p.pollAt <= now {
			s.poll(now, p)
		}
	}
}
