// Package invite turns what a newcomer needs to join a channel into text, and back.
//
// The text is "skein", a version digit, and these bytes in lower-case base32:
//
//	groups | secret[32] | length, name | count, addresses (introducers)
//	       | count, addresses (members) | ownership, in version 2 | count, texts (introducers by name)
//	       | count, { key[32], address } (keepers) | zeros | CRC-32C[4]
//
// Empty lists of names and keepers at the end are left out. groups is the whole length in units of 5 bytes, which the zeros
// round it up to. As the text states its own length, a parser finds its end without relying on what follows it.
package invite

import (
	"bytes"
	"crypto/rand"
	"encoding/base32"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"log/slog"
	"math"
	"net/netip"
	"regexp"
	"slices"
	"strings"
	"unicode/utf8"

	"kestrel.example/skein/internal/format/fleet"
	"kestrel.example/skein/internal/format/hosts"
	"kestrel.example/skein/internal/format/record"
	"kestrel.example/skein/internal/format/wire"
)

const (
	// MaxName is the longest name of a channel, in bytes: a title, not a description.
	MaxName = 100
	// MaxAddrs is the most introducers, and the most members, in an invite.
	MaxAddrs = hosts.MaxAddrs

	// Releases that know no owned channels say that their invites are from another version.
	stem, openVersion, ownedVersion = "skein", "1", "2"

	groupBytes = 5 // base32 writes 5 bytes as 8 characters
	groupChars = 8
)

// ErrInvalid is wrapped by every error of this package.
var ErrInvalid = hosts.ErrInvalid

var (
	errAbsent  = fmt.Errorf("%w: the text holds no invite; one starts with %q or %q", ErrInvalid, stem+openVersion, stem+ownedVersion)
	errVersion = fmt.Errorf("%w: it is from another version of Skein", ErrInvalid)
	errCut     = fmt.Errorf("%w: it is cut short; copy all of it", ErrInvalid)
	errDamaged = fmt.Errorf("%w: it is damaged or incomplete; copy it again", ErrInvalid)
	errSeveral = fmt.Errorf("%w: the text holds invites to several channels; give one", ErrInvalid)
	errDiffer  = fmt.Errorf("%w: the text holds several invites to the channel, and one may be revoked; give only the newest", ErrInvalid)

	encoding   = base32.NewEncoding("abcdefghijklmnopqrstuvwxyz234567").WithPadding(base32.NoPadding)
	castagnoli = crc32.MakeTable(crc32.Castagnoli)
	anyVersion = regexp.MustCompile(`(?i)skein[03-9][a-z2-7]{16}`)
)

// Invite is all that it takes to join a channel. Whoever has it is a member.
type Invite struct {
	Secret wire.Secret
	// Name is a label for people. It does not identify the channel.
	Name string
	// Introducers are public nodes that tell members of each other.
	Introducers []netip.AddrPort
	// IntroducerNames are further introducers, as "host:port" with a DNS name.
	IntroducerNames []string
	// Members are addresses at which members could be reached when the invite was made.
	Members []netip.AddrPort
	// Keepers were the channel's when the invite was made. A newcomer without UDP needs their keys to open their tunnels.
	// The text leaves them out if it has no room.
	Keepers []fleet.Keeper
	// Owned is nil unless the channel has an owner. Only a node that is in such a channel can do without it.
	Owned *record.Ownership
}

// New returns an invite to a new, sealed channel.
func New(name string, introducers ...netip.AddrPort) Invite {
	inv := Invite{Name: name, Introducers: introducers}
	rand.Read(inv.Secret[:])
	inv.Secret = inv.Secret.With(wire.Sealed)
	return inv
}

// Channel returns the ID of the channel that inv opens.
func (inv Invite) Channel() wire.ChannelID { return inv.Secret.Channel() }

// LogValue keeps the secret out of logs.
func (inv Invite) LogValue() slog.Value { return slog.StringValue(inv.Channel().String()) }

// Check reports why inv cannot be joined or written as text, if so.
func (inv Invite) Check() error {
	switch {
	case inv.Secret == wire.Secret{}:
		return fmt.Errorf("%w: it has no secret", ErrInvalid)
	case inv.Secret.Traits()&wire.Blind != 0:
		return fmt.Errorf("%w: its secret is a keeper's, which cannot read", ErrInvalid)
	case inv.Secret.Traits()&^(wire.Sealed|wire.Owned) != 0:
		return errVersion
	case slices.ContainsFunc(inv.Keepers, func(k fleet.Keeper) bool { return !hosts.Dialable(k.Addr) }):
		return errDamaged
	case len(inv.Name) > MaxName || !utf8.ValidString(inv.Name):
		return fmt.Errorf("%w: a channel's name is at most %d bytes of UTF-8", ErrInvalid, MaxName)
	}
	if err := hosts.Check(inv.Introducers, inv.IntroducerNames, inv.Members); err != nil || inv.Owned == nil {
		return err
	}
	if len(inv.String()) > len(stem+ownedVersion)+math.MaxUint8*groupChars {
		return fmt.Errorf("%w: its grants and its introducers' names are too long together", ErrInvalid)
	}
	if !inv.Owned.Opens(inv.Secret) {
		return fmt.Errorf("%w: its signatures do not lead to the channel's owner", ErrInvalid)
	}
	return nil
}

// String returns the text of an invite that passes Check.
func (inv Invite) String() string {
	b := append([]byte{0}, inv.Secret[:]...)
	b = append(append(b, byte(len(inv.Name))), inv.Name...)
	for _, addrs := range [][]netip.AddrPort{inv.Introducers, inv.Members} {
		b = append(b, byte(len(addrs)))
		for _, addr := range addrs {
			b = wire.AppendAddr(b, addr)
		}
	}
	version := openVersion
	if inv.Owned != nil {
		b, version = inv.Owned.Append(b), ownedVersion
	}
	if len(inv.IntroducerNames)+len(inv.Keepers) > 0 {
		b = hosts.AppendTexts(b, inv.IntroducerNames)
	}
	if len(inv.Keepers) > 0 {
		b = append(b, byte(len(inv.Keepers)))
		for _, k := range inv.Keepers {
			b = wire.AppendAddr(append(b, k.Key[:]...), k.Addr)
		}
		if len(b)+crc32.Size > math.MaxUint8*groupBytes {
			inv.Keepers = nil
			return inv.String()
		}
	}
	for (len(b)+crc32.Size)%groupBytes != 0 {
		b = append(b, 0)
	}
	b[0] = byte((len(b) + crc32.Size) / groupBytes)
	return stem + version + encoding.EncodeToString(binary.BigEndian.AppendUint32(b, checksum(b)))
}

// checksum is inverted if the secret has traits, so that a release which knows of none refuses the invite. It would
// file messages under another channel's ID, which no later version could open.
func checksum(body []byte) uint32 {
	var secret wire.Secret
	copy(secret[:], body[1:])
	sum := crc32.Checksum(body, castagnoli)
	if secret.Traits() != 0 {
		return ^sum
	}
	return sum
}

// Parse finds the invite in text. It ignores case, the words around the invite, and all that mail and
// chat programs put inside one: spaces, line breaks, hyphens and quotation marks.
func Parse(text string) (Invite, error) {
	var found Invite
	failure := errAbsent
	if anyVersion.MatchString(text) {
		failure = errVersion
	}
	for rest := lettersAndDigits(text); ; {
		var more bool
		if _, rest, more = strings.Cut(rest, stem); !more {
			break
		}
		owned := strings.HasPrefix(rest, ownedVersion)
		if !owned && !strings.HasPrefix(rest, openVersion) {
			continue
		}
		inv, err := decode(rest[len(openVersion):], owned)
		switch {
		case err != nil:
			failure = err
		case found.Secret != wire.Secret{} && found.Secret != inv.Secret:
			return Invite{}, errSeveral
		case found.Owned != nil && inv.Owned != nil && found.Owned.Seed != inv.Owned.Seed:
			return Invite{}, errDiffer
		case found.Owned != nil && inv.Owned == nil: // that one admits nobody
		default:
			found = inv
		}
	}
	if found.Secret == (wire.Secret{}) {
		return Invite{}, failure
	}
	if startsOther(text, found.Secret) {
		return Invite{}, errSeveral
	}
	return found, nil
}

// unbrokenStart matches more of an invite than words could make by chance.
var unbrokenStart = regexp.MustCompile(stem + "(?:" + openVersion + "|" + ownedVersion + ")([a-z0-9]{16})")

// startsOther reports whether text has the start of an invite with another secret, which may be cut short or damaged.
func startsOther(text string, secret wire.Secret) bool {
	for _, match := range unbrokenStart.FindAllStringSubmatch(strings.ToLower(text), -1) {
		if start, err := encoding.DecodeString(match[1]); err == nil && !bytes.HasPrefix(secret[:], start[1:]) {
			return true
		}
	}
	return false
}

func lettersAndDigits(text string) string {
	return strings.Map(func(r rune) rune {
		if 'a' <= r && r <= 'z' || '0' <= r && r <= '9' {
			return r
		}
		return -1
	}, strings.ToLower(text))
}

// decode reads the invite at the start of text, which follows its version.
func decode(text string, owned bool) (Invite, error) {
	if len(text) < groupChars {
		return Invite{}, errCut
	}
	head, err := encoding.DecodeString(text[:groupChars])
	if err != nil || head[0] == 0 {
		return Invite{}, errDamaged
	}
	length := int(head[0]) * groupChars
	if len(text) < length {
		return Invite{}, errCut
	}
	b, err := encoding.DecodeString(text[:length])
	if err != nil {
		return Invite{}, errDamaged
	}
	body, sum := b[:len(b)-crc32.Size], b[len(b)-crc32.Size:]
	if checksum(body) != binary.BigEndian.Uint32(sum) {
		return Invite{}, errDamaged
	}

	var inv Invite
	r := wire.NewReader(body[1:])
	r.Fill(inv.Secret[:])
	inv.Name = string(r.Bytes(int(r.Byte())))
	for _, addrs := range []*[]netip.AddrPort{&inv.Introducers, &inv.Members} {
		for range r.Count(MaxAddrs) {
			*addrs = append(*addrs, r.Addr())
		}
	}
	if owned {
		inv.Owned = record.ReadOwnership(&r)
	}
	if r.Len() > 0 {
		inv.IntroducerNames = hosts.ReadTexts(&r)
	}
	if r.Len() > 0 {
		for range r.Count(fleet.Seats) {
			var key wire.Key
			r.Fill(key[:])
			inv.Keepers = append(inv.Keepers, fleet.Keeper{Key: key, Addr: r.Addr()})
		}
	}
	if r.Err() != nil || len(bytes.TrimLeft(r.Bytes(r.Len()), "\x00")) > 0 {
		return Invite{}, errDamaged
	}
	return inv, inv.Check()
}
