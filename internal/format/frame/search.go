package frame

import (
	"encoding/binary"
	"time"

	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/net/link"
)

// KindSearch is the frame that looks for a member that holds an ID.
const KindSearch Kind = 10

// Stance is what a member that cannot serve an ID knows of it.
type Stance uint8

const (
	// Unaware says nothing either way.
	Unaware Stance = iota
	// Forgot means that the member has had the ID and trimmed it, or has given it up as trimmed history.
	Forgot
	// Unsure means that the ID is older than all that the member remembers.
	Unsure
	// NeverHad means that the member's log has passed the ID's height without it.
	NeverHad
	// Insists means that the member is synced, has not had it, and will not go on without it unless its app says so.
	Insists
	// Passed means that the member's app has given it up, although nobody seemed to have had it.
	Passed

	// Stances is how many there are.
	Stances
)

// SearchFlags say what some member in a search has said. Each member passes on all that it has heard.
type SearchFlags uint8

const (
	// SearchWanted means that a member needs the ID.
	SearchWanted SearchFlags = 1 << iota
	// SearchOffered means that a member holds it, and that members which wait at a higher gap may lack it.
	SearchOffered
	// SearchForgot and SearchInsists mean that a member takes that stance.
	SearchForgot
	SearchInsists
	// SearchCrowded means that a member had no room to join, so that the search may not have passed it.
	SearchCrowded
	// SearchHead means that a member has trimmed it, and that nothing in that member's log cites it.
	SearchHead
	// SearchUnsure means that a member takes that stance, or Passed. Neither shows that anybody has had the ID.
	SearchUnsure
	// SearchTrimmed means that one of the members behind those two flags has trimmed the ID or given it up, and has not just skipped it.
	// It is sent only on a link with link.TrimFlags.
	SearchTrimmed
)

// Search is all that its sender knows of the search for an ID. Its life is in tenths of a second, rounded down.
//
//	ID | stance*4 + claimed*2 + reply | flags[1] | life | if claimed: hops | count, contacts
type Search struct {
	ID wire.ID
	// Reply is true if it answers a Search. Any other is answered.
	Reply  bool
	Stance Stance
	Flags  SearchFlags
	// Life is how long the sender stays in the search. With none, the frame only asks or answers a neighbour.
	Life time.Duration
	// Claim is nil unless the sender knows of a holder.
	Claim *Claim
}

// Claim says that a member which is Hops links from the sender holds the ID.
type Claim struct {
	Hops int
	// Way holds the sender's next neighbour towards that member, and then the member if that is another.
	Way []link.Contact
}

const (
	// MaxSearchLife is the life with which a search begins.
	MaxSearchLife = time.Minute
	// MaxClaimHops is where a claim's hops stop counting.
	MaxClaimHops = 127

	lifeUnit = 100 * time.Millisecond
)

// Append appends the frame.
func (s Search) Append(b []byte) []byte {
	b = wire.AppendID(append(b, byte(KindSearch)), s.ID)
	b = append(b, byte(s.Stance)<<2|byte(bit(s.Claim != nil)<<1|bit(s.Reply)), byte(s.Flags))
	b = binary.AppendUvarint(b, uint64(s.Life/lifeUnit))
	if s.Claim == nil {
		return b
	}
	return link.AppendContacts(append(b, byte(s.Claim.Hops)), s.Claim.Way)
}

// ReadSearch reads the frame after its kind.
func ReadSearch(r *wire.Reader) Search {
	id, bits := r.ID(), r.Count(4*int(Stances)-1)
	s := Search{ID: id, Reply: bits&1 != 0, Stance: Stance(bits >> 2), Flags: SearchFlags(r.Byte())}
	s.Life = lifeUnit * time.Duration(r.Count(int(MaxSearchLife/lifeUnit)))
	if bits&2 != 0 {
		s.Claim = &Claim{Hops: r.Count(MaxClaimHops), Way: link.ReadContacts(r, 2)}
	}
	return s
}

// Disclaimer is a member's word that it goes on without an ID, and will not supply it.
//
//	ID | previewed*8 + gaveUp*4 + unsure*2 + trimmed
type Disclaimer struct {
	ID wire.ID
	// Trimmed is true if that is history which members have had. Otherwise the member has skipped it, or its app has given it up.
	Trimmed bool
	// Unsure is true if it goes by the height alone. The word then holds only for an ancestor of what the member has delivered.
	Unsure bool
	// GaveUp is true if it has searched for the ID in vain, and has not just skipped it. An earlier release never says so.
	GaveUp bool
	// Previewed is true if it has only seen the ID as the keepers' head. The word then holds only at a keeper that may have forgotten it since.
	Previewed bool
}

// AppendDisclaimers appends a count, and then each.
func AppendDisclaimers(b []byte, all []Disclaimer) []byte {
	b = binary.AppendUvarint(b, uint64(len(all)))
	for _, d := range all {
		b = append(wire.AppendID(b, d.ID), byte(bit(d.Previewed)<<3|bit(d.GaveUp)<<2|bit(d.Unsure)<<1|bit(d.Trimmed)))
	}
	return b
}

// ReadDisclaimers reads up to limit.
func ReadDisclaimers(r *wire.Reader, limit int) (all []Disclaimer) {
	for range r.Count(min(limit, r.Len()/wire.HashSize)) {
		id, bits := r.ID(), r.Byte()
		all = append(all, Disclaimer{ID: id, Trimmed: bits&1 != 0, Unsure: bits&2 != 0, GaveUp: bits&4 != 0, Previewed: bits&8 != 0})
	}
	return all
}

// KindOwed is the sized frame that holds an Owed. It is only news, so a member that skips it does no harm.
const KindOwed Kind = 164

// MaxOwed bounds an Owed, so that it fits a packet.
const MaxOwed = 32

// Owed lists, in ascending order, IDs that its sender misses and that some member has gone past.
type Owed []wire.ID

// Append appends the frame.
func (o Owed) Append(b []byte) []byte { return AppendSized(b, KindOwed, wire.AppendIDs(nil, o)) }

// ParseOwed returns nil for a bad body.
func ParseOwed(body []byte) Owed {
	r := wire.NewReader(body)
	if ids := r.IDs(nil, MaxOwed); r.Err() == nil {
		return ids
	}
	return nil
}
