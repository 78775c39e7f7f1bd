// Package record defines the signed records that govern an owned channel.
//
//	kind[1] | under[20] | subject[32], in kinds 1-4 | role[1], in 1, 2 and 4 | count, IDs[20 each], in 1, 4 and 5
//	        | edition, count, introducers, in 6 | signature[64] | the subject's signature[64], in 3
//
// The signed sum is the SHA-256 of "skein/5 record ", the channel's ID and the bytes before the signatures. Its first 20
// bytes are the record's ID.
package record

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"kestrel.example/skein/internal/format/hosts"
	"kestrel.example/skein/internal/format/wire"
)

const (
	// MaxList is the most IDs in a record's list.
	MaxList = 50_000
	// MaxSize is the largest record, in bytes.
	MaxSize = MaxList*wire.HashSize + 256
)

// ID is a record's hash. A list holds posts in the same form.
type ID [wire.HashSize]byte

// Compare orders IDs by their bytes.
func (id ID) Compare(other ID) int { return bytes.Compare(id[:], other[:]) }

// Ref returns the name by which a message refers to the grant id.
func (id ID) Ref() wire.GrantRef { return wire.GrantRef(id[:]) }

// Role is a rank. Each may do all that the lower ones may.
type Role uint8

// The roles. Only the owner's key has the last.
const (
	None Role = iota
	Reader
	Writer
	Moderator
	Owner
)

// Kind is the first byte of a record.
type Kind byte

const (
	// Grant gives Subject a Role, in spite of the Lowers in List.
	Grant Kind = iota + 1
	// Invite lets the key Subject admit members with a Role.
	Invite
	// Join admits Subject by an invite. Both keys sign it.
	Join
	// Lower caps Subject at Role, except for the posts and records in List.
	Lower
	// Redact erases the posts in List.
	Redact
	// Move sets the channel's Introducers. The greatest Edition counts.
	Move
)

// Draft is a record that has yet to be signed.
type Draft struct {
	Kind Kind
	// Under is the Grant or the Invite whose subject signs, or zero for the owner.
	Under   ID
	Subject wire.Key
	Role    Role
	List    []ID

	Edition     uint64
	Introducers []string
}

// Record is a parsed record, whose List ascends. It is immutable.
type Record struct {
	Draft
	ID  ID
	Raw []byte
}

// Sign returns the record. A Join takes the invite's key and then the member's. The caller keeps within the limits.
func (d Draft) Sign(channel wire.ChannelID, keys ...ed25519.PrivateKey) *Record {
	d.List = slices.Compact(slices.SortedFunc(slices.Values(d.List), ID.Compare))
	raw := append([]byte{byte(d.Kind)}, d.Under[:]...)
	if d.Kind <= Lower {
		raw = append(raw, d.Subject[:]...)
	}
	if d.Kind.hasRole() {
		raw = append(raw, byte(d.Role))
	}
	if d.Kind.hasList() {
		raw = AppendIDs(raw, d.List)
	}
	if d.Kind == Move {
		raw = hosts.AppendTexts(binary.AppendUvarint(raw, d.Edition), d.Introducers)
	}
	sum := sumOf(channel, raw)
	for _, key := range keys {
		signature := wire.Sign(key, sum[:])
		raw = append(raw, signature[:]...)
	}
	return &Record{d, ID(sum[:]), raw}
}

func (k Kind) hasRole() bool { return k == Grant || k == Invite || k == Lower }

func (k Kind) hasList() bool { return k == Grant || k == Lower || k == Redact }

func (k Kind) signatureBytes() int {
	if k == Join {
		return 2 * ed25519.SignatureSize
	}
	return ed25519.SignatureSize
}

func sumOf(channel wire.ChannelID, unsigned []byte) [sha256.Size]byte {
	return sha256.Sum256(slices.Concat([]byte("skein/5 record "), channel[:], unsigned))
}

// Parse decodes a record, which keeps raw. It checks no signature.
func Parse(channel wire.ChannelID, raw []byte) (*Record, error) {
	r := wire.NewReader(raw)
	d := Draft{Kind: Kind(r.Byte())}
	if r.Fill(d.Under[:]); d.Kind <= Lower {
		r.Fill(d.Subject[:])
	}
	if d.Kind.hasRole() {
		d.Role = Role(r.Count(int(Moderator)))
	}
	if d.Kind.hasList() {
		d.List = ReadIDs(&r, MaxList)
	}
	if d.Kind == Move {
		d.Edition, d.Introducers = r.Uvarint(), hosts.ReadTexts(&r)
	}
	if r.Err() != nil || d.Kind < Grant || d.Kind > Move || r.Len() != d.Kind.signatureBytes() || !slices.IsSortedFunc(d.List, ID.Compare) {
		return nil, wire.ErrMalformed
	}
	sum := sumOf(channel, raw[:len(raw)-r.Len()])
	return &Record{d, ID(sum[:]), raw}, nil
}

// JoinSignatures are those of a Join's invite and of its member.
type JoinSignatures [2 * ed25519.SignatureSize]byte

// JoinSignatures returns those of r, which must be a Join.
func (r *Record) JoinSignatures() JoinSignatures {
	return JoinSignatures(r.Raw[len(r.Raw)-len(JoinSignatures{}):])
}

// JoinOf puts a Join together again from its parts.
func JoinOf(id, under ID, subject wire.Key, signatures *JoinSignatures) *Record {
	return &Record{Draft{Kind: Join, Under: under, Subject: subject}, id, slices.Concat([]byte{byte(Join)}, under[:], subject[:], signatures[:])}
}

// IDsOf returns the ID of each record.
func IDsOf(records []*Record) []ID {
	ids := make([]ID, len(records))
	for i, r := range records {
		ids[i] = r.ID
	}
	return ids
}

// Verify reports whether signer has signed r, and for a Join its subject too.
func (r *Record) Verify(codec wire.Codec, channel wire.ChannelID, signer wire.Key) bool {
	unsigned := len(r.Raw) - r.Kind.signatureBytes()
	sum, signatures := sumOf(channel, r.Raw[:unsigned]), r.Raw[unsigned:]
	return codec.VerifySignature(signer, sum[:], wire.Signature(signatures)) &&
		(r.Kind != Join || codec.VerifySignature(r.Subject, sum[:], wire.Signature(signatures[ed25519.SignatureSize:])))
}

// Lists reports whether id is in r's List.
func (r *Record) Lists(id ID) bool {
	_, found := slices.BinarySearchFunc(r.List, id, ID.Compare)
	return found
}

// Tier groups records by who signs them. A record rests only on those of earlier tiers.
type Tier uint8

// The tiers, and their count.
const (
	OfOwner Tier = iota
	OfModerators
	OfJoins
	Tiers
)

// Tier returns d's tier.
func (d *Draft) Tier() Tier {
	switch {
	case d.Kind == Join:
		return OfJoins
	case d.Under == ID{}:
		return OfOwner
	}
	return OfModerators
}

// AppendIDs appends a count, then each ID.
func AppendIDs(b []byte, ids []ID) []byte {
	b = binary.AppendUvarint(b, uint64(len(ids)))
	for _, id := range ids {
		b = append(b, id[:]...)
	}
	return b
}

// ReadIDs reads what AppendIDs wrote, which must be at most limit.
func ReadIDs(r *wire.Reader, limit int) (ids []ID) {
	for range r.Count(min(limit, r.Len()/len(ID{}))) {
		ids = append(ids, ID{})
		r.Fill(ids[len(ids)-1][:])
	}
	return ids
}
