package rpc

import (
	"slices"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/base/offload"
	"kestrel.example/skein/internal/format/wire"
)

// Verify parses a page's bundles, and has a job check those that the log lacks. If there are none, it calls done at once.
func Verify(now mono.Time, jobs *offload.Queue, codec wire.Codec, channel wire.ChannelID, raws [][]byte, lacks func(wire.ID) bool,
	done func(now mono.Time, genuine []*wire.Bundle, rejected int),
) {
	var bundles []*wire.Bundle
	malformed := 0
	for _, raw := range raws {
		if b, err := codec.Parse(channel, raw); err != nil {
			malformed++
		} else if lacks(b.ID) {
			bundles = append(bundles, b)
		}
	}
	parsed := len(bundles)
	if parsed == 0 {
		done(now, nil, malformed)
		return
	}
	check := &signatureCheck{codec, bundles}
	jobs.Start(offload.Job{
		Run: check.run, Batch: check,
		Done: func(now mono.Time) { done(now, check.bundles, malformed+parsed-len(check.bundles)) },
	})
}

// signatureCheck removes the bundles that have a bad signature. A batch of signatures costs about half as much as checking each, but says
// only whether all are good. So a batch that fails is checked again in parts, and a forgery costs the others only time.
type signatureCheck struct {
	codec   wire.Codec
	bundles []*wire.Bundle
}

func (c *signatureCheck) run() {
	if len(c.bundles) == 1 || !c.codec.Verify(c.bundles...) {
		c.bundles = slices.DeleteFunc(c.bundles, func(b *wire.Bundle) bool { return !c.codec.Verify(b) })
	}
}

// Size implements offload.Batchable.
func (c *signatureCheck) Size() (signatures int) {
	for _, b := range c.bundles {
		signatures += b.Signatures()
	}
	return signatures
}

// RunWith implements offload.Batchable.
func (c *signatureCheck) RunWith(others []offload.Batchable) {
	checks, bundles := []*signatureCheck{c}, slices.Clone(c.bundles)
	for _, other := range others {
		if check, alike := other.(*signatureCheck); alike {
			checks, bundles = append(checks, check), append(bundles, check.bundles...)
		} else {
			other.RunWith(nil)
		}
	}
	if len(checks) > 1 && c.codec.Verify(bundles...) {
		return
	}
	for _, check := range checks {
		check.run()
	}
}
