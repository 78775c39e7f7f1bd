// Package operator talks to a fleet's keepers with the fleet's key: it asks how they are, and changes their list safely.
package operator

import (
	"bytes"
	"cmp"
	"context"
	"crypto/ed25519"
	"encoding/json"
	"net/netip"
	"time"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/format/fleet"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/net/dialin"
	"kestrel.example/skein/internal/net/session"
	"kestrel.example/skein/internal/proto/feed/rpc"
	"kestrel.example/skein/internal/proto/keeper/replica"
)

// patience is how long a keeper has to answer.
const patience = 2 * time.Second

// Report is one keeper's answer.
type Report struct {
	Key  string         `json:"key"`
	Addr netip.AddrPort `json:"addr"`
	// Status is nil if it gave none.
	Status *replica.Status `json:"status"`
	// List is the one that it goes by. It is set whenever Status is.
	List *fleet.List `json:"-"`
}

// Ask sends keepers one of package replica's requests, and returns a report for each, in order.
func Ask(ctx context.Context, operator ed25519.PrivateKey, keepers []fleet.Keeper, request []byte) ([]Report, error) {
	client, err := dialin.Open(operator)
	if err != nil {
		return nil, err
	}
	defer client.Close()
	reports, waiting := make([]Report, len(keepers)), 2*len(keepers)
	for i, k := range keepers {
		reports[i] = Report{Key: k.Key.String(), Addr: k.Addr}
		client.Call(client.Now(), &session.Call{To: session.Server(k), Request: request, Done: func(_ mono.Time, answer []byte) {
			if waiting--; json.Unmarshal(answer, &reports[i].Status) != nil { // it is another fleet's
				reports[i].Status = nil
			}
		}})
		rpc.FetchList(client.Now(), client, k, func(_ mono.Time, list *fleet.List) { waiting, reports[i].List = waiting-1, list })
	}
	patient, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	_ = client.Await(patient, func() bool { return waiting == 0 }) // the reports show who was silent
	for i, r := range reports {
		if r.Status == nil || r.List == nil || r.List.Fleet != wire.KeyOf(operator) {
			reports[i].Status, reports[i].List = nil, nil
		}
	}
	return reports, ctx.Err()
}

// AskAll is Ask for the keepers of the list that is in force, which it also returns. The operator's own may be older.
func AskAll(ctx context.Context, operator ed25519.PrivateKey, own *fleet.List, request []byte) (*fleet.List, []Report, error) {
	reports, err := Ask(ctx, operator, own.Keepers, request)
	list := InForce(own, reports)
	if err == nil && list != own {
		reports, err = Ask(ctx, operator, list.Keepers, request)
	}
	return list, reports, err
}

func (r Report) answered() bool { return r.Status != nil }

func (r Report) broken() bool { return r.answered() && r.Status.Broken > 0 }

// has reports whether the keeper goes by that very list. An old copy of the fleet's folder can sign another of its number.
func (r Report) has(list *fleet.List) bool {
	return r.answered() && r.Status.List == list.Number && bytes.Equal(r.List.Raw, list.Raw)
}

// InForce returns the latest of own and the keepers' lists. Of two with one number, it is that of more keepers.
func InForce(own *fleet.List, reports []Report) *fleet.List {
	holders := func(list *fleet.List) (count int) {
		for _, r := range reports {
			if r.has(list) {
				count++
			}
		}
		return count
	}
	for _, r := range reports {
		if r.answered() && cmp.Or(cmp.Compare(r.List.Number, own.Number), holders(r.List)-holders(own)) > 0 {
			own = r.List
		}
	}
	return own
}
