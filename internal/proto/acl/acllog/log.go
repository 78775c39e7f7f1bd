// Package acllog stores one node's records of an owned channel, with the list of the changes that they have made, and says
// what to write of them. Each entry of their file is a type byte and a body. Every member and keeper of an owned channel
// runs it.
package acllog

import (
	"encoding/binary"
	"errors"
	"slices"

	"kestrel.example/skein/internal/folder"
	"kestrel.example/skein/internal/format/record"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/proto/acl/policy"
	"kestrel.example/skein/internal/store"
	"kestrel.example/skein/internal/store/disk"
)

const (
	entryRecord byte = iota + 1
	// entryChange covers what the records before it have changed.
	entryChange
	// entryTold says that the write of the last change succeeded. One that has failed may be in the file all the same,
	// at a place that readers have passed.
	entryTold
	// entryErased says that the store has erased what the changes before it name.
	entryErased
	// entrySigned has the count of the records that follow it, which count only together. They were signed here, or
	// include the parts of a long Lower.
	entrySigned
	// entrySwept has Log.Swept.
	entrySwept
)

// Log is those records. One from a neighbour counts at once, so that a ban shuts a key out on a full disk too. One that
// is signed here counts once it is stored.
type Log struct {
	*policy.State
	// Full is true once a record has been refused because its signer was over its quota.
	Full bool
	// Swept is the index up to which the log has nothing that a moderator is yet to redact for a purge. Each write stores it, unless it is 0.
	Swept uint64

	channel wire.ChannelID
	codec   wire.Codec
	// size is that of the files, or 0 if they are to be written anew.
	size int64
	// damaged is true once a file has been found torn, damaged or missing, until both have been written anew.
	damaged bool
	// unsaved holds the records that count and are not stored, and own those that the settings have.
	unsaved, own []*record.Record
	// signed holds those that the last write made count. Unsaved ones may have come before them, and voided them.
	// After a start it holds those of a write that may have failed.
	signed []*record.Record
	// changes holds those that are stored, in order, and untold the next.
	changes []Change
	untold  Change
	// telling is true while a change is being written, and told from then until the files say so.
	telling, told bool
	// unerased holds the Redacts that the store may not have carried out, and erased is true if the files still say so in vain.
	unerased []record.ID
	erased   bool
}

// Open returns the ACL log that files hold, on a new state. Own are the records of the member's settings, which are trusted.
func Open(channel wire.ChannelID, codec wire.Codec, state *policy.State, own []*record.Record, files folder.Records) *Log {
	files = withoutTornCall(files)
	b := &Log{State: state, channel: channel, codec: codec, size: files.Size, damaged: files.Size == 0 && len(files.Entries) > 0, own: own}
	var unsure Change
	for i, entry := range files.Entries {
		switch body := entry[1:]; entry[0] {
		case entryRecord:
			if r, err := record.Parse(channel, slices.Clone(body)); err == nil { // or one record would keep the whole file in memory
				b.untold.cover(b.Add(r))
				b.signed = append(b.signed, r)
				if b.damaged && i >= files.Durable && r.Kind != record.Lower && r.Kind != record.Redact { // those count at once anyway
					b.unsaved = append(b.unsaved, r)
				}
			}
		case entryChange:
			change := readChange(body)
			b.EndsAt(change.After)
			b.note(change)
			if b.untold, unsure = (Change{}), change; files.Size > 0 { // otherwise only one file may have it
				b.signed = nil
			}
		case entryTold:
			unsure, b.signed = Change{}, nil
		case entrySwept:
			b.Swept, _ = binary.Uvarint(body)
		case entryErased:
			b.unerased = nil
		}
	}
	b.untold.merge(unsure)
	for _, r := range own {
		b.Take(r, true)
	}
	return b
}

// withoutTornCall leaves out the records of a call that a crash has cut short. Half of a ban's list would void the other half.
func withoutTornCall(files folder.Records) folder.Records {
	for i, entry := range files.Entries {
		if count, _ := binary.Uvarint(entry[1:]); entry[0] == entrySigned && count >= uint64(len(files.Entries)-i) {
			return folder.Records{Entries: files.Entries[:i], Durable: files.Durable}
		}
	}
	return files
}

// Take adds a record if it is new and good. One that is void or over its signer's quota is taken only if needed.
func (b *Log) Take(r *record.Record, needed bool) bool {
	prospect, ok := b.Consider(r)
	if !ok || !needed && !prospect.Stands || !r.Verify(b.codec, b.channel, prospect.Signer) {
		return false
	}
	if prospect.OverQuota && (!needed || r.Kind != record.Join) {
		b.Full = true
		return false
	}
	b.unsaved = append(b.unsaved, r)
	b.untold.cover(b.Add(r))
	return true
}

// HasStoredPass reports whether a seat's messages may enter the log: no crash can leave them there without their pass.
func (b *Log) HasStoredPass(seat policy.Seat) bool {
	return b.HasPass(seat) && !slices.ContainsFunc(b.unsaved, func(r *record.Record) bool { return r.Subject == seat.Author && r.Kind != record.Lower })
}

// ForApp returns the records by which an app is told a message's verdict: those whose change is stored. If a crash took a ban
// that had hidden the message, and the ban never came again, no change would bring the message back.
func (b *Log) ForApp(h policy.Header) *policy.State {
	if !b.Changing() {
		return b.State
	}
	return b.Without(h, func(r *record.Record) bool {
		return (r.Kind == record.Lower || r.Kind == record.Redact) && (slices.Contains(b.unsaved, r) || slices.Contains(b.signed, r))
	})
}

// OwnRole is Role for the key that writes here. A new grant counts once it is stored, or a crash could leave a saved
// message under a grant that nobody holds.
func (b *Log) OwnRole(key wire.Key) (record.Role, record.ID) {
	pending := func(r *record.Record) bool {
		return r.Kind == record.Grant && r.Subject == key && slices.Contains(b.unsaved, r) && !slices.Contains(b.own, r)
	}
	if !slices.ContainsFunc(b.unsaved, pending) {
		return b.Role(key)
	}
	return b.Without(policy.Header{Seat: policy.Seat{Author: key}}, pending).Role(key)
}

// Bytes returns what both files take.
func (b *Log) Bytes() int64 { return 2 * b.size }

// Dirty reports whether there is something to write.
func (b *Log) Dirty() bool {
	return len(b.unsaved) > 0 || !b.untold.empty() || b.told || b.erased || b.damaged
}

// Changing reports whether verdicts have changed that no Change tells of yet.
func (b *Log) Changing() bool { return b.telling || !b.untold.empty() }

// Unsaved reports whether some record counts that is not on disk.
func (b *Log) Unsaved() bool { return len(b.unsaved) > 0 }

// Rewrite has both files written anew.
func (b *Log) Rewrite() { b.damaged = true }

// Storing is Changing, and also true while a record other than a join counts that is not stored.
func (b *Log) Storing() bool {
	return b.Changing() || slices.ContainsFunc(b.unsaved, func(r *record.Record) bool { return r.Kind != record.Join })
}

// Write is one write of the files.
type Write struct {
	folder.Records
	// Saved holds the records that counted before, and Signed those that count once it has succeeded.
	Saved, Signed []*record.Record
	// Change is nil unless it stores one.
	Change *Change
	erased bool
}

// Begin returns the next write. A change in it follows the log's end, and has that tag.
func (b *Log) Begin(end store.Position, tag uint64, signed []*record.Record) *Write {
	if b.damaged {
		b.size = 0
	}
	w := &Write{Records: folder.Records{Size: b.size}, Saved: slices.Clip(b.unsaved), Signed: signed, erased: b.erased}
	if b.size > 0 {
		if slices.ContainsFunc(b.unsaved, policy.IsPart) {
			w.countOnlyTogether(len(b.unsaved))
		}
		w.addRecords(b.unsaved)
	} else {
		w.addRecords(slices.Collect(b.All()))
		for i := range b.changes {
			w.Entries = append(w.Entries, b.changes[i].entry())
		}
	}
	if b.told || b.size == 0 {
		w.Entries = append(w.Entries, []byte{entryTold})
	}
	if len(b.unerased) == 0 && (b.erased || b.size == 0) {
		w.Entries = append(w.Entries, []byte{entryErased})
	}
	if !b.untold.empty() {
		w.Change = &Change{After: end, Tag: tag}
		w.Change.merge(b.untold)
		b.untold, b.telling = Change{}, true
		w.Entries = append(w.Entries, w.Change.entry())
	}
	if b.Swept > 0 {
		w.Entries = append(w.Entries, binary.AppendUvarint([]byte{entrySwept}, b.Swept))
	}
	if len(signed) > 1 {
		w.countOnlyTogether(len(signed))
	}
	w.addRecords(signed)
	return w
}

// countOnlyTogether makes a start ignore the next records unless all of them have reached the file.
func (w *Write) countOnlyTogether(records int) {
	w.Entries = append(w.Entries, binary.AppendUvarint([]byte{entrySigned}, uint64(records)))
}

func (w *Write) addRecords(records []*record.Record) {
	for _, r := range records {
		w.Entries = append(w.Entries, append([]byte{entryRecord}, r.Raw...))
	}
}

// Finish takes the result of a write's Save.
func (b *Log) Finish(w *Write, size int64, err error) {
	if b.telling = false; err != nil {
		if w.Change != nil {
			b.untold.merge(*w.Change)
		}
		if !errors.Is(err, disk.ErrFull) { // a sync that has failed leaves unknown bytes
			b.size = 0
		}
		return
	}
	b.size, b.erased, b.damaged = size, b.erased && !w.erased, b.damaged && w.Size > 0
	b.unsaved, b.told = slices.Clone(b.unsaved[len(w.Saved):]), w.Change != nil
	if w.Change != nil {
		b.note(*w.Change)
	}
	b.signed = w.Signed
	for _, r := range w.Signed {
		b.untold.cover(b.Add(r))
	}
}

func (b *Log) note(c Change) {
	b.changes, b.unerased = append(b.changes, c), append(b.unerased, c.Redacts...)
}

// Unerased returns the stored Redacts that the store may have yet to carry out.
func (b *Log) Unerased() []record.ID { return b.unerased }

// Erased says that it has carried them all out.
func (b *Log) Erased() { b.unerased, b.erased = nil, true }
