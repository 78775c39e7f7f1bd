// Package operator talks to a fleet's keepers with the fleet's key: it asks how they are, and changes their list safely.
package operator

import (
	"context"
	"crypto/ed25519"
	"encoding/json"
	"net/netip"
	"time"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/format/fleet"
	"kestrel.example/skein/internal/net/dialin"
	"kestrel.example/skein/internal/net/session"
	"kestrel.example/skein/internal/proto/seat"
)

// patience is how long a keeper has to answer.
const patience = 2 * time.Second

// Report is one keeper's answer.
type Report struct {
	Key  string         `json:"key"`
	Addr netip.AddrPort `json:"addr"`
	// Status is nil if it gave none.
	Status *seat.Status `json:"status"`
}

// Ask sends keepers one of package seat's requests, and returns a report for each, in order.
func Ask(ctx context.Context, operator ed25519.PrivateKey, keepers []fleet.Keeper, request []byte) ([]Report, error) {
	client, err := dialin.Open(operator)
	if err != nil {
		return nil, err
	}
	defer client.Close()
	reports, waiting := make([]Report, len(keepers)), len(keepers)
	for i, k := range keepers {
		reports[i] = Report{Key: k.Key.String(), Addr: k.Addr}
		client.Call(client.Now(), &session.Call{To: session.Server(k), Request: request, Done: func(_ mono.Time, answer []byte) {
			if waiting--; json.Unmarshal(answer, &reports[i].Status) != nil { // it is another fleet's
				reports[i].Status = nil
			}
		}})
	}
	patient, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	_ = client.Await(patient, func() bool { return waiting == 0 }) // the reports show who was silent
	return reports, ctx.Err()
}
