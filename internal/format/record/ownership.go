package record

import (
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"kestrel.example/skein/internal/format/wire"
)

// Ownership is what an invite to an owned channel adds. It is immutable, and stored as JSON too.
//
//	owner[32] | salt[24] | count, records with their lengths | seed[32]
type Ownership struct {
	Owner wire.Key `json:"owner"`
	// Salt and Owner give the channel's secret, so no invite to this channel can name another owner.
	Salt [24]byte `json:"salt"`
	// Grants holds the records that lead from the owner to the invite, whose key has that Seed.
	Grants [][]byte               `json:"grants,omitempty"`
	Seed   [ed25519.SeedSize]byte `json:"seed"`
}

// maxGrants is a moderator's grant and an invite.
const maxGrants = 2

// Secret returns that of the channel.
func (o *Ownership) Secret() wire.Secret {
	return wire.Secret(sha256.Sum256(slices.Concat([]byte("skein/5 owned "), o.Owner[:], o.Salt[:]))).With(wire.Sealed | wire.Owned)
}

// Found completes an ownership that has a random Salt and Seed. The creator is a moderator, and the invite makes writers.
func (o *Ownership) Found(owner, creator ed25519.PrivateKey) {
	o.Owner = wire.KeyOf(owner)
	channel := o.Secret().Channel()
	grant := Draft{Kind: Grant, Subject: wire.KeyOf(creator), Role: Moderator}.Sign(channel, owner)
	invite := Draft{Kind: Invite, Under: grant.ID, Subject: o.Key(), Role: Writer}.Sign(channel, creator)
	o.Grants = [][]byte{grant.Raw, invite.Raw}
}

// Key returns the invite's public key.
func (o *Ownership) Key() wire.Key { return wire.KeyOf(ed25519.NewKeyFromSeed(o.Seed[:])) }

// Records returns those of Grants that parse.
func (o *Ownership) Records(channel wire.ChannelID) (records []*Record) {
	for _, raw := range o.Grants {
		if r, err := Parse(channel, raw); err == nil {
			records = append(records, r)
		}
	}
	return records
}

// Join returns the record by which a member uses the invite, which must have Records.
func (o *Ownership) Join(channel wire.ChannelID, member ed25519.PrivateKey) *Record {
	records := o.Records(channel)
	join := Draft{Kind: Join, Under: records[len(records)-1].ID, Subject: wire.KeyOf(member)}
	return join.Sign(channel, ed25519.NewKeyFromSeed(o.Seed[:]), member)
}

// Opens reports whether o is of the channel with that secret, and its signatures lead from the owner to the invite.
func (o *Ownership) Opens(secret wire.Secret) bool {
	channel, signer, under, kind := secret.Channel(), o.Owner, ID{}, Grant
	records := o.Records(channel)
	good := o.Secret() == secret && len(records) == len(o.Grants)
	for _, r := range records {
		good = good && r.Under == under && r.Verify(wire.Direct{}, channel, signer)
		signer, under, kind = r.Subject, r.ID, r.Kind
	}
	return good && kind == Invite && signer == o.Key()
}

// Append appends the part of an invite.
func (o *Ownership) Append(b []byte) []byte {
	b = append(append(append(b, o.Owner[:]...), o.Salt[:]...), byte(len(o.Grants)))
	for _, raw := range o.Grants {
		b = append(binary.AppendUvarint(b, uint64(len(raw))), raw...)
	}
	return append(b, o.Seed[:]...)
}

// ReadOwnership reads what Append wrote.
func ReadOwnership(r *wire.Reader) *Ownership {
	o := new(Ownership)
	r.Fill(o.Owner[:])
	r.Fill(o.Salt[:])
	for range r.Count(maxGrants) {
		o.Grants = append(o.Grants, r.Sized())
	}
	r.Fill(o.Seed[:])
	return o
}
