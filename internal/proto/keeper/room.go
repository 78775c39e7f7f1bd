package keeper

import (
	"slices"
	"time"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/format/fleet"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/proto/keeper/replica"
)

// A channel that one keeper opens, its siblings copy past any quota. In a fleet of over three an account fills each keeper
// at its own pace, so a keeper first asks whether they have room.

const (
	// A sibling that is silent for roomPatience is taken to have room. The answers stand for roomLife, which outlasts a phone's longest pause.
	roomPatience, roomLife = time.Second, 15 * time.Second
	// mostRoomChecks bounds those that stand at once. Further channels go unchecked.
	mostRoomChecks = 4096
)

type roomCheck struct {
	channel wire.ChannelID
	pass    *pass
	at      mono.Time
	cancels []func()
	answers int
	refusal fleet.Refusal
}

// siblingsRefuse returns why a sibling would take no further channel under a pass, or Opening until that is known, or 0.
func (k *Keeper) siblingsRefuse(id wire.ChannelID, p *pass) fleet.Refusal {
	if p.Channels == 0 && p.Bytes == 0 || len(k.List().Keepers) == fleet.Seats {
		return 0
	}
	at := slices.IndexFunc(k.roomChecks, func(c *roomCheck) bool { return c.channel == id && c.pass == p })
	if at < 0 && len(k.roomChecks) == mostRoomChecks {
		return 0
	} else if at < 0 {
		k.roomChecks = append(k.roomChecks, k.askForRoom(id, p))
		return fleet.Opening
	}
	c := k.roomChecks[at]
	if c.refusal == 0 && c.answers < len(c.cancels) && k.node.Now().Sub(c.at) < roomPatience {
		return fleet.Opening
	}
	return c.refusal
}

func (k *Keeper) askForRoom(id wire.ChannelID, p *pass) *roomCheck {
	c := &roomCheck{channel: id, pass: p, at: k.node.Now()}
	answered := func(_ mono.Time, answer []byte) {
		if c.answers++; len(answer) > 0 { // a keeper of the first release answers nothing
			c.refusal = max(c.refusal, fleet.Refusal(answer[0]))
		}
	}
	for _, sibling := range k.List().Seats(id) {
		if sibling.Key != k.node.Key() && !k.seats.Silent(c.at, sibling.Key) {
			c.cancels = append(c.cancels, (*host)(k).Call(sibling, slices.Concat([]byte{replica.KindRoom}, id[:], p.token), answered))
		}
	}
	return c
}

// tellRoom answers that question. A channel that is here already takes no further room.
func (k *Keeper) tellRoom(from wire.Key, question []byte) []byte {
	var id wire.ChannelID
	token := question[copy(id[:], question):]
	if k.List().Index(from) < 0 || k.channels[id] != nil {
		return nil
	}
	p, err := k.quotas.open(token)
	if err != nil {
		return nil
	}
	return []byte{byte(k.quotas.refusesAnother(k.List().Policy, p))}
}

func (k *Keeper) expireRoomChecks(now mono.Time) {
	for ; len(k.roomChecks) > 0 && now.Sub(k.roomChecks[0].at) >= roomLife; k.roomChecks = k.roomChecks[1:] {
		for _, cancel := range k.roomChecks[0].cancels {
			cancel()
		}
	}
}
