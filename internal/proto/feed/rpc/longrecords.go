package rpc

import (
	"encoding/binary"
	"encoding/hex"
	"slices"
	"time"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/folder"
	"kestrel.example/skein/internal/format/record"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/net/session"
	"kestrel.example/skein/internal/net/transfer"
)

// A record can have a megabyte, which is more than a short wake brings on a thin line. So an answer only names the long
// records, and the client reads them as a stream. It stores the bytes that it has of an unfinished one, and the next wake
// asks for the rest, from any keeper:
//
//	request  bytes that it has of the first record | count, IDs
//	stream   for each ID: the record's length, or 0 if the keeper lacks it | the record, without those bytes
//
// The stream ends early once it has carried record.MaxSize.

const (
	// maxLongRecords is how many IDs a request has at most.
	maxLongRecords = 256
	// saveRecordEvery is how often the start of a record is stored while it arrives, since the process may be killed at any time.
	saveRecordEvery = time.Second
)

// download is a read of long records. It is the sink of their stream.
type download struct {
	v *Client
	// ids holds the records that have yet to arrive. The first has length bytes, if that is not 0, and had is its start.
	ids    []record.ID
	length int
	had    []byte
	// head holds the bytes of a length that is not yet whole.
	head   []byte
	saveAt mono.Time
	// brought is true once a record has been taken. Done is told that when the read is over.
	brought bool
	done    func(brought bool)
}

// downloadRecords reads some long records from the keeper in a seat.
func (v *Client) downloadRecords(now mono.Time, seat int, ids []record.ID, done func(brought bool)) *session.Call {
	d := &download{v: v, ids: ids[:min(len(ids), maxLongRecords)], saveAt: now.Add(saveRecordEvery), done: done}
	stored := v.member.Thin().Record
	if at := slices.IndexFunc(d.ids, func(id record.ID) bool { return hex.EncodeToString(id[:]) == stored.ID }); at >= 0 {
		d.ids[0], d.ids[at], d.had = d.ids[at], d.ids[0], stored.Start()
	}
	fields := record.AppendIDs(binary.AppendUvarint(nil, uint64(len(d.had))), d.ids)
	call := newCall(v.Secret, v.Self, v.keepers[seat], kindLongRecords, fields, func(now mono.Time, _ standing, _ *wire.Reader) { d.End(now, nil) })
	call.Sink, v.download = d, d
	v.Sessions.Call(now, call)
	return call
}

// Write implements [transfer.Sink].
func (d *download) Write(now mono.Time, p []byte) {
	for len(p) > 0 && len(d.ids) > 0 {
		if d.length == 0 {
			p = d.readLength(p)
			continue
		}
		size := min(len(p), d.length-len(d.had))
		d.had, p = append(d.had, p[:size]...), p[size:]
		if len(d.had) == d.length {
			d.brought = d.v.member.RecordSync().TakeLong(now, d.had) || d.brought
			d.next()
			d.v.Changed(now)
			d.v.Touch()
		}
	}
	if now >= d.saveAt {
		d.saveAt = now.Add(saveRecordEvery)
		d.save()
	}
}

// readLength takes one byte of a record's length, and returns the bytes that follow.
func (d *download) readLength(p []byte) []byte {
	d.head = append(d.head, p[0])
	switch length, size := binary.Uvarint(d.head); {
	case size == 0: // it goes on in the next byte
	case size < 0 || length > record.MaxSize:
		d.had, d.ids = nil, nil
	case length == 0: // the stored start may still serve at another keeper
		d.ids, d.had, d.head = d.ids[1:], nil, nil
	case int(length) <= len(d.had):
		d.next()
	default:
		d.length = int(length)
	}
	return p[1:]
}

// next forgets the first record, and what was stored of it. If those bytes were damaged, the record is read anew next time.
func (d *download) next() {
	if d.v.member.Thin().Record.ID == hex.EncodeToString(d.ids[0][:]) {
		d.v.storeRecord(folder.RecordPart{})
	}
	d.ids, d.length, d.had, d.head = d.ids[1:], 0, nil, nil
}

// save stores the start of the record that is arriving. The download may be nil.
func (d *download) save() {
	if d != nil && len(d.had) > 0 {
		d.v.storeRecord(folder.RecordPartOf(hex.EncodeToString(d.ids[0][:]), d.had))
	}
}

// End implements [transfer.Sink]. A keeper's refusal ends the download in the same way.
func (d *download) End(now mono.Time, err error) {
	d.v.Changed(now)
	d.v.Touch()
	d.v.stopDownload()
	d.done(d.brought || err != nil) // a broken stream has brought bytes
}

func (v *Client) stopDownload() {
	v.download.save()
	v.download = nil
}

func (v *Client) storeRecord(part folder.RecordPart) {
	if thin := v.member.Thin(); thin.Record != part {
		thin.Record = part
		v.member.SetThin(thin)
	}
}

// streamRecords answers a request for long records.
func streamRecords(now mono.Time, recordSync RecordSync, request session.Request, r *wire.Reader) {
	skip, ids := r.Count(record.MaxSize), record.ReadIDs(r, maxLongRecords)
	if r.Err() != nil {
		return
	}
	var pieces transfer.Bytes
	for room := record.MaxSize; len(ids) > 0 && room > 0; ids, skip = ids[1:], 0 {
		raw := recordSync.Raw(ids[0])
		pieces = append(pieces, binary.AppendUvarint(nil, uint64(len(raw))), raw[min(skip, len(raw)):])
		room -= len(raw)
	}
	request.Do(now, func(_ mono.Time, local session.Request) { local.Stream(pieces) })
}
