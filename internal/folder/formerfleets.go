package folder

import (
	"slices"

	"kestrel.example/skein/internal/format/wire"
)

// FormerFleet is a fleet that has kept the channel, and that the member no longer uses. Its keepers still have their subscriptions,
// and push by those if a moderator attaches the fleet again.
type FormerFleet struct {
	Key [len(wire.Key{})]byte `json:"key"`
	// List is the last of its lists that the member has had.
	List []byte `json:"list"`
	// RetiredAt is when the member stopped using it, in Unix milliseconds.
	RetiredAt int64 `json:"retired_at"`
	// Subscribed is true while its keepers may have a subscription of this device.
	Subscribed bool `json:"subscribed,omitempty"`
	// Owed is true while they are owed the end of that. SweptAt goes with it, and is that of Told.
	Owed    bool   `json:"owed,omitempty"`
	SweptAt uint64 `json:"all_ended_at,omitempty"`
}

// maxFormerFleets bounds those that a member remembers. It forgets the oldest.
const maxFormerFleets = 8

// FindFormer returns the former fleet with a key.
func (t *Told) FindFormer(key wire.Key) (former FormerFleet, found bool) {
	at := slices.IndexFunc(t.Former, func(f FormerFleet) bool { return f.Key == key })
	if at < 0 {
		return FormerFleet{}, false
	}
	return t.Former[at], true
}

// ForgetFormer removes the former fleet with a key. It leaves the old slice as it is, since a commit may be reading that.
func (t *Told) ForgetFormer(key wire.Key) {
	t.Former = slices.DeleteFunc(slices.Clone(t.Former), func(f FormerFleet) bool { return f.Key == key })
}

// PutFormer adds a former fleet, or replaces the one with its key.
func (t *Told) PutFormer(f FormerFleet) {
	t.ForgetFormer(f.Key)
	t.Former = append(t.Former[max(0, len(t.Former)+1-maxFormerFleets):], f)
}

// FarewellTo returns the end of this device's subscription at a former fleet.
func (s *Settings) FarewellTo(f FormerFleet) Farewell {
	return Farewell{
		Channel: s.Secret.Channel(), FormerFleet: f.Key, List: f.List, Unit: s.Unit(), Successor: s.Fleet.Marked().Successor, Known: true,
		Introducers: IntroducerTexts(s.Introducers, s.IntroducerNames), SweptAt: f.SweptAt, LeftAt: f.RetiredAt,
	}
}
