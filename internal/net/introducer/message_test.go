package introducer

import (
	"reflect"
	"testing"

	"kestrel.example/skein/internal/net/link"
)

func survivesTail[T any](t *testing.T, want T, packet []byte, parse func([]byte) (T, error)) {
	t.Helper()
	if got, err := parse(append(packet, 0x80, 2, 1, 2)); err != nil || !reflect.DeepEqual(got, want) {
		t.Errorf("got %+v, %v; want %+v", got, err, want)
	}
}

func TestWhatALaterVersionAppendsIsIgnored(t *testing.T) {
	register, withdraw := Register{Member: 2, Nonce: 3, Instance: 4}, Withdraw{Member: 2, Nonce: 3}
	contacts := []link.Contact{{ID: 6, Addr: addrOf(6)}}
	roster := Answer{Kind: link.KindRoster, Nonce: 3, Seen: addrOf(1), Rank: 5, Seniors: contacts, Others: contacts}
	survivesTail(t, register, register.Append(nil), parseRegister)
	survivesTail(t, withdraw, withdraw.Append(nil), parseWithdraw)
	survivesTail(t, 3, appendWithdrawHead(nil, 3), ParseDeleted)
	survivesTail(t, roster, roster.Append(nil), ParseAnswer)
}
