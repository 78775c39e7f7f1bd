package fleet

import (
	"cmp"
	"fmt"
	"slices"

	"kestrel.example/skein/internal/format/wire"
)

// Found returns the first list of a fleet, unsigned. It deals the keepers into as few different triples as it can, since
// a phone shakes hands with the keepers of all its channels.
func Found(keepers []Keeper) *List {
	l := &List{Number: 1, Keepers: keepers}
	for shard := range l.Shards {
		first := shard * Seats
		turn := first / max(1, len(keepers)) // so that each keeper has its share of first seats
		for i := range Seats {
			l.Shards[shard][(i+turn)%Seats] = Seat{Keeper: (first + i) % max(1, len(keepers)), Since: 1}
		}
	}
	return l
}

// Next returns an unsigned copy with the next number. One call of Add, Drain or Replace on it moves at most one seat of each shard.
func (l *List) Next() *List {
	next := *l
	next.Number, next.Raw = l.Number+1, nil
	next.Keepers, next.Policy.Revoked = slices.Clone(l.Keepers), slices.Clone(l.Policy.Revoked)
	return &next
}

// Load returns how many seats each keeper has.
func (l *List) Load() []int {
	load := make([]int, len(l.Keepers))
	for _, seats := range l.Shards {
		for _, seat := range seats {
			load[seat.Keeper]++
		}
	}
	return load
}

// housemates counts a shard's other seats that share an IP address with a keeper, and so may fail with it.
func (l *List) housemates(shard Shard, seat, keeper int) (count int) {
	for i, other := range l.Shards[shard] {
		if i != seat && l.Keepers[other.Keeper].Addr.Addr() == l.Keepers[keeper].Addr.Addr() {
			count++
		}
	}
	return count
}

// Huddled counts the shards that have two seats at one IP address.
func (l *List) Huddled() (count int) {
	for shard, seats := range l.Shards {
		if l.housemates(Shard(shard), 0, seats[0].Keeper)+l.housemates(Shard(shard), 1, seats[1].Keeper) > 0 {
			count++
		}
	}
	return count
}

// Add gives a keeper its share of the seats, from those that have most. It may be one that was drained.
func (l *List) Add(k Keeper) {
	if !slices.Contains(l.Keepers, k) {
		l.Keepers = append(l.Keepers, k)
	}
	for added := slices.Index(l.Keepers, k); ; {
		load := l.Load()
		var taken *Seat
		most := load[added] + 1
		for shard := range Shard(Shards) {
			for i, seat := range l.Shards[shard] {
				if load[seat.Keeper] > most && l.SeatOf(shard, added) < 0 && l.housemates(shard, i, added) <= l.housemates(shard, i, seat.Keeper) {
					taken, most = &l.Shards[shard][i], load[seat.Keeper]
				}
			}
		}
		if taken == nil {
			return
		}
		*taken = Seat{added, l.Number}
	}
}

// Drain moves a keeper's seats to those that have fewest, but for those that were drained. It stays on the list.
func (l *List) Drain(key wire.Key) error {
	drained, err := l.find(key)
	if err != nil {
		return err
	}
	for shard := range Shard(Shards) {
		seat := l.SeatOf(shard, drained)
		if seat < 0 {
			continue
		}
		load, successor := l.Load(), -1
		for i := range l.Keepers {
			if load[i] > 0 && l.SeatOf(shard, i) < 0 && (successor < 0 || cmp.Or(l.housemates(shard, seat, i)-l.housemates(shard, seat, successor), load[i]-load[successor]) < 0) {
				successor = i
			}
		}
		if successor < 0 {
			return fmt.Errorf("%w: fewer than %d keepers would have seats; add one first", ErrInvalid, Seats)
		}
		l.Shards[shard][seat] = Seat{successor, l.Number}
	}
	return nil
}

// Replace puts k in the place of the keeper with that key. If their keys are the same, only the address changes.
func (l *List) Replace(key wire.Key, k Keeper) error {
	replaced, err := l.find(key)
	if err != nil {
		return err
	}
	l.Keepers[replaced] = k
	for shard := range Shard(Shards) {
		if seat := l.SeatOf(shard, replaced); seat >= 0 && k.Key != key {
			l.Shards[shard][seat].Since = l.Number
		}
	}
	return nil
}

// Remove takes a keeper that has no seats off the list.
func (l *List) Remove(key wire.Key) error {
	removed, err := l.find(key)
	if err != nil {
		return err
	}
	if l.Load()[removed] > 0 {
		return fmt.Errorf("%w: the keeper still has seats; drain it first", ErrInvalid)
	}
	l.Keepers = slices.Delete(l.Keepers, removed, removed+1)
	for shard := range l.Shards {
		for i := range Seats {
			if seat := &l.Shards[shard][i]; seat.Keeper > removed {
				seat.Keeper--
			}
		}
	}
	return nil
}

func (l *List) find(key wire.Key) (int, error) {
	i := l.Index(key)
	if i < 0 {
		return 0, fmt.Errorf("%w: no keeper has the key %v", ErrInvalid, key)
	}
	return i, nil
}
