package channelserver

import (
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/net/session"
	"kestrel.example/skein/internal/proto/feed/rpc"
)

// ShareDeposit passes a long deposit on to the siblings, since its client has sent it to this keeper alone. Their polls would bring
// it about half a second later, and by then the client uploads it again. It leaves out what was turned away, or waits to be packed.
func (c *Channel) ShareDeposit(from wire.Key, bundles []*wire.Bundle) {
	if c.SeatOf(from) >= 0 || !rpc.GoesToOne(bundles) {
		return
	}
	var taken []*wire.Bundle
	for _, b := range bundles {
		if servable := c.member.Bundle(b.ID); servable != nil {
			taken = append(taken, servable)
		}
	}
	self := c.config.Keeper.Key()
	for _, k := range c.config.Seats.List().Seats(c.config.ID) {
		if len(taken) > 0 && k.Key != self && !c.config.Calls.Failing(session.Server(k)) {
			c.config.Calls.Call(c.member.Now(), rpc.ForwardCall(c.config.Secret, self, k, taken))
		}
	}
}
