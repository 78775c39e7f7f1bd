package judge

import (
	"encoding/binary"
	"math"
	"time"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/lab/impair"
	"kestrel.example/skein/lab/plan"
)

// Wiped is the time that a wipe sets an app back to: before it held even the backlog.
const Wiped = mono.LongAgo

// Evidence is what a driver found on the other members' disks when a message was confirmed.
type Evidence uint8

const (
	// Unseen means that the driver could not look. The other members' records decide.
	Unseen Evidence = iota
	// Held means that another member had the message on disk.
	Held
	// NotHeld means that none had.
	NotHeld
)

// Marks say how an entry was given to the app.
type Marks uint8

const (
	// Late and Repeat are the product's marks.
	Late Marks = 1 << iota
	Repeat
	// UnderLate means that the entry is lower than an earlier one of the log which was marked late, or than what the log has inherited.
	UnderLate
	// AfterVoid means that the entry stands, and that the earlier tries of its post which the app has read are all void.
	AfterVoid
)

// Marker works out the Marks of one log's entries, in order.
type Marker struct{ highestLate uint64 }

// HighestLate returns the height under which a late entry is UnderLate.
func (m *Marker) HighestLate() uint64 { return m.highestLate }

// Inherit takes the HighestLate of a member from which this one may have taken its start.
func (m *Marker) Inherit(height uint64) { m.highestLate = max(m.highestLate, height) }

// Next returns those of the next entry.
func (m *Marker) Next(height uint64, late, repeat bool) (marks Marks) {
	if repeat {
		marks = Repeat
	}
	if late {
		if marks |= Late; height < m.highestLate {
			marks |= UnderLate
		}
		m.highestLate = max(m.highestLate, height)
	}
	return marks
}

// recentSeconds is how far back Load looks.
const recentSeconds = 5

// recent holds a count for each second, the current one first.
type recent [recentSeconds + 1]uint32

// sum takes only a share of the oldest second.
func (r *recent) sum(oldest float64) uint64 {
	total := uint64(oldest * float64(r[recentSeconds]))
	for _, count := range r[:recentSeconds] {
		total += uint64(count)
	}
	return total
}

func (r *recent) shift(seconds int64) {
	seconds = min(seconds, int64(len(r)))
	copy(r[seconds:], r[:])
	clear(r[:seconds])
}

// Recorder writes down what one node's app sent and got, and its traffic, in about two bytes a
// delivery. It judges nothing and shares nothing, so it can live wherever the app does.
type Recorder struct {
	start, end mono.Time
	log        []byte
	cursor     cursor

	// Traffic is summed over a second before it is written down.
	second            int64 // counted from start
	secondEnds        mono.Time
	up, down, packets int64
	uploaded, carried recent
}

// NewRecorder returns a recorder for a run whose sending period is from start to end.
func NewRecorder(start, end mono.Time) *Recorder {
	return &Recorder{start: start, end: end, second: math.MinInt32, secondEnds: mono.LongAgo}
}

// Sending notes that the app is about to call send. The record must outlive a crash during the call.
func (r *Recorder) Sending(now mono.Time, s plan.Send) {
	r.note(now, opSending, s.Channel, int64(s.Seq), micros(now)-micros(s.Due))
}

// Retry follows Sending, and notes that the call repeats the key and payload of the same device's message post.
// The judge takes each try for a message of its own, so it is owed and ordered like any other.
func (r *Recorder) Retry(now mono.Time, channel int, seq, post plan.Seq) {
	r.note(now, opRetry, channel, int64(seq), int64(post))
}

// Sent notes that send returned. ref is the product's own name for the message, or zero. It only
// serves to tell which message a declaration of Missing is about.
func (r *Recorder) Sent(now mono.Time, channel int, seq plan.Seq, ref uint64) {
	r.note(now, opSent, channel, int64(seq), int64(ref))
}

// Encoded notes how many bytes a message takes when it is encoded by itself. It is enough if one phone says so.
func (r *Recorder) Encoded(now mono.Time, channel int, seq plan.Seq, bytes int) {
	r.note(now, opEncoded, channel, int64(seq), int64(bytes))
}

// Refused notes that send failed.
func (r *Recorder) Refused(now mono.Time, channel int, seq plan.Seq) {
	r.note(now, opRefused, channel, int64(seq), 0)
}

// Got notes that the app read a message, which may be its own or plan.Corrupt.
func (r *Recorder) Got(now mono.Time, channel int, seq plan.Seq) {
	r.seek(now, channel)
	step := int64(seq) - r.cursor.seq
	r.cursor.seq = int64(seq)
	r.log = binary.AppendUvarint(r.log, uint64(step<<1^step>>63)+uint64(firstGot))
}

// GotMarked is Got for an entry that may have marks. The driver must find the Seq of a repeat by its ID.
func (r *Recorder) GotMarked(now mono.Time, channel int, seq plan.Seq, marks Marks) {
	if r.seek(now, channel); marks != 0 {
		r.put(opMarked, int64(marks))
	}
	r.Got(now, channel, seq)
}

// GaveUp notes that the app was told of an ID that its node has given up. seq is the message with that ID,
// or plan.Corrupt if the driver knows of none. The record excuses no absence.
func (r *Recorder) GaveUp(now mono.Time, channel int, seq plan.Seq) {
	r.seek(now, channel)
	r.put(opGaveUp, int64(seq))
}

// Keeps notes that a log with a retention limit still holds the last so many entries that the app has read.
// It is for a driver that cannot look at the disks when something is declared missing.
func (r *Recorder) Keeps(now mono.Time, channel, entries int) {
	r.seek(now, channel)
	r.put(opKeeps, int64(entries))
}

// Confirmed notes that the app was told that a message of its own is confirmed.
func (r *Recorder) Confirmed(now mono.Time, channel int, seq plan.Seq, found Evidence) {
	r.note(now, opConfirmed, channel, int64(seq), int64(found))
}

// Stored notes that a message was on this phone's disk at some time, though its app had not read it.
func (r *Recorder) Stored(at mono.Time, channel int, seq plan.Seq) {
	r.put(opStored, int64(channel), int64(seq), micros(at))
}

// Missing notes that the app was told that what the product calls ref is missing. If the driver
// looked at the members' disks, holders are those that had it.
func (r *Recorder) Missing(now mono.Time, channel int, ref uint64, holders []int, looked bool) {
	var seen int64
	if looked {
		seen = 1
	}
	r.note(now, opMissing, channel, seen, int64(ref))
	for _, holder := range holders {
		r.put(opHolder, int64(holder))
	}
}

// Excused notes that the app may not get some messages, which must be in ascending order.
func (r *Recorder) Excused(now mono.Time, channel int, seqs []plan.Seq, grounds Grounds) {
	for len(seqs) > 0 {
		run := 1
		for run < len(seqs) && seqs[run] == seqs[run-1]+1 {
			run++
		}
		r.skip(now, channel, seqs[0], run, grounds)
		seqs = seqs[run:]
	}
}

// ExcusedEarlier is Excused for a moment that the app has since been set back from. Its present life gains nothing.
func (r *Recorder) ExcusedEarlier(then mono.Time, channel int, seqs []plan.Seq, grounds Grounds) {
	r.Excused(then, channel, seqs, grounds|inEndedLife)
}

// Began notes that an app that joined from now has started. It is for a driver that cannot tell what the
// members it met had, and excuses the app from all that anybody had.
func (r *Recorder) Began(now mono.Time, channel int) { r.skip(now, channel, 0, 0, began) }

// Gap notes that the app was told of messages that it will not get. It is for a driver that cannot tell
// which, or who holds them, and excuses the app from all but those of members that keep everything and are never hit.
// ref is the product's name for what was given up, or zero. If that is a message, nothing written after it is excused.
func (r *Recorder) Gap(now mono.Time, channel int, ref uint64) {
	r.seek(now, channel)
	r.put(opSkipped, int64(ref), 0, int64(gap))
}

// Trimmed notes that so many entries left the log while the app could not read. A driver must not note
// those that an app missed though it read promptly.
func (r *Recorder) Trimmed(now mono.Time, channel, entries int) {
	r.skip(now, channel, 0, entries, trimmed)
}

func (r *Recorder) skip(now mono.Time, channel int, first plan.Seq, count int, grounds Grounds) {
	r.seek(now, channel)
	r.put(opSkipped, int64(first), int64(count), int64(grounds))
}

// SetBack notes that the app is again as it was at the time to, which may be Wiped.
func (r *Recorder) SetBack(now, to mono.Time) {
	r.note(now, opSetBack, int(r.cursor.channel), 0, micros(to))
}

// Upload counts a packet with a UDP payload of size bytes as sent, whether or not it arrives.
func (r *Recorder) Upload(now mono.Time, size int) { r.Traffic(now, size+impair.HeaderBytes, 0, 1) }

// Download counts a packet with a UDP payload of size bytes that has arrived.
func (r *Recorder) Download(now mono.Time, size int) { r.Traffic(now, 0, size+impair.HeaderBytes, 0) }

// Traffic counts bytes, headers included, and packets sent.
func (r *Recorder) Traffic(now mono.Time, upBytes, downBytes, packets int) {
	if now >= r.secondEnds {
		r.turn(now)
	}
	r.uploaded[0] += uint32(upBytes)
	// A caller may step back a little in time, into a second that is already written.
	if now >= r.start && max(now, r.secondEnds.Add(-time.Second)) < r.end {
		r.up += int64(upBytes)
		r.down += int64(downBytes)
		r.packets += int64(packets)
	}
}

// Carried counts messages of other authors that the node has published. It only bears on Load.
func (r *Recorder) Carried(now mono.Time, messages int) {
	if now >= r.secondEnds {
		r.turn(now)
	}
	r.carried[0] += uint32(messages)
}

// Load returns what the node did in the last five seconds, taking the oldest second as even.
func (r *Recorder) Load(now mono.Time) plan.Load {
	if now >= r.secondEnds {
		r.turn(now)
	}
	oldest := min(1, r.secondEnds.Sub(now).Seconds())
	return plan.Load{Uploaded: r.uploaded.sum(oldest), Carried: r.carried.sum(oldest)}
}

// Repair counts copies of a blackhole's message that this node sent after the fault ended.
func (r *Recorder) Repair(fault int, copies float64) {
	r.put(opRepair, int64(fault), 0, int64(math.Round(copies*repairUnits)))
}

// Usage adds to the CPU time that the phone has used, and notes its resident memory.
func (r *Recorder) Usage(cpu time.Duration, rssBytes int64) { r.put(opUsage, 0, int64(cpu), rssBytes) }

// Take returns what was recorded since the last call. A node's log is these pieces joined in order,
// also if they come from several recorders.
func (r *Recorder) Take() []byte {
	r.flushTraffic()
	log := r.log
	r.log, r.cursor = nil, cursor{}
	return log
}

// turn moves on to the second that holds now.
func (r *Recorder) turn(now mono.Time) {
	r.flushTraffic()
	second := int64(math.Floor(now.Sub(r.start).Seconds()))
	r.uploaded.shift(second - r.second)
	r.carried.shift(second - r.second)
	r.second, r.secondEnds = second, r.start.Add(time.Duration(second+1)*time.Second)
}

func (r *Recorder) flushTraffic() {
	if r.up+r.down > 0 {
		r.put(opTraffic, r.second, r.up, r.down, r.packets)
		r.up, r.down, r.packets = 0, 0, 0
	}
}

// note writes a record that has a time and a channel.
func (r *Recorder) note(now mono.Time, code op, channel int, a, b int64) {
	r.seek(now, channel)
	r.put(code, a, b)
}

func (r *Recorder) seek(now mono.Time, channel int) {
	if at := micros(now); at != r.cursor.at || len(r.log) == 0 {
		r.put(opTime, at-r.cursor.at)
		r.cursor.at = at
	}
	if int64(channel) != r.cursor.channel {
		r.put(opChannel, int64(channel))
		r.cursor.channel = int64(channel)
	}
}

func (r *Recorder) put(code op, operands ...int64) {
	if len(r.log) == 0 {
		r.log = append(r.log, byte(opReset))
	}
	r.log = append(r.log, byte(code))
	for _, operand := range operands {
		r.log = binary.AppendVarint(r.log, operand)
	}
}
