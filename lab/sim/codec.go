package sim

import (
	"time"

	"kestrel.example/skein/internal/format/wire"
)

// chargedCodec is one phone's view of the shared codec: each check takes time on the phone's core,
// also when the answer is known.
type chargedCodec struct {
	wire.Codec
	phone *phone
}

// Verify implements wire.Codec.
func (c chargedCodec) Verify(bundles ...*wire.Bundle) bool {
	for _, b := range bundles {
		c.charge(b.Signatures())
	}
	return c.Codec.Verify(bundles...)
}

// VerifySignature implements wire.Codec.
func (c chargedCodec) VerifySignature(key wire.Key, message []byte, signature wire.Signature) bool {
	c.charge(1)
	return c.Codec.VerifySignature(key, message, signature)
}

func (c chargedCodec) charge(signatures int) {
	c.phone.checks += signatures
	if cpu := c.phone.keeperCPU; cpu != nil {
		cpu.onAnyCore(c.phone.stepAt, time.Duration(signatures)*keeperSignature)
		return
	}
	c.phone.clock = c.phone.clock.Add(time.Duration(signatures) * c.phone.cost.Verify)
}
