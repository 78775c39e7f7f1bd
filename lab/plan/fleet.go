package plan

import (
	"crypto/ed25519"
	"errors"
	"net/netip"

	"kestrel.example/skein/internal/format/fleet"
	"kestrel.example/skein/internal/format/wire"
)

// Keeper reports whether a node is a keeper.
func (p *Plan) Keeper(node int) bool { return p.Phones <= node && node < p.FirstIntroducer() }

// Kept reports whether a channel's members attach the fleet to it.
func (p *Plan) Kept(channel int) bool {
	return p.Scenario.Channels[p.Channels[channel].Table].Keepers > 0
}

// Subscribes reports whether a phone asks for a push of every message in a channel.
func (p *Plan) Subscribes(channel, phone int) bool {
	return p.Channels[channel].subscribed[int32(phone)]
}

// Operator returns the fleet's key.
func (p *Plan) Operator() ed25519.PrivateKey {
	seed := p.derive("operator", 0)
	return ed25519.NewKeyFromSeed(seed[:])
}

// Pass returns the one that all apps have, with the fleet's first list. The scenario must have keepers.
func (p *Plan) Pass(addr func(node int) netip.AddrPort) (fleet.Pass, error) {
	var keepers []fleet.Keeper
	for node := p.Phones; p.Keeper(node); node++ {
		seed := p.KeySeed(node)
		keepers = append(keepers, fleet.Keeper{Key: wire.KeyOf(ed25519.NewKeyFromSeed(seed[:])), Addr: addr(node)})
	}
	list := fleet.Found(keepers)
	token, err := fleet.Admission{Account: "lab"}.Sign(p.Operator())
	return fleet.Pass{List: list, Token: token}, errors.Join(err, list.Sign(p.Operator()))
}
