package push

import (
	"slices"

	"kestrel.example/skein/internal/format/wire"
)

// A keeper's heads can differ from a device's although both have the same messages. For example, a keeper packs the messages that
// were deposited with it into bundles of its own, which are heads until something cites them.

// maxWalk bounds the bundles that one comparison reads. Past that, the keeper assumes that the device lacks something.
const maxWalk = 1 << 14

// comparison is the last result of hasAll. Most devices name the same heads, so one walk serves them all.
type comparison struct {
	known, extra []wire.ID
	hasAll       bool
}

// hasAll reports whether a device with some heads has every message of the log.
func (p *Pusher) hasAll(known []wire.ID) bool {
	extra := slices.DeleteFunc(slices.Clone(p.channel.Heads()), func(id wire.ID) bool { return slices.Contains(known, id) })
	if len(extra) == 0 {
		return true
	}
	if !p.hasHeads(known) {
		return false
	}
	if last := &p.compared; !slices.Equal(last.known, known) || !slices.Equal(last.extra, extra) {
		*last = comparison{known, extra, addsNoMessage(slices.Concat(known, extra), extra, p.channel.Get)}
	}
	return p.compared.hasAll
}

// addsNoMessage reports whether every message under the extra heads is also under the other heads. It walks down from all heads
// at once, highest ID first, so an ID is visited after everything that leads to it.
func addsNoMessage(heads, extra []wire.ID, get func(wire.ID) *wire.Bundle) bool {
	var queue []wire.ID // ascending
	shared, unshared := map[wire.ID]bool{}, 0
	add := func(id wire.ID, isShared bool) {
		at, queued := slices.BinarySearchFunc(queue, id, wire.ID.Compare)
		switch {
		case !queued && !isShared:
			unshared++
		case queued && isShared && !shared[id]:
			unshared--
		}
		if !queued {
			queue = slices.Insert(queue, at, id)
		}
		shared[id] = shared[id] || isShared
	}
	for _, id := range heads {
		add(id, !slices.Contains(extra, id))
	}
	for steps := 0; unshared > 0; steps++ {
		id := queue[len(queue)-1]
		queue = queue[:len(queue)-1]
		b := get(id)
		if steps == maxWalk || !shared[id] && (b == nil || b.Solo()) {
			return false
		}
		if !shared[id] {
			unshared--
		}
		if b == nil { // it has expired
			continue
		}
		for _, cited := range b.Cites {
			add(cited, shared[id])
		}
		for i := 0; !b.Solo() && i < len(b.Messages); i++ {
			add(b.Messages[i].ID, shared[id])
		}
	}
	return true
}
