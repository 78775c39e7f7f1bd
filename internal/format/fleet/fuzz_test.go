package fleet

import (
	"net/netip"
	"reflect"
	"slices"
	"strings"
	"testing"

	"kestrel.example/skein/internal/format/wire"
)

// The fuzzer cannot guess a signature, so each input is signed for it.
func FuzzSignedListsAndTokens(f *testing.F) {
	f.Add(unsigned(found(f, 4).Raw))
	f.Fuzz(func(t *testing.T, body []byte) {
		_, _ = Token(sign(operator, tokenPurpose, slices.Clone(body))).Open(wire.KeyOf(operator))
		l, err := ParseList(sign(operator, listPurpose, slices.Clone(body)))
		if err != nil {
			return
		}
		again := *l
		if err := again.Sign(operator); err != nil {
			t.Fatal(err)
		}
		if p, err := ParsePass(Pass{List: &again}.String()); err != nil || !reflect.DeepEqual(p.List, &again) {
			t.Fatalf("a list does not survive its pass: %v", err)
		}
	})
}

func FuzzPassesTicketsAndInquiries(f *testing.F) {
	f.Add([]byte(Pass{List: found(f, 3)}.String()))
	f.Add(Ticket{Token: Token{1}, Introducers: []string{"a.example:7000"}, Later: []byte{9}}.Append(nil))
	f.Fuzz(func(t *testing.T, raw []byte) {
		if _, ok := OpenInquiry(wire.Key{}, raw); ok {
			t.Fatal("a guess passes for an inquiry")
		}
		if p, err := ParsePass(string(raw)); err == nil && p.List.Fleet != wire.KeyOf(operator) {
			t.Fatal("a guess passes for another fleet's pass")
		}
		if ticket, err := ParseTicket(raw); err == nil {
			if again, err := ParseTicket(ticket.Append(nil)); err != nil || !reflect.DeepEqual(again, ticket) {
				t.Fatalf("%v is passed on as %v, %v", ticket, again, err)
			}
		}
	})
}

func TestAListThatNobodyWouldParseIsNotSigned(t *testing.T) {
	l := found(t, MaxKeepers).Next()
	l.Number, l.Policy = 1<<63, Policy{1 << 60, 1 << 60, 1 << 60, slices.Repeat([]string{strings.Repeat("a", 32)}, MaxRevoked)}
	for i := range l.Keepers {
		l.Keepers[i].Addr, l.Shards[i/Seats][i%Seats].Since = netip.AddrPortFrom(netip.IPv6Loopback(), uint16(1+i)), l.Number
	}
	if l.Sign(operator) == nil {
		if _, err := ParseList(l.Raw); err != nil {
			t.Fatalf("a list of %d bytes is signed, and then: %v", len(l.Raw), err)
		}
	}
}
