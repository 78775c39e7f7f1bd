// Package operator talks to a fleet's keepers with the fleet's key: it asks how they are, and changes their list safely.
package operator

import (
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"encoding/json"
	"net"
	"net/netip"
	"time"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/format/fleet"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/net/link"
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
	conn, err := net.ListenUDP("udp", nil)
	if err != nil {
		return nil, err
	}
	defer conn.Close()
	endpoint := session.New(session.Config{Key: operator, Suite: link.Secure{}, Entropy: rand.Reader, Send: func(to netip.AddrPort, packet []byte) {
		_, _ = conn.WriteToUDPAddrPort(packet, to) // the keeper then gives no answer
	}})
	start, reports, waiting := time.Now(), make([]Report, len(keepers)), len(keepers)
	now := func() mono.Time { return mono.Time(time.Since(start)) }
	for i, k := range keepers {
		reports[i] = Report{Key: k.Key.String(), Addr: k.Addr}
		endpoint.Call(now(), &session.Call{To: session.Server(k), Request: request, Done: func(_ mono.Time, answer []byte) {
			if waiting--; json.Unmarshal(answer, &reports[i].Status) != nil { // it is another fleet's
				reports[i].Status = nil
			}
		}})
	}
	for buffer := make([]byte, 1<<16); waiting > 0 && time.Since(start) < patience && ctx.Err() == nil; {
		endpoint.Flush(now())
		if err := conn.SetReadDeadline(start.Add(min(endpoint.Deadline().Sub(0), patience))); err != nil {
			return nil, err
		}
		if size, from, err := conn.ReadFromUDPAddrPort(buffer); err == nil && session.Owns(buffer[:size]) {
			endpoint.Receive(now(), wire.Unmap(from), buffer[:size])
		}
	}
	endpoint.HangUp(now())
	return reports, ctx.Err()
}
