// Package later plays a version of Skein that is yet to be written, with one more feature, two more frames and two
// more extensions. Tests run it beside this version. No program imports it.
package later

import (
	"bytes"
	"fmt"
	"os"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/format/frame"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/net/link"
	"kestrel.example/skein/internal/proto/member/election"
	"kestrel.example/skein/internal/proto/shared/pace"
)

// These lie far from what real versions will take next.
const (
	Feature link.Features = 1 << 31
	// The first frame goes only to neighbours that have announced Feature, and the second to anybody.
	kindAgreed, kindHint frame.Kind = 250, 251

	Optional, Essential wire.ExtensionType = 1000, 1001
)

// body would be malformed if it were read as frames. Its length takes two bytes.
var body = bytes.Repeat([]byte{0}, 130)

// Deed is something that a Build does, and that a test may want to have happened.
type Deed string

// The deeds.
const (
	HeardAgreed    Deed = "heard the frame for those that announce it"
	HeardLetter    Deed = "heard a new frame in a letter"
	HintedAtOlder  Deed = "sent a new frame to a neighbour that lacks it"
	HintedByLetter Deed = "sent a new frame in a letter"
	// Misheard is a frame that came changed, or over a link that has not agreed on it.
	Misheard Deed = "misheard a frame"
)

// Build is an engine.Addition for one node.
type Build struct {
	// Did is told of each deed, with the way to the other member.
	Did     func(Deed, election.Route)
	packets int
}

var printed = map[Deed]bool{}

// Printing is the Build of a process with one node. It writes each kind of deed to standard error once.
var Printing = &Build{Did: func(deed Deed, _ election.Route) {
	if !printed[deed] {
		printed[deed] = true
		fmt.Fprintln(os.Stderr, deed)
	}
}}

// Features implements engine.Addition.
func (*Build) Features() link.Features { return Feature }

// Extensions implements engine.Addition. By its last byte a payload gets none, the optional one, or both.
func (*Build) Extensions(payload []byte) (list wire.Extensions) {
	if len(payload) == 0 || payload[len(payload)-1]%3 == 0 {
		return nil
	}
	if list = list.With(Optional, payload[:min(len(payload), 200)]); NeedsEssential(payload) {
		list = list.With(Essential, []byte{1})
	}
	return list
}

// NeedsEssential reports whether a Build gives the payload an essential extension.
func NeedsEssential(payload []byte) bool { return len(payload) > 0 && payload[len(payload)-1]%3 == 2 }

// Packet implements engine.Addition. It answers one in eight with a frame of its own, which so goes ahead of the real answer.
// Letters are fewer, so it answers half of those.
func (b *Build) Packet(now mono.Time, from election.Route, out pace.Sender) {
	if b.packets++; b.packets%8 != 0 && (from.Peer != nil || b.packets%2 != 0) {
		return
	}
	kind := kindHint
	switch {
	case from.Peer == nil:
		b.Did(HintedByLetter, from)
	case from.Along:
	case from.Peer.Dialect().Has(Feature):
		kind = kindAgreed
	default:
		b.Did(HintedAtOlder, from)
	}
	from.Send(now, out, pace.Terms{Class: pace.Control, Life: frame.MaxDelay}, frame.AppendSized(nil, kind, body))
}

// Frame implements engine.Addition.
func (b *Build) Frame(from election.Route, kind frame.Kind, got []byte) {
	switch {
	case !bytes.Equal(got, body) || kind == kindAgreed && (from.Peer == nil || !from.Peer.Dialect().Has(Feature)):
		b.Did(Misheard, from)
	case kind == kindAgreed:
		b.Did(HeardAgreed, from)
	case from.Peer == nil:
		b.Did(HeardLetter, from)
	}
}
