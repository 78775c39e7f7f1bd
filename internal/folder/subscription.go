package folder

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"encoding/json"
	"errors"
	"io/fs"
	"path"
	"slices"
	"strings"
	"time"

	"kestrel.example/skein/internal/format/fleet"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/store"
	"kestrel.example/skein/internal/store/disk"
	"kestrel.example/skein/internal/store/smallfile"
)

// Live reports whether a subscription, which may be nil, asks for pushes.
func (s *Subscription) Live() bool { return s != nil && s.Endpoint != "" }

// Equal reports whether two subscriptions, which may be nil, are the same.
func (s *Subscription) Equal(other *Subscription) bool {
	return s == other || s != nil && other != nil && s.Endpoint == other.Endpoint && bytes.Equal(s.PublicKey, other.PublicKey) && bytes.Equal(s.Auth, other.Auth)
}

// Wish is what a member's settings ask of its keepers. The zero Wish asks for no pushes.
type Wish struct {
	Target *Subscription
	Muted  bool
}

// Wish returns that of the settings.
func (s *Settings) Wish() Wish {
	if s.Departing || !s.Fleet.Subscription.Live() {
		return Wish{}
	}
	return Wish{s.Fleet.Subscription, s.Paused}
}

// Told is what the keepers may have been told of a member's pushes.
type Told struct {
	// Earlier is what they had before the subscription that is pending. It stands if they refuse that.
	Earlier *Subscription `json:"earlier,omitempty"`
	// Overtaken is the last that was still pending then, and Older holds those before it. Each refusal has the latest owed again.
	Overtaken *Subscription   `json:"overtaken,omitempty"`
	Older     []*Subscription `json:"older,omitempty"`
	// Marked is true once the member's subscriptions have a push.Mark, which Successor goes into.
	Marked    bool              `json:"marked,omitempty"`
	Successor fleet.EndpointSum `json:"heir,omitempty"`
	// Heard is true once they have taken any of those.
	Heard bool `json:"heard,omitempty"`
	// SweptAt is when the app ended all the key's subscriptions, and ResumedAt when it ended a pause. Both are serials, or 0 once told.
	SweptAt   uint64 `json:"all_ended_at,omitempty"`
	ResumedAt uint64 `json:"resumed_at,omitempty"`
	// Muted is true if the last word that they have taken was a pause.
	Muted bool `json:"muted,omitempty"`
	// Unsure is true if they may have had another since, or the folder may be an old copy.
	Unsure bool `json:"unsure,omitempty"`
	// Unended is true if a leaver has failed to end its subscription.
	Unended bool `json:"unended,omitempty"`
	// Former holds the fleets that the member has used before, oldest first.
	Former []FormerFleet `json:"former_fleets,omitempty"`
}

// Marked returns Told for the next subscription, which takes the place of any that an older version has made.
func (f *Fleet) Marked() Told {
	told := f.Told
	switch {
	case told.Marked || f.Subscription == nil:
	case f.Pending || !f.Subscription.Live():
		told.Successor = fleet.AnyEndpoint
	default:
		told.Successor = fleet.SumOf(f.Subscription.Endpoint)
	}
	told.Marked = true
	return told
}

// maxOvertaken bounds the pending subscriptions that a member can fall back on.
const maxOvertaken = 8

// Subscribe makes a subscription the pending one.
func (f *Fleet) Subscribe(s *Subscription) {
	if f.Told = f.Marked(); !f.Pending {
		f.Told.Earlier = f.Subscription
	} else {
		line := slices.Concat(f.Told.Older, []*Subscription{f.Told.Overtaken, f.Subscription})
		line = slices.DeleteFunc(line, func(other *Subscription) bool { return other == nil || other.Equal(s) })
		if len(line) > maxOvertaken {
			at := mostAlike(line)
			line = slices.Delete(line, at, at+1)
		}
		f.Told.setOvertaken(line)
	}
	f.Subscription, f.Pending = s, true
}

// FallBack drops the pending subscription, which the keepers have refused, for the one before it.
func (f *Fleet) FallBack() {
	if f.Subscription = f.Told.Overtaken; f.Subscription == nil {
		f.Subscription, f.Pending, f.Told.Earlier = f.Told.Earlier, false, nil
	}
	f.Told.setOvertaken(f.Told.Older)
}

func (t *Told) setOvertaken(line []*Subscription) {
	if t.Older, t.Overtaken = nil, nil; len(line) > 0 {
		t.Older, t.Overtaken = line[:len(line)-1], line[len(line)-1]
	}
}

// mostAlike returns the index of the subscription whose endpoint begins most like a later one's. Keepers go by the beginning,
// so they would hardly refuse that one and take this.
func mostAlike(line []*Subscription) (at int) {
	longest := 0
	for i, s := range line {
		for _, later := range line[i+1:] {
			for longest < len(s.Endpoint) && strings.HasPrefix(later.Endpoint, s.Endpoint[:longest+1]) {
				at, longest = i, longest+1
			}
		}
	}
	return at
}

// Unit tells the keepers this device from others with its key. It outlasts a restore and a departure.
func (m *Membership) Unit() fleet.Unit {
	scope := m.Scope()
	sum := sha256.Sum256(append([]byte("skein push unit "), scope[:]...))
	return max(1, fleet.Unit(binary.BigEndian.Uint32(sum[:])))
}

// Farewell is the end of a subscription that a folder owes the keepers of a channel that it has left. It does not open the channel.
type Farewell struct {
	Channel   [len(wire.ChannelID{})]byte `json:"channel"`
	List      []byte                      `json:"list"`
	Unit      fleet.Unit                  `json:"unit"`
	Successor fleet.EndpointSum           `json:"heir,omitempty"`
	// SweptAt is that of Told.
	SweptAt uint64 `json:"all_ended_at,omitempty"`
	// Introducers are the channel's, whose tunnels may be the only way to the keepers.
	Introducers []string `json:"introducers,omitempty"`
	// Known is false if the folder remembers no subscription.
	Known bool `json:"known,omitempty"`
	// LeftAt is in Unix milliseconds.
	LeftAt int64 `json:"left_at"`
	// FormerFleet is the key of the fleet that it is for, or zero if that was the channel's last.
	FormerFleet [len(wire.Key{})]byte `json:"former_fleet,omitzero"`
	// Others holds the farewells to former fleets. Each goes into a file of its own.
	Others []Farewell `json:"-"`
}

const farewellExt = ".farewell"

func farewellFile(id wire.ChannelID, formerFleet wire.Key) string {
	name := strings.TrimSuffix(formerFile(id), formerExt)
	if formerFleet != (wire.Key{}) {
		name += "-" + hex.EncodeToString(formerFleet[:8])
	}
	return name + farewellExt
}

// Farewell returns what the member would owe if it left now, or nil.
func (s *Settings) Farewell() *Farewell {
	if s.Fleet.List == nil || s.Ticket != nil {
		return nil
	}
	farewell := &Farewell{
		Channel: s.Secret.Channel(), List: s.Fleet.List, Unit: s.Unit(), Successor: s.Fleet.Marked().Successor, Known: s.Fleet.Subscription != nil || s.Fleet.Told.Unended,
		Introducers: IntroducerTexts(s.Introducers, s.IntroducerNames), SweptAt: s.Fleet.Told.SweptAt,
	}
	for _, former := range s.Fleet.Told.Former {
		if former.Subscribed || former.Owed {
			farewell.Others = append(farewell.Others, s.FarewellTo(former))
		}
	}
	return farewell
}

func saveFarewell(fsys disk.FS, former Former) error {
	if former.Farewell == nil {
		return nil
	}
	for _, farewell := range append([]Farewell{*former.Farewell}, former.Farewell.Others...) {
		farewell.LeftAt = former.LeftAt
		data, err := json.Marshal(farewell)
		if err != nil {
			return err
		}
		if err := smallfile.Write(fsys, farewellFile(farewell.Channel, farewell.FormerFleet), data); err != nil {
			return err
		}
	}
	return nil
}

func farewellFiles(fsys disk.FS) (files []string, err error) {
	names, err := fsys.List(channelsDir)
	for _, name := range names {
		if path.Ext(name) == farewellExt {
			files = append(files, path.Join(channelsDir, name))
		}
	}
	return files, err
}

// LoadFarewells returns those that can be read just now. It deletes those from before a time.
func LoadFarewells(fsys disk.FS, oldest time.Time) (all []Farewell) {
	files, _ := farewellFiles(fsys) // the next start looks again
	for _, file := range files {
		var farewell Farewell
		data, err := smallfile.Peek(fsys, file)
		if err == nil {
			err = json.Unmarshal(data, &farewell)
		}
		if err == nil && farewell.LeftAt >= oldest.UnixMilli() {
			all = append(all, farewell)
		} else if err == nil || lostForGood(err) {
			_ = fsys.Remove(file)
		}
	}
	return all
}

// addFarewells reads them at once, since they are deleted while the node works.
func (c *Copy) addFarewells() error {
	files, err := farewellFiles(c.fs)
	for _, file := range files {
		if data, unread := smallfile.Peek(c.fs, file); unread == nil { // a bad one must not fail every backup
			c.images = append(c.images, store.SmallImage(file, data))
		}
	}
	return err
}

// RemoveFarewell deletes one that is no longer owed.
func RemoveFarewell(fsys disk.FS, id wire.ChannelID, formerFleet wire.Key) error {
	return removeFarewells(fsys, []string{farewellFile(id, formerFleet)})
}

func removeFarewells(fsys disk.FS, files []string) error {
	for _, file := range files {
		if err := fsys.Remove(file); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		if err := fsys.SyncDir(channelsDir); err != nil {
			return err
		}
	}
	return nil
}
