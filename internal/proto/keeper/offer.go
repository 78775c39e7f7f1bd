package keeper

import (
	"bytes"
	"encoding/binary"

	"kestrel.example/skein/internal/format/fleet"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/proto/keeper/replica"
)

// offer is one call of a former keeper that hands on an owned channel. All that it carries is signed by others, and is checked
// as if a member had sent it. Subscriptions are not signed, so they are not handed on.
//
//	kind | length, list | channel[16] | length, ticket | count, { length, record } | count, { length, bundle } | count, IDs | count, heads
type offer struct {
	// list is an earlier list of the fleet that names the caller. That proves it a former keeper.
	list    []byte
	channel wire.ChannelID
	// ticket comes in a walk's first call, in case the channel is unknown.
	ticket           []byte
	records, bundles [][]byte
	// ids are in the caller's log, and heads holds those of them that are its heads.
	ids, heads []wire.ID
}

// reply answers an offer. It tells the caller nothing of messages, records or members that the caller has not named itself.
// A refusal is empty.
//
//	view[8] | settled[1] | count, wanted IDs
type reply struct {
	view fleet.View
	// settled is true if the keeper's log is sound, and all records that it has taken are on its disk.
	settled bool
	wanted  []wire.ID
}

func (o offer) encode() []byte {
	b := appendSized(append(appendSized([]byte{replica.KindHandOn}, o.list), o.channel[:]...), o.ticket)
	for _, items := range [][][]byte{o.records, o.bundles} {
		b = binary.AppendUvarint(b, uint64(len(items)))
		for _, item := range items {
			b = appendSized(b, item)
		}
	}
	return wire.AppendIDs(wire.AppendIDs(b, o.ids), o.heads)
}

func appendSized(b, data []byte) []byte {
	return append(binary.AppendUvarint(b, uint64(len(data))), data...)
}

// parseOffer reads what follows the kind. The offer keeps the bytes.
func parseOffer(body []byte) (o offer, ok bool) {
	r := wire.NewReader(body)
	o.list = r.Sized()
	r.Fill(o.channel[:])
	o.ticket = r.Sized()
	for _, items := range []*[][]byte{&o.records, &o.bundles} {
		for range r.Count(r.Len() / len(wire.Signature{})) {
			*items = append(*items, r.Sized())
		}
	}
	o.ids, o.heads = r.IDs(nil, offerIDs), r.IDs(nil, offerIDs)
	return o, r.Err() == nil
}

func (a reply) encode() []byte {
	settled := byte(0)
	if a.settled {
		settled = 1
	}
	return wire.AppendIDs(append(a.view[:], settled), a.wanted)
}

func parseReply(answer []byte) (a reply, ok bool) {
	r := wire.NewReader(answer)
	r.Fill(a.view[:])
	a.settled, a.wanted = r.Byte() == 1, r.IDs(nil, offerIDs)
	return a, r.Err() == nil
}

// answerOffer takes what a former keeper hands on. Its bundles count against the channel's quota.
func (k *Keeper) answerOffer(from wire.Key, body []byte) []byte {
	o, ok := parseOffer(bytes.Clone(body))
	if !ok || !k.wasListed(from, o.list) {
		return nil
	}
	c, view, refusal := k.Seat(o.channel)
	if refusal == fleet.NoTicket {
		ticket, err := fleet.ParseTicket(o.ticket)
		if err == nil {
			_ = k.AdmitTicket(ticket) // the caller's next walk finds the channel open
		}
	}
	if refusal != 0 || view == (fleet.View{}) || c.Guard() == nil {
		return nil
	}
	var bundles []*wire.Bundle
	for _, raw := range o.bundles {
		b, err := wire.Parse(o.channel, raw)
		if err == nil {
			bundles = append(bundles, b)
		}
	}
	c.Guard().TakeRecords(o.records, bundles)
	if len(bundles) > 0 {
		c.TakeFromSibling(from, o.bundles)
	}
	wanted, sound := c.WantsOf(o.ids, o.heads)
	return reply{view, sound && !c.Guard().Parts().Storing(), wanted}.encode()
}

// wasListed reports whether some bytes are an earlier list of this fleet that names a key.
func (k *Keeper) wasListed(key wire.Key, raw []byte) bool {
	list, err := fleet.ParseList(raw)
	return err == nil && k.List().Supersedes(list) && list.Index(key) >= 0
}
