package rpc

import (
	"encoding/binary"
	"time"

	"kestrel.example/skein/internal/format/frame"
	"kestrel.example/skein/internal/format/wire"
)

// slip is the request of a deposit.
type slip struct {
	// id is the message to give a receipt for, which the keeper may wait so long for.
	id   wire.ID
	wait time.Duration
	// holes is the digest of those that the keeper last named to the client.
	holes       uint64
	disclaimers []frame.Disclaimer
	// explicit is true if those are all that the client has to disclaim, even if there are none.
	explicit bool
}

func (s slip) append(bundles []*wire.Bundle) []byte {
	b := appendBundles(binary.AppendUvarint(wire.AppendID(nil, s.id), uint64(s.wait/time.Millisecond)), bundles)
	if s.holes == 0 && !s.explicit {
		return b
	}
	return frame.AppendDisclaimers(binary.BigEndian.AppendUint64(b, s.holes), s.disclaimers)
}

func readSlip(r *wire.Reader) (s slip, raws [][]byte) {
	s.id, s.wait, raws = r.ID(), time.Duration(min(r.Uvarint(), uint64(longestPatience/time.Millisecond)))*time.Millisecond, readBundles(r)
	if r.Len() > 0 {
		s.holes, s.disclaimers, s.explicit = r.Uint64(), frame.ReadDisclaimers(r, maxNamed), true
	}
	return s, raws
}

// receipt answers a deposit.
type receipt struct {
	// had is true if the message is or was on the keeper's disk. So then is all that it follows, down to wholeFrom.
	had       bool
	wholeFrom uint64
	// records is the digest of the keeper's if they make the message void, and otherwise 0.
	records uint64
	holes   holes
	// Otherwise top is the height of the keeper's log, and lacks holds what the message may wait for there. WholeFrom is then
	// MaxHeight if the keeper declines the message as expired history. Any other value says nothing.
	top   uint64
	lacks []wire.ID
}

// given reports whether the keeper has the message or declines it. One that has parked it does neither.
func (c receipt) given() bool { return c.had || c.wholeFrom == wire.MaxHeight }

// append leaves the holes out if the client knows those with that digest.
func (c receipt) append(b []byte, known uint64) []byte {
	if !c.had {
		return binary.AppendUvarint(wire.AppendIDs(binary.AppendUvarint(append(b, 0), c.top), c.lacks), c.wholeFrom)
	}
	news := c.holes.news(known)
	if b = binary.AppendUvarint(append(b, 1), c.wholeFrom); c.records != 0 || news != nil {
		b = binary.BigEndian.AppendUint64(b, c.records)
	}
	return append(b, news...)
}

func readReceipt(r *wire.Reader, known holes) receipt {
	if r.Byte() != 1 {
		return receipt{top: min(r.Uvarint(), wire.MaxHeight), lacks: r.IDs(nil, maxNamed), wholeFrom: r.Uvarint()}
	}
	c := receipt{had: true, wholeFrom: r.Uvarint()}
	if r.Len() > 0 {
		c.records = r.Uint64()
	}
	c.holes = known.updated(r)
	return c
}
