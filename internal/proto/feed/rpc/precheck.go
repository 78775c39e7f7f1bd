package rpc

import (
	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/base/offload"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/net/session"
)

// Nearly all deposits bring a few new messages. Their proofs, IDs and signatures need nothing of the channel but its secret, so any
// goroutine can check them before the engine sees the request. The engine then handles such a deposit in one step in place of two.
// A check never refuses: a deposit that fails it goes to the handler as if it had not been checked.

// maxPrechecked is how many messages such a deposit has at most. It bounds the work that is wasted on one which the handler then refuses.
const maxPrechecked = 8

// Precheck is a deposit on its way to the engine.
type Precheck struct {
	Request session.Request
	// poster is nil unless the request has passed all checks.
	poster     *Poster
	slip       slip
	signatures signatureCheck
}

// WorthPrechecking reports whether a request may be such a deposit.
func WorthPrechecking(request session.Request) bool {
	const headingAndSlip = 256
	size := len(request.Body)
	return kindOf(request.Body) == kindDeposit && !request.Early && size > len(wire.Signature{}) && size <= shortDeposit+headingAndSlip
}

// Precheck checks deposits, with their signatures in one batch. Any goroutine may call it.
func (b *Board) Precheck(codec wire.Codec, deposits []*Precheck) {
	var checks []offload.Batchable
	counts := make([]int, len(deposits))
	for i, p := range deposits {
		if p.read(b, codec); p.poster != nil {
			checks, counts[i] = append(checks, &p.signatures), len(p.signatures.bundles)
		}
	}
	if len(checks) > 0 {
		checks[0].RunWith(checks[1:])
	}
	for i, p := range deposits {
		if len(p.signatures.bundles) < counts[i] {
			p.poster = nil
		}
	}
}

// read does all but the check of the signatures.
func (p *Precheck) read(b *Board, codec wire.Codec) {
	r := wire.NewReader(p.Request.Body)
	_, channel, shown := readHeading(&r)
	slip, raws := readSlip(&r)
	found, ok := b.slots.Load(channel)
	if r.Err() != nil || !ok || len(raws) == 0 || len(raws) > maxPrechecked || !found.(*slot).proves(p.Request.From(), shown) {
		return
	}
	bundles := make([]*wire.Bundle, len(raws))
	for i, raw := range raws {
		parsed, err := codec.Parse(channel, raw)
		if err != nil || !parsed.Solo() {
			return
		}
		bundles[i] = parsed
	}
	p.poster, p.slip, p.signatures = found.(*slot).poster, slip, signatureCheck{codec, bundles}
}

// Serve is the package's Serve for a deposit that has been through [Board.Precheck].
func (p *Precheck) Serve(now mono.Time, keeper Keeper) {
	if p.poster == nil || p.poster.closed || !p.poster.handler.takesDepositOf(p.Request.From()) {
		Serve(now, keeper, p.Request)
		return
	}
	d := p.poster.handler
	d.Callers.Note(p.Request.From())
	d.backend.Offered(p.slip.id)
	handed := d.backend.TakeGenuine(p.Request.From(), p.signatures.bundles)
	d.awaitReceipt(now, p.Request, p.slip, true, handed)
}

func (d *Handler) takesDepositOf(client wire.Key) bool {
	_, refusal := d.backend.Standing(client)
	return refusal == 0 && d.backend.RefusesDeposit() == 0
}
