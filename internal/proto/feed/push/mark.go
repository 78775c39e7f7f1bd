package push

import (
	"encoding/base64"
	"encoding/binary"
	"strings"

	"kestrel.example/skein/internal/format/fleet"
)

// Mark says which of a key's devices a subscription is from. The zero Mark is that of the first release with keepers, in which
// a key had one subscription.
//
// It travels where keepers of that release store and copy it unread: as the endpoint's fragment, which no gateway is sent,
// or in an end's secret.
//
//	unit[4] | successor[4] | muted[1]
type Mark struct {
	Unit fleet.Unit
	// Successor, unless 0, is the sum of an endpoint that this device has subscribed with no mark. That subscription ends.
	Successor fleet.EndpointSum
	// Muted is true while the channel is paused.
	Muted bool
}

const (
	markPrefix = "#skein"
	// A mark has markBytes, and adds markText to an endpoint.
	markBytes, markText = 9, len(markPrefix) + 12
)

// On returns a target with the mark.
func (m Mark) On(t Target) Target {
	if m.Unit == 0 {
		return t
	}
	raw := append(binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(nil, uint32(m.Unit)), uint32(m.Successor)), 0)
	if m.Muted {
		raw[markBytes-1] = 1
	}
	if t.Endpoint == "" {
		return Target{Auth: raw}
	}
	t.Endpoint += markPrefix + base64.RawURLEncoding.EncodeToString(raw)
	return t
}

// Unmarked undoes [Mark.On].
func (t Target) Unmarked() (Target, Mark) {
	bare, raw := Target{}, t.Auth
	if at := len(t.Endpoint) - markText; t.Endpoint != "" {
		if at <= 0 || !strings.HasPrefix(t.Endpoint[at:], markPrefix) {
			return t, Mark{}
		}
		bare = Target{t.Endpoint[:at], t.PublicKey, t.Auth}
		raw, _ = base64.RawURLEncoding.DecodeString(t.Endpoint[at+len(markPrefix):]) // what is no mark comes out short
	}
	if len(raw) != markBytes {
		return t, Mark{}
	}
	return bare, Mark{fleet.Unit(binary.BigEndian.Uint32(raw)), fleet.EndpointSum(binary.BigEndian.Uint32(raw[4:])), raw[markBytes-1] == 1}
}

// Overlong reports whether a mark has made the endpoint longer than keepers of that release can read.
func (t Target) Overlong() bool { return len(t.Endpoint) > MaxEndpoint }
