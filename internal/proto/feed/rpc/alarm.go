package rpc

import (
	"time"

	"kestrel.example/skein/internal/base/mono"
)

// A follower of a busy channel hears from its keeper several times a second. When that stops, it looks at once. Usually the seats
// answer, and the next mirror goes on. If no server sends a single packet, the fleet or the phone's own line is down, and the
// sessions need not time out to show it. An overloaded fleet and a full line both bring some packets.

// The look gets hushTrips round trips for that, and at least leastHush.
const hushTrips, leastHush = 5, 300 * time.Millisecond

// The last packet may have come after the stream's last byte, as parity or an answer does. So leastSilence is enough for the look.
const leastSilence = 100 * time.Millisecond

type alarming struct {
	// alarmAt, unless 0, is when the stream fell silent. No server has been heard since.
	alarmAt mono.Time
}

func (v *Client) stopAlarm() { v.alarmAt, v.hushed = 0, false }

// tickAlarm precedes tickLooks and tickReading.
func (v *Client) tickAlarm(now mono.Time) {
	silence := v.Sessions.Silence(now)
	if v.alarmAt != 0 && silence < now.Sub(v.alarmAt) {
		v.stopAlarm()
	}
	if v.alarmAt == 0 && silence >= leastSilence && v.reader.Silenced(now) {
		if v.alarmAt = now; len(v.rounds) == 0 {
			v.want(now)
		}
	}
	if v.alarmAt == 0 || v.hushed || len(v.rounds) == 0 {
		return
	}
	hushAt := max(v.alarmAt, v.rounds[0].since).Add(max(leastHush, hushTrips*v.Sessions.Trip()))
	if v.hushed = now >= hushAt; !v.hushed {
		v.tickBy(hushAt)
	}
}

// Deserted reports whether the channel was busy when too many of its seats stopped answering, and whether none answers.
func (v *Client) Deserted() (deserted, byAll bool) {
	deserted = v.streams && v.keepersSilent()
	return deserted, deserted && v.failing(0) && v.failing(1) && v.failing(2)
}
