package keeper

import (
	"bytes"
	"cmp"
	"slices"
	"time"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/format/wire"
)

const (
	// MostBusy is how many channels Busiest names. Each is a series in the operator's monitoring.
	MostBusy = 10
	// Messages are counted in periods of busyPeriod. A rate covers the present one and the one before.
	busyPeriod = mono.Time(30 * time.Second)
)

// Busy is a channel, and how many messages a second the keeper has lately stored in it.
type Busy struct {
	Channel wire.ChannelID
	Rate    float64
}

// activity counts a channel's messages.
type activity struct {
	period           int64
	present, earlier uint64
}

func (a *activity) add(now mono.Time, messages uint64) {
	switch period := int64(now / busyPeriod); period - a.period {
	case 0:
	case 1:
		*a = activity{period: period, earlier: a.present}
	default:
		*a = activity{period: period}
	}
	a.present += messages
}

// Busiest returns the channels with the most messages in the last 30 to 60 s, the busiest first.
func (k *Keeper) Busiest(now mono.Time) (top []Busy) {
	span := max(time.Second, min(now.Sub(k.startedAt), time.Duration(busyPeriod+now%busyPeriod)))
	for id, c := range k.channels {
		c.activity.add(now, 0)
		busy := Busy{id, float64(c.activity.present+c.activity.earlier) / span.Seconds()}
		if busy.Rate > 0 && (len(top) < MostBusy || busierFirst(busy, top[MostBusy-1]) < 0) {
			at, _ := slices.BinarySearchFunc(top, busy, busierFirst)
			top = slices.Insert(top[:min(len(top), MostBusy-1)], at, busy)
		}
	}
	return top
}

func busierFirst(a, b Busy) int {
	return cmp.Or(cmp.Compare(b.Rate, a.Rate), bytes.Compare(a.Channel[:], b.Channel[:]))
}
