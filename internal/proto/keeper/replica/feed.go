package replica

import (
	"cmp"
	"iter"
	"slices"

	"kestrel.example/skein/internal/format/fleet"
	"kestrel.example/skein/internal/format/wire"
)

// feed lists a keeper's open channels in the order of their last changes. A sibling that reads it from the start learns of
// all that the keeper holds, and by reading on, of all that is new.
type feed struct {
	// changes ascend. One is stale if its channel has changed again.
	changes []change
	latest  map[wire.ChannelID]uint64
	serial  uint64
	// channels counts them by shard.
	channels [fleet.Shards]int
}

type change struct {
	serial  uint64
	channel wire.ChannelID
}

func (f *feed) has(channel wire.ChannelID) bool { return f.latest[channel] != 0 }

func (f *feed) stale(c change) bool { return f.latest[c.channel] != c.serial }

func (f *feed) touch(channel wire.ChannelID) {
	if f.latest == nil {
		f.latest = map[wire.ChannelID]uint64{}
	}
	if f.serial++; !f.has(channel) {
		f.channels[fleet.ShardOf(channel)]++
	}
	f.latest[channel], f.changes = f.serial, append(f.changes, change{f.serial, channel})
	if len(f.changes) > 2*len(f.latest) {
		f.changes = slices.DeleteFunc(f.changes, f.stale)
	}
}

func (f *feed) remove(channel wire.ChannelID) {
	if f.has(channel) {
		f.channels[fleet.ShardOf(channel)]--
		delete(f.latest, channel)
	}
}

// after yields the last change of each channel that has changed since the one with that serial.
func (f *feed) after(serial uint64) iter.Seq[change] {
	return func(yield func(change) bool) {
		first, _ := slices.BinarySearchFunc(f.changes, serial+1, func(c change, serial uint64) int { return cmp.Compare(c.serial, serial) })
		for _, c := range f.changes[first:] {
			if !f.stale(c) && !yield(c) {
				return
			}
		}
	}
}

// in returns the channels of a shard.
func (f *feed) in(shard fleet.Shard) (channels []wire.ChannelID) {
	for _, c := range f.changes {
		if fleet.ShardOf(c.channel) == shard && !f.stale(c) {
			channels = append(channels, c.channel)
		}
	}
	return channels
}
