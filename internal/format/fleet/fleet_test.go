package fleet

import (
	"bytes"
	"crypto/ed25519"
	"errors"
	"net/netip"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"pgregory.net/rapid"

	"kestrel.example/skein/internal/format/wire"
)

var operator, stranger = ed25519.NewKeyFromSeed(make([]byte, 32)), ed25519.NewKeyFromSeed(bytes.Repeat([]byte{1}, 32))

func keeper(i int) Keeper {
	return Keeper{wire.Key{byte(i), 1}, netip.AddrPortFrom(netip.IPv6Loopback(), uint16(1000+i))}
}

func found(t rapid.TB, size int) *List {
	var keepers []Keeper
	for i := range size {
		keepers = append(keepers, keeper(i))
	}
	l := Found(keepers)
	if err := l.Sign(operator); err != nil {
		t.Fatal(err)
	}
	return l
}

func TestPassSurvivesItsTextAndNoChangeOfIt(t *testing.T) {
	admission := Admission{Account: "app", Expires: time.Unix(2e9, 0), Channels: 7, Bytes: 1 << 40}
	token, _ := admission.Sign(operator)
	pass := Pass{found(t, 4), token}
	text := pass.String()
	if got, err := ParsePass(" " + text[:50] + "\n" + text[50:]); err != nil || !reflect.DeepEqual(got, pass) {
		t.Fatalf("got %v, %v", got, err)
	}
	if got, err := token.Open(pass.List.Fleet); err != nil || got != admission {
		t.Fatalf("got %v, %v", got, err)
	}
	for i := range len(text) - 1 {
		changed := []byte(text)
		changed[i] ^= 1
		for _, bad := range []string{text[:i], string(changed)} {
			if _, err := ParsePass(bad); !errors.Is(err, ErrInvalid) {
				t.Fatalf("changed at %d: %v", i, err)
			}
		}
	}
	pass.Token, _ = admission.Sign(stranger)
	if _, err := ParsePass(pass.String()); !errors.Is(err, BadToken) {
		t.Fatalf("another fleet's token: %v", err)
	}
}

func TestLargestListFits(t *testing.T) {
	l := found(t, MaxKeepers).Next()
	l.Policy = Policy{1 << 60, 1 << 60, 1 << 60, slices.Repeat([]string{strings.Repeat("a", 32)}, MaxRevoked)}
	if l.Sign(stranger) == nil {
		t.Error("a stranger has signed the next list")
	}
	if err := l.Sign(operator); err != nil {
		t.Fatal(err)
	}
	if got, err := ParseList(l.Raw); err != nil || !reflect.DeepEqual(got, l) {
		t.Fatal(err)
	}
}

func TestTicketFitsAPacketAndKeepsLaterFields(t *testing.T) {
	long := slices.Repeat([]string{strings.Repeat("a", 95) + ":7000"}, 8)
	ticket := Ticket{Secret: wire.Secret{1}, Token: make(Token, MaxToken), Spare: Token{}, Introducers: long, Later: []byte{9, 9}}
	got, err := ParseTicket(ticket.Append(nil))
	if ticket.Introducers = long[:6]; err != nil || !reflect.DeepEqual(got, ticket) {
		t.Fatalf("got %v, %v", got, err)
	}
}

func TestFirstListHasDisjointTriples(t *testing.T) {
	l := found(t, 12)
	for shard, seats := range l.Shards {
		if triple := seats[0].Keeper / 3; seats[1].Keeper/3 != triple || seats[2].Keeper/3 != triple {
			t.Errorf("shard %d has %v", shard, seats)
		}
	}
	if load := l.Load(); slices.Min(load) != slices.Max(load) {
		t.Errorf("load %v", load)
	}
}

func TestAChangeMovesOneSeatOfAShard(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		l := found(t, rapid.IntRange(3, 14).Draw(t, "size"))
		for fresh := 20; fresh < 30; fresh++ {
			next, victim := l.Next(), rapid.SampledFrom(l.Keepers).Draw(t, "victim").Key
			var err error
			switch rapid.IntRange(0, 2).Draw(t, "change") {
			case 0:
				next.Add(keeper(fresh))
				if load := next.Load(); load[len(load)-1] < MaxKeepers/len(load)-1 {
					t.Fatalf("load %v", load)
				}
			case 1:
				err = next.Replace(victim, keeper(fresh))
			case 2:
				if next.Remove(victim) == nil {
					t.Fatal("removed with its seats")
				}
				if err = errors.Join(next.Drain(victim), next.Remove(victim)); len(l.Keepers) == Seats && err != nil {
					continue
				}
			}
			if err = errors.Join(err, next.Sign(operator)); err != nil {
				t.Fatal(err)
			}
			for shard, seats := range next.Shards {
				moved := 0
				for i, seat := range seats {
					isNew := next.Keepers[seat.Keeper] != l.Keepers[l.Shards[shard][i].Keeper]
					if isNew {
						moved++
					}
					if isNew != (seat.Since == next.Number) || moved > 1 {
						t.Fatalf("shard %d: %v became %v", shard, l.Shards[shard], seats)
					}
				}
			}
			l = next
		}
	})
}

func TestKeepersOfOneServerShareNoShard(t *testing.T) {
	on := func(server, port byte) Keeper {
		return Keeper{wire.Key{server, port}, netip.AddrPortFrom(netip.AddrFrom4([4]byte{192, 0, 2, server}), uint16(port))}
	}
	l := Found([]Keeper{on(1, 1), on(2, 1), on(3, 1)})
	for i := range byte(9) {
		l.Add(on(1+i%3, 2+i/3))
	}
	if err := l.Drain(on(1, 1).Key); err != nil || l.Huddled() > 0 || slices.Max(l.Load()) > Shards/3 {
		t.Errorf("%d shards are huddled, with the loads %v: %v", l.Huddled(), l.Load(), err)
	}
	if huddled := Found([]Keeper{on(1, 1), on(2, 1), on(2, 2)}).Huddled(); huddled != Shards {
		t.Errorf("on two servers, %d shards are huddled", huddled)
	}
}
