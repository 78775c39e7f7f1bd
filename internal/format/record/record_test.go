package record_test

import (
	"bytes"
	"crypto/ed25519"
	"encoding/hex"
	"reflect"
	"strings"
	"testing"

	"kestrel.example/skein/internal/format/invite"
	"kestrel.example/skein/internal/format/record"
	"kestrel.example/skein/internal/format/wire"
)

var (
	channel        = wire.ChannelID{1}
	signer, member = ed25519.NewKeyFromSeed(make([]byte, 32)), ed25519.NewKeyFromSeed(bytes.Repeat([]byte{1}, 32))
)

func padded(first string, size int) string { return first + strings.Repeat("00", size-1) }

func TestEachKindHasItsBytesAndEveryByteIsSigned(t *testing.T) {
	under, subject, list := padded("aa", 20), wire.KeyOf(member).String(), "01"+padded("cc", 20)
	for want, d := range map[string]record.Draft{
		"01" + under + subject + "03" + list: {Kind: record.Grant, Role: record.Moderator, List: []record.ID{{0xcc}}},
		"02" + under + subject + "01":        {Kind: record.Invite, Role: record.Reader},
		"03" + under + subject:               {Kind: record.Join},
		"04" + under + subject + "00" + list: {Kind: record.Lower, List: []record.ID{{0xcc}}},
		"05" + under + list:                  {Kind: record.Redact, List: []record.ID{{0xcc}}},
		"06" + under + "070103613a31":        {Kind: record.Move, Edition: 7, Introducers: []string{"a:1"}},
	} {
		keys := []ed25519.PrivateKey{signer}
		if d.Under[0] = 0xaa; d.Kind <= record.Lower {
			d.Subject = wire.KeyOf(member)
		}
		if d.Kind == record.Join {
			keys = append(keys, member)
		}
		r := d.Sign(channel, keys...)
		good := func(channel wire.ChannelID, raw []byte) bool {
			parsed, err := record.Parse(channel, raw)
			return err == nil && parsed.Verify(wire.Direct{}, channel, wire.KeyOf(signer))
		}
		if got := hex.EncodeToString(r.Raw[:len(r.Raw)-len(keys)*ed25519.SignatureSize]); got != want {
			t.Errorf("got %s, want %s", got, want)
		}
		if parsed, _ := record.Parse(channel, r.Raw); !reflect.DeepEqual(parsed, r) || !good(channel, r.Raw) || good(wire.ChannelID{2}, r.Raw) {
			t.Errorf("kind %d does not come back, or is good in another channel", d.Kind)
		}
		for i := range r.Raw {
			changed := bytes.Clone(r.Raw)
			if changed[i] ^= 1; good(channel, changed) || good(channel, r.Raw[:i]) {
				t.Errorf("kind %d is good with byte %d changed or cut off", d.Kind, i)
			}
		}
	}
}

func TestAnInviteCannotNameAnotherOwnerOrKey(t *testing.T) {
	var real record.Ownership
	real.Found(signer, member)
	inv := invite.Invite{Secret: real.Secret(), Owned: &real}
	if parsed, err := invite.Parse("join us: " + inv.String()); err != nil || !reflect.DeepEqual(parsed, inv) {
		t.Fatalf("got %+v, %v", parsed, err)
	}
	usurped, rekeyed, bare := real, real, real
	usurped.Found(member, signer)
	rekeyed.Seed[0], bare.Grants = 9, nil
	for _, inv.Owned = range []*record.Ownership{&usurped, &rekeyed, &bare} {
		if _, err := invite.Parse(inv.String()); err == nil {
			t.Errorf("took %+v", inv.Owned)
		}
	}
}
