package folder

import (
	"net/netip"
	"slices"

	"kestrel.example/skein/internal/format/frame"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/store"
	"kestrel.example/skein/internal/store/disk"
	"kestrel.example/skein/internal/store/smallfile"
)

// MemberList is who a member knows to be in a channel. A folder of format 3 or older has none.
type MemberList struct {
	// Self is the folder's own ID and turn when it last ran.
	Self frame.Name `json:"self"`
	// Members holds the others, oldest news first.
	Members []ListedMember `json:"members,omitempty"`
	// Crowd is true once they have been too many to list.
	Crowd bool `json:"crowd,omitempty"`
	// Copied is true once the folder has been backed up or put back.
	Copied bool `json:"copied,omitempty"`
	// Departed holds the members that have left or were replaced and that a frame has no room for, oldest first.
	Departed []frame.Name `json:"departed,omitempty"`
	// Fleet is the start of the key of the fleet that HasFleet speaks of. Announced is true once any member but a keeper has had that.
	Fleet     uint64 `json:"fleet,omitempty"`
	Announced bool   `json:"heralded,omitempty"`
	// Registration is a digest of the member's ID and of the keepers that have noted that it has the fleet, or 0.
	Registration uint64 `json:"registration,omitempty"`
}

// ListedMember is one member on a member list, with the address at which it was last reached directly, if any.
type ListedMember struct {
	frame.Name
	Addr netip.AddrPort `json:"addr,omitzero"`
	// Key is known only in an owned channel, and once the member has been linked.
	Key wire.Key `json:"key,omitzero"`
	// Beside is true if it was on the member list before this folder was last put back, and so is none of its later selves.
	Beside bool `json:"beside,omitempty"`
	// Untold is true if the member list of a copied folder has gained a member since this one last had it.
	Untold bool `json:"untold,omitempty"`
	// HasFleet is true once it is known to have a list of the channel's fleet.
	HasFleet bool `json:"has_fleet,omitempty"`
}

// MemberListNote is the file that has a member list's newest names before the settings do.
func MemberListNote(id wire.ChannelID, note []byte) disk.Note {
	m := store.SmallImage(channelFile(id, memberListExt), note)
	return disk.Note{Name: m.Name, Content: m.Head}
}

// SaveMemberListNote writes it without a journal.
func SaveMemberListNote(fsys disk.FS, id wire.ChannelID, note []byte) error {
	if err := smallfile.WriteNote(fsys, channelFile(id, memberListExt), note, true); err != nil {
		return err
	}
	return fsys.SyncDir(channelsDir)
}

// LoadMemberListNote returns the note, or nil if there is none that can be read.
func LoadMemberListNote(fsys disk.FS, id wire.ChannelID) []byte {
	note, _ := smallfile.Peek(fsys, channelFile(id, memberListExt))
	return note
}

// Extends reports whether r is old with further members that are staying, or with news of their keys and fleets.
func (r MemberList) Extends(old MemberList) bool {
	had := len(old.Members)
	alike := func(a, b ListedMember) bool { a.HasFleet, a.Key = b.HasFleet, b.Key; return a == b }
	return r.Self == old.Self && r.Crowd == old.Crowd && r.Copied == old.Copied && slices.Equal(r.Departed, old.Departed) &&
		len(r.Members) >= had && slices.EqualFunc(r.Members[:had], old.Members, alike) &&
		!slices.ContainsFunc(r.Members[had:], func(e ListedMember) bool { return e.Tenure != frame.Staying })
}
