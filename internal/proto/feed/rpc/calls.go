package rpc

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"
	"hash"
	"hash/crc32"
	"slices"
	"time"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/format/fleet"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/net/link"
	"kestrel.example/skein/internal/net/session"
)

// A reader of a request or an answer ignores fields that follow those that it knows. A request begins with its kind, the
// channel's ID and a proof, and an answer with a standing. Then they hold:
//
//	kind       request                                 answer
//	look       its holes' digest, a hint at its heads  the heads on disk or their digest, any summons, and the holes
//	fetch      IDs, and what it has of a long bundle   bundles, or a part of one, or "busy"
//	read       a feed.Request                          a stream that has no standing, or else "busy"
//	watch      heads, and a summons' digest            once those change: the heads, and any new summons
//	deposit    an ID, bundles, what it disclaims       a receipt: that it has the message, or what it lacks
//	ticket     a ticket, and an answer about records   if owned: storing, took any, the records' digest, a question
//	list       only the kind                           only the list
//	subscribe  a subscription                          0, or the serial that it must have
//	confer     heads, and digests of subscriptions     how far those are pushed, or the rows that differ
//	offer      what kind of helper it is               the clients' keys and addresses
//	refer      how many helpers it wants               the helpers' keys and addresses
//	cut        how long ago a member joined from now   the keeper's height, and its cut as of then
//	records    an answer, and a question               the same, the other way
//	long       what it has of a record, and IDs        a stream of those records, which has no standing
//	told       members' IDs, and any registration      those that are known to have the fleet's list, and 1 if registered
//	loan       a wish, refused heads, lent bundles     what is wanted, offered heads, lent bundles, an order
//	part       some bytes of a long bundle             how many of them it has
//	withheld   IDs                                     those that it holds, and may not serve for now
//	ban        nothing                                 if it refuses the client: the records that say why
//	called     a key                                   whether it has called since an outage of the whole fleet
//	guide      nothing, or 1 from a newcomer           the channel's Guide, if it has one
//	ephemeral  the frame of an ephemeral message       nothing

// kind is the first byte of a request.
type kind byte

const (
	kindLook kind = iota + 1
	kindFetch
	kindWatch
	kindDeposit
	kindTicket
	kindList
	kindSubscribe
	kindConfer
	kindOffer
	kindRefer
	kindRecords
	kindTold
	kindPart kind = 23
	kindCut  kind = 24
	kindLoan kind = 30 // 22 was an earlier form

	kindWithheld    kind = 34 // 32 was a second kind of watch
	kindBan         kind = 37
	kindRead        kind = 40
	kindLongRecords kind = 44
	kindGuide       kind = 46
	kindEphemeral   kind = 47
)

// FirstOtherKind is the lowest first byte of the requests that are not a client's.
const FirstOtherKind = 64

const (
	// pageBytes is about how many bytes of bundles one call carries.
	pageBytes = 128 << 10
	// maxNamed is how many IDs a call asks for, and maxHeads how many heads an answer can name.
	maxNamed, maxHeads = 256, 16 << 10
	// longestPatience bounds the time for which a keeper holds a deposit's answer back.
	longestPatience = 2 * time.Second
)

// proof shows a keeper that a key's holder has a channel's secret. The handshake proves both keys, so it serves nobody else.
type proof [16]byte

// prover makes the proofs of one channel. Setting it up costs more than a proof.
type prover struct {
	mac     hash.Hash
	scratch [80]byte
}

func newProver(link wire.Secret) prover { return prover{mac: hmac.New(sha256.New, link[:])} }

func (p *prover) prove(client, keeper wire.Key) proof {
	p.mac.Reset()
	p.mac.Write(append(append(append(p.scratch[:0], "skein/5 visit "...), client[:]...), keeper[:]...))
	return proof(p.mac.Sum(p.scratch[:0]))
}

func prove(link wire.Secret, client, keeper wire.Key) proof {
	p := newProver(link)
	return p.prove(client, keeper)
}

func (p proof) equal(other proof) bool { return hmac.Equal(p[:], other[:]) }

// standing begins every answer.
type standing struct {
	// refusal, unless 0, also ends it, but for the answers to a subscription and about a ban.
	refusal fleet.Refusal
	view    fleet.View
	// list is the number of the keeper's list.
	list uint64
}

// usualLook is the length of a look's answer that has one head.
const usualLook = 36

func (s standing) append(b []byte) []byte {
	return binary.AppendUvarint(append(append(b, byte(s.refusal)), s.view[:]...), s.list)
}

func readStanding(r *wire.Reader) (s standing) {
	s.refusal = fleet.Refusal(r.Byte())
	r.Fill(s.view[:])
	s.list = r.Uvarint()
	return s
}

// newCall returns a call about the channel with that link secret. Done reads the rest of the answer, unless the standing has a refusal.
func newCall(link wire.Secret, self wire.Key, to fleet.Keeper, k kind, fields []byte, done func(mono.Time, standing, *wire.Reader)) *session.Call {
	channel, proof := link.Channel(), prove(link, self, to.Key)
	call := &session.Call{To: session.Server(to), Request: slices.Concat([]byte{byte(k)}, channel[:], proof[:], fields), Priority: priorityOf(k)}
	if k == kindLook {
		call.Early = usualLook
	}
	call.Done = func(now mono.Time, answer []byte) {
		r := wire.NewReader(answer)
		s := readStanding(&r)
		if r.Err() != nil {
			s = standing{refusal: fleet.Broken}
		}
		done(now, s, &r)
	}
	return call
}

// priorityOf returns how a call ranks at a busy keeper, unless Sync waits for it.
func priorityOf(k kind) session.Priority {
	switch k {
	case kindDeposit, kindPart, kindEphemeral:
		return session.Sending
	case kindTicket, kindSubscribe, kindAmend, kindCut, kindPreview, kindConfirm, kindSplit:
		return session.Awaited
	default:
		return session.Routine
	}
}

// readHeading reads what newCall puts before the fields.
func readHeading(r *wire.Reader) (k kind, channel wire.ChannelID, shown proof) {
	k = kind(r.Byte())
	r.Fill(channel[:])
	r.Fill(shown[:])
	return k, channel, shown
}

func flag(set bool) byte {
	if set {
		return 1
	}
	return 0
}

// LookCall returns a call for one keeper's heads, for a load generator that has no log.
func LookCall(link wire.Secret, self wire.Key, to fleet.Keeper, done func(fleet.View, []wire.ID, fleet.Refusal)) *session.Call {
	return WakeCall(link, self, to, nil, func(view fleet.View, heads []wire.ID, _ bool, refusal fleet.Refusal) { done(view, heads, refusal) })
}

// DepositCall is LookCall for the deposit of a bundle.
func DepositCall(link wire.Secret, self wire.Key, to fleet.Keeper, b *wire.Bundle, done func(view fleet.View, had bool, refusal fleet.Refusal)) *session.Call {
	return newCall(link, self, to, kindDeposit, slip{id: b.ID}.append([]*wire.Bundle{b}), func(_ mono.Time, s standing, rest *wire.Reader) {
		done(s.view, readReceipt(rest, nil).had, s.refusal)
	})
}

// ConferCall returns a keeper's question to a sibling about the channel's pushes. Done gets nil if that refuses.
func ConferCall(link wire.Secret, self wire.Key, to fleet.Keeper, question []byte, done func(mono.Time, []byte)) *session.Call {
	return newCall(link, self, to, kindConfer, question, func(now mono.Time, _ standing, rest *wire.Reader) {
		done(now, append([]byte(nil), rest.Bytes(rest.Len())...))
	})
}

func appendBundles(b []byte, bundles []*wire.Bundle) []byte {
	b = binary.AppendUvarint(b, uint64(len(bundles)))
	for _, bundle := range bundles {
		b = append(binary.AppendUvarint(b, uint64(len(bundle.Raw))), bundle.Raw...)
	}
	return b
}

func readBundles(r *wire.Reader) (raws [][]byte) {
	for range r.Count(r.Len() / 64) { // a signature alone is that long
		raws = append(raws, slices.Clone(r.Sized())) // one that is parked must not hold the whole answer
	}
	return raws
}

// Summons ends the answer to a look, unless it is zero, and to a watch, if it is new. It says which clients are needed in the mesh.
type Summons struct {
	// All is true while a member that is recovering waits to hear from every other.
	All bool
	// Streams is true while the channel is busy. The mesh then brings its messages sooner than a watch, and spares the keepers.
	Streams bool
	// Lags is true while the keeper of such a channel is short of CPU.
	Lags bool
	// Holders names, in ascending order, up to MaxSought IDs that some member is searching for.
	Holders []wire.ID
	// Records is the digest of an owned channel's, or 0.
	Records uint64
	// Unkept names, in ascending order, up to MaxUnkept IDs that members which are awake hold, and the keeper has no room for.
	Unkept []wire.ID
	// Leaver is a member that waits for a successor, or 0.
	Leaver link.MemberID
	// RateLimit says that one client in 2^RateLimit is to link for the sake of those two.
	RateLimit uint8
	// Loans asks for a loan call, and Appeals for a survey call. Only the answer to a look has them.
	Loans, Appeals bool
}

// MaxSought bounds Summons.Holders, and MaxUnkept Summons.Unkept.
const MaxSought, MaxUnkept = 2048, 16

// digest is 0 for the zero value.
func (s Summons) digest() uint64 { return uint64(crc32.ChecksumIEEE(s.append(nil))) }

// Its first byte holds these.
const summonsAll, summonsRecords, summonsStreams, summonsRateLimited, summonsLoans, summonsLags, summonsAppeals = 1, 2, 4, 8, 16, 32, 64

// ownedSummons is its usual length in an owned channel.
const ownedSummons = 10

func (s Summons) append(b []byte) []byte {
	flags := flag(s.All)*summonsAll | flag(s.Records != 0)*summonsRecords | flag(s.Streams)*summonsStreams |
		flag(len(s.Unkept) > 0 || s.Leaver != 0)*summonsRateLimited | flag(s.Loans)*summonsLoans | flag(s.Lags)*summonsLags | flag(s.Appeals)*summonsAppeals
	if flags == 0 && len(s.Holders) == 0 {
		return b
	}
	if b = wire.AppendIDs(append(b, flags), s.Holders); s.Records != 0 {
		b = binary.BigEndian.AppendUint64(b, s.Records)
	}
	if flags&summonsRateLimited != 0 {
		b = append(binary.AppendUvarint(wire.AppendIDs(b, s.Unkept), uint64(s.Leaver)), s.RateLimit)
	}
	return b
}

func readSummons(r *wire.Reader) Summons {
	flags := r.Byte()
	s := Summons{All: flags&summonsAll != 0, Streams: flags&summonsStreams != 0, Loans: flags&summonsLoans != 0, Holders: r.IDs(nil, MaxSought)}
	if s.Lags, s.Appeals = flags&summonsLags != 0, flags&summonsAppeals != 0; flags&summonsRecords != 0 {
		s.Records = r.Uint64()
	}
	if flags&summonsRateLimited != 0 {
		s.Unkept, s.Leaver, s.RateLimit = r.IDs(nil, MaxUnkept), link.MemberID(r.Uvarint()), r.Byte()
	}
	return s
}
