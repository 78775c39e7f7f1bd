package replica

import (
	"encoding/binary"
	"fmt"
	"maps"
	"slices"

	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/net/session"
)

// A keeper may have more accounts than fit in an answer, so the operator reads them in pages, in the order of their names.
//
//	request: kind | the most bytes of accounts | the name after which they begin

// mostAccountBytes leaves room for the rest of a status. A request that ends after its kind gets that many.
const mostAccountBytes = session.MaxMessage - 64<<10

// AccountsRequest is a [StatusRequest] that also asks for about so many bytes of the accounts after a name.
func AccountsRequest(bytes uint64, after string) []byte {
	return append(binary.AppendUvarint([]byte{kindStatus}, bytes), after...)
}

// cutAccounts leaves only the page that the rest of a request asks for.
func (u *Usage) cutAccounts(request []byte) {
	room, after := mostAccountBytes, ""
	if r := wire.NewReader(request); r.Len() > 0 {
		room, after = int(min(r.Uvarint(), mostAccountBytes)), string(r.Bytes(r.Len()))
	}
	all := u.Accounts
	if u.Accounts, u.MoreAccounts = map[string]Account{}, len(all) > 0; room == 0 {
		return
	}
	for _, name := range slices.Sorted(maps.Keys(all)) {
		if name <= after {
			continue
		}
		if room <= 0 {
			return
		}
		u.Accounts[name] = all[name]
		room -= len(fmt.Sprintf(`%q:{"channels":%d,"bytes":%d},`, name, all[name].Channels, all[name].Bytes))
	}
	u.MoreAccounts = false
}
