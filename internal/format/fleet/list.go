// Package fleet defines what keepers, phones and the operator share: the signed list of keepers, the tokens that admit
// channels, tickets, and views. docs/replication.md describes their use.
//
// Numbers are varints unless a width is given. A parser keeps, and ignores, fields that follow those that it knows.
package fleet

import (
	"bytes"
	"crypto/ed25519"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"net/netip"
	"slices"
	"sync/atomic"
	"time"

	"kestrel.example/skein/internal/format/hosts"
	"kestrel.example/skein/internal/format/wire"
)

const (
	// Seats is how many keepers a channel has, and Quorum how many of them make a message kept or end a Sync.
	Seats, Quorum = 3, 2
	// Shards is how many groups the channels are hashed into. It divides evenly among most small numbers of triples.
	Shards = 60
	// MaxKeepers gives each keeper one seat.
	MaxKeepers = Shards * Seats
	// MaxRevoked is the most accounts that a list can shut out.
	MaxRevoked = 128
	// MaxList is the longest encoding of a list.
	MaxList = 16 << 10

	listPurpose = "skein/5 fleet list "
)

// ErrInvalid is wrapped by every error about a list, a token, a pass or a ticket that cannot be used.
var ErrInvalid = errors.New("bad fleet data")

// Shard numbers a group of channels that have the same three keepers.
type Shard uint8

// ShardOf returns the shard of a channel, which is the same in every fleet.
func ShardOf(channel wire.ChannelID) Shard {
	return Shard(binary.BigEndian.Uint64(channel[:]) % Shards)
}

// Keeper is one server of a fleet.
type Keeper struct {
	Key  wire.Key
	Addr netip.AddrPort
}

// Seat is one of a shard's three places.
type Seat struct {
	// Keeper is an index into the list's Keepers.
	Keeper int
	// Since is the number of the list that gave it the seat.
	Since uint64
}

// Policy is what the operator has set for all channels. Zero is no limit.
type Policy struct {
	// ChannelBytes is the size from which a channel takes no more messages.
	ChannelBytes int64 `json:"channel_bytes"`
	// RetainBytes and RetainAge have each channel's oldest messages removed.
	RetainBytes int64         `json:"retain_bytes"`
	RetainAge   time.Duration `json:"retain_age_ns"`
	// Revoked names the accounts that may store nothing more.
	Revoked []string `json:"revoked,omitempty"`
}

// List says who keeps which channels. One that is signed or parsed must not be changed: see [List.Next].
//
//	fleet[32] | number | count, { key[32], address } | 180 * { keeper, since }
//	          | channel bytes | retain bytes | retain nanoseconds | count, revoked accounts | signature[64]
type List struct {
	// Fleet is the operator's key, which signs the lists and the tokens.
	Fleet wire.Key
	// Number starts at 1, and rises with every change.
	Number  uint64
	Keepers []Keeper
	Shards  [Shards][Seats]Seat
	Policy  Policy
	// Raw is the signed encoding.
	Raw []byte
}

// Seats returns the keepers of a channel.
func (l *List) Seats(channel wire.ChannelID) (keepers [Seats]Keeper) {
	for i, seat := range l.Shards[ShardOf(channel)] {
		keepers[i] = l.Keepers[seat.Keeper]
	}
	return keepers
}

// Index returns the place of a key in Keepers, or -1.
func (l *List) Index(key wire.Key) int {
	return slices.IndexFunc(l.Keepers, func(k Keeper) bool { return k.Key == key })
}

// SeatOf returns which seat of a shard the keeper with that index has, or -1.
func (l *List) SeatOf(shard Shard, keeper int) int {
	return slices.IndexFunc(l.Shards[shard][:], func(s Seat) bool { return s.Keeper == keeper })
}

// Supersedes reports whether l is a later list of the same fleet.
func (l *List) Supersedes(old *List) bool { return l.Fleet == old.Fleet && l.Number > old.Number }

// Sign checks the list, and sets Fleet and Raw.
func (l *List) Sign(operator ed25519.PrivateKey) error {
	if l.Number > 1 && l.Fleet != wire.KeyOf(operator) {
		return fmt.Errorf("%w: the key is not this fleet's", ErrInvalid)
	}
	if err := l.check(); err != nil {
		return err
	}
	l.Fleet = wire.KeyOf(operator)
	b := appendNumbers(slices.Clone(l.Fleet[:]), l.Number, uint64(len(l.Keepers)))
	for _, k := range l.Keepers {
		b = wire.AppendAddr(append(b, k.Key[:]...), k.Addr)
	}
	for _, seats := range l.Shards {
		for _, seat := range seats {
			b = appendNumbers(b, uint64(seat.Keeper), seat.Since)
		}
	}
	p := l.Policy
	b = appendNumbers(b, uint64(p.ChannelBytes), uint64(p.RetainBytes), uint64(p.RetainAge), uint64(len(p.Revoked)))
	for _, account := range p.Revoked {
		b = appendSized(b, []byte(account))
	}
	l.Raw = sign(operator, listPurpose, b)
	return nil
}

// lastParsed is shared by all who parse the same bytes. Each channel stores its list, and nearly all have the same one.
var lastParsed atomic.Pointer[List]

// ParseList decodes a list, and checks that the fleet which it names has signed it.
func ParseList(raw []byte) (*List, error) {
	if l := lastParsed.Load(); l != nil && bytes.Equal(l.Raw, raw) {
		return l, nil
	}
	l := &List{Raw: slices.Clone(raw)}
	r := wire.NewReader(unsigned(raw))
	r.Fill(l.Fleet[:])
	l.Number = r.Uvarint()
	l.Keepers = make([]Keeper, r.Count(MaxKeepers))
	for i := range l.Keepers {
		r.Fill(l.Keepers[i].Key[:])
		l.Keepers[i].Addr = r.Addr()
	}
	for shard := range l.Shards {
		for i := range Seats {
			l.Shards[shard][i] = Seat{Keeper: r.Count(MaxKeepers), Since: r.Uvarint()}
		}
	}
	l.Policy = Policy{ChannelBytes: readAmount(&r), RetainBytes: readAmount(&r), RetainAge: time.Duration(readAmount(&r))}
	for range r.Count(MaxRevoked) {
		l.Policy.Revoked = append(l.Policy.Revoked, string(r.Sized()))
	}
	if r.Err() != nil || len(raw) > MaxList || !signedBy(l.Fleet, listPurpose, raw) {
		return nil, fmt.Errorf("%w: the list of keepers is damaged", ErrInvalid)
	}
	if err := l.check(); err != nil {
		return nil, err
	}
	lastParsed.Store(l)
	return l, nil
}

func (l *List) check() error {
	if len(l.Keepers) < Seats || len(l.Keepers) > MaxKeepers {
		return fmt.Errorf("%w: a fleet has %d to %d keepers, not %d", ErrInvalid, Seats, MaxKeepers, len(l.Keepers))
	}
	for i, k := range l.Keepers {
		if !hosts.Dialable(k.Addr) {
			return fmt.Errorf("%w: %v is not the address of one host and port", ErrInvalid, k.Addr)
		}
		if slices.ContainsFunc(l.Keepers[:i], func(other Keeper) bool { return other.Key == k.Key || other.Addr == k.Addr }) {
			return fmt.Errorf("%w: two keepers have the key %v or the address %v", ErrInvalid, k.Key, k.Addr)
		}
	}
	for shard, seats := range l.Shards {
		for i, seat := range seats {
			if seat.Keeper >= len(l.Keepers) || seat.Since == 0 || seat.Since > l.Number || l.SeatOf(Shard(shard), seat.Keeper) != i {
				return fmt.Errorf("%w: shard %d does not have three keepers", ErrInvalid, shard)
			}
		}
	}
	return l.Policy.check()
}

func (p Policy) check() error {
	if min(p.ChannelBytes, p.RetainBytes, int64(p.RetainAge)) < 0 {
		return errNegative
	}
	if len(p.Revoked) > MaxRevoked {
		return fmt.Errorf("%w: at most %d accounts can be revoked", ErrInvalid, MaxRevoked)
	}
	for _, account := range p.Revoked {
		if err := checkAccount(account); err != nil {
			return err
		}
	}
	return nil
}

var errNegative = fmt.Errorf("%w: a limit is negative", ErrInvalid)

func readAmount(r *wire.Reader) int64 { return int64(min(r.Uvarint(), math.MaxInt64)) }
