package engine

import (
	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/format/frame"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/net/link"
	"kestrel.example/skein/internal/proto/elect"
	"kestrel.example/skein/internal/proto/pace"
)

// Addition is a part of the protocol that other builds lack. With one, a test runs a later version beside this one.
type Addition interface {
	// Features returns what to announce in greetings.
	Features() link.Features
	// Extensions returns those of a new message, whose payload leaves room for them.
	Extensions(payload []byte) wire.Extensions
	// Packet is told of each packet before its frames are handled.
	Packet(now mono.Time, from elect.Route, out pace.Sender)
	// Frame gets the frames that would otherwise be skipped.
	Frame(from elect.Route, kind frame.Kind, body []byte)
}

type noAddition struct{}

func (noAddition) Features() link.Features                    { return 0 }
func (noAddition) Extensions([]byte) wire.Extensions          { return nil }
func (noAddition) Packet(mono.Time, elect.Route, pace.Sender) {}
func (noAddition) Frame(elect.Route, frame.Kind, []byte)      {}

func (n *Node) addition() Addition {
	if n.config.Addition == nil {
		return noAddition{}
	}
	return n.config.Addition
}
