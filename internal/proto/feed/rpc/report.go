package rpc

import (
	"encoding/binary"
	"hash/crc32"
	"slices"
	"time"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/format/fleet"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/net/session"
	"kestrel.example/skein/internal/proto/feed/push"
)

// A subscriber tells the keepers which pushes it does not need. Having fetched a message ends its reminders, and only the
// app's reading spares the first push. A report that is lost costs one push.
//
//	a look ends with   unit[4] | the sum of its own heads[4]
//	report             unit[4] | the heads that its app has read, or none once its look has ended
const kindReport kind = 21

// reportGap is the least time between two reports of reading.
const reportGap = 100 * time.Millisecond

// Subscribers takes a client's calls to the channel's push.Pusher.
type Subscribers interface {
	Subscribe(device wire.Key, subscription []byte, done func(push.Answer))
	Amend(device wire.Key, subscription []byte, done func(push.Answer))
	Visits(device wire.Key, unit fleet.Unit, step push.Step, read []wire.ID)
	Watches(device wire.Key, present func() bool)
}

type reporting struct {
	// behind is true if a keeper has had other heads than a look has shown it.
	behind bool
	// read, unless nil, holds the heads that the app has read. They are reported from readAt on.
	read    []wire.ID
	readAt  mono.Time
	reports [fleet.Seats]*session.Call
}

func sumOf(heads []wire.ID) uint32 { return crc32.ChecksumIEEE(wire.AppendIDs(nil, heads)) }

func readUnit(r *wire.Reader) fleet.Unit {
	var unit [4]byte
	r.Fill(unit[:])
	return fleet.Unit(binary.BigEndian.Uint32(unit[:]))
}

// signLook ends the fields of a subscriber's look. It returns what takes the heads in the answer.
func (v *Client) signLook(fields []byte) (_ []byte, answered func(heads []wire.ID)) {
	if !v.member.Subscribed() {
		return fields, func([]wire.ID) {}
	}
	sum := sumOf(v.member.Heads())
	fields = binary.BigEndian.AppendUint32(append(fields, make([]byte, 8-len(fields))...), uint32(v.Unit))
	return binary.BigEndian.AppendUint32(fields, sum), func(heads []wire.ID) { v.behind = v.behind || sumOf(heads) != sum }
}

// lookEnd is what a look says about its client. The unit is 0 unless that has subscribed to pushes.
type lookEnd struct {
	from wire.Key
	unit fleet.Unit
	sum  uint32
}

func readLookEnd(from wire.Key, r *wire.Reader) lookEnd {
	if r.Len() < 8 {
		return lookEnd{from: from}
	}
	return lookEnd{from, readUnit(r), binary.BigEndian.Uint32(r.Bytes(4))}
}

// takeLookEnd tells the pusher of a look. All that a replay can do is spare the device a reminder of what it has.
func (d *Handler) takeLookEnd(look lookEnd) {
	step := push.Looked
	if look.unit == 0 || look.sum == sumOf(d.backend.Heads()) {
		step |= push.Fetched
	}
	d.backend.Visits(look.from, look.unit, step, nil)
}

func (d *Handler) noteReport(from wire.Key, r *wire.Reader) {
	unit, read := readUnit(r), r.IDs(nil, maxHeads)
	if r.Err() == nil {
		d.backend.Visits(from, unit, push.Fetched, read)
	}
}

// reportFetch follows the end of a look.
func (v *Client) reportFetch(now mono.Time) {
	for seat := range v.keepers {
		if v.behind && v.connected(seat) {
			v.report(now, seat, nil)
		}
	}
	v.behind = false
}

// AppHasRead says that the app has read the log on disk to its end.
func (v *Client) AppHasRead(now mono.Time) {
	v.read = slices.Clone(v.member.Heads())
	v.tickReport(now)
}

func (v *Client) tickReport(now mono.Time) {
	switch {
	case v.read == nil:
	case now < v.readAt:
		v.tickBy(v.readAt)
	default:
		v.reportRead(now)
		v.read, v.readAt = nil, now.Add(reportGap)
	}
}

// reportRead tells all three keepers. The first that is alive pushes, and the others may stand in for it or take over.
// In a busy channel the next message would undo the report, so it is worth one call, and no new session.
func (v *Client) reportRead(now mono.Time) {
	told := false
	for seat := range v.keepers {
		if v.streams && (told || !v.connected(seat)) {
			continue
		}
		v.report(now, seat, v.read)
		told = true
	}
}

func (v *Client) connected(seat int) bool {
	return v.Sessions.Connected(session.Server(v.keepers[seat])) && !v.failing(seat)
}

// report calls a keeper. The call leaves at once, since the app may be about to sleep.
func (v *Client) report(now mono.Time, seat int, read []wire.ID) {
	fields := wire.AppendIDs(binary.BigEndian.AppendUint32(nil, uint32(v.Unit)), read)
	call := newCall(v.Secret, v.Self, v.keepers[seat], kindReport, fields, func(mono.Time, standing, *wire.Reader) {})
	v.Sessions.Cancel(v.reports[seat])
	v.reports[seat], call.Prompt = call, true
	v.Sessions.Call(now, call)
}

func (v *Client) stopReporting() {
	for _, call := range v.reports {
		v.Sessions.Cancel(call)
	}
	v.reporting = reporting{}
}
