package record

import (
	"slices"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/format/wire"
)

// Ledger is what an app remembers, worked out from its record.
type Ledger struct {
	// Events is how many events have been read.
	Events int64
	// Wiped says that the app has forgotten even the backlog.
	Wiped bool
	// Positions holds the channels in which the app has got something.
	Positions map[int32]Position
	// Unconfirmed holds the channel of each message that was saved and is not known to be confirmed.
	Unconfirmed map[wire.ID]int32
	// Began holds when the app found its start in the channels that it joined from now, and Gaps what it
	// was told that it will not get.
	Began map[int32]mono.Time
	Gaps  map[wire.ID]bool

	early map[wire.ID]bool // confirmed before its Send had returned
}

// NewLedger returns the ledger of an empty record.
func NewLedger() *Ledger {
	return &Ledger{
		Positions: map[int32]Position{}, Unconfirmed: map[wire.ID]int32{}, early: map[wire.ID]bool{},
		Began: map[int32]mono.Time{}, Gaps: map[wire.ID]bool{},
	}
}

// Load works out the ledger from the whole record at path, and passes to visit the events that no
// SetBack has undone.
func Load(path string, visit func(Event)) (*Ledger, error) {
	var setBacks, inForce []Event
	if _, err := Read(path, 0, func(e Event) {
		if e.Kind == SetBack {
			setBacks = append(setBacks, e)
		}
	}); err != nil {
		return nil, err
	}
	undone := func(at mono.Time) bool {
		return slices.ContainsFunc(inForce, func(back Event) bool { return back.Then < at && at <= back.At })
	}
	l := NewLedger()
	for _, back := range slices.Backward(setBacks) { // a later one may undo an earlier one
		if !undone(back.At) {
			inForce = append(inForce, back)
			l.Wiped = l.Wiped || back.Then < 0
		}
	}
	var err error
	l.Events, err = Read(path, 0, func(e Event) {
		if !undone(e.At) {
			l.Enter(e)
			visit(e)
		}
	})
	return l, err
}

// Enter takes one more event. After a SetBack, the ledger must be loaded again instead.
func (l *Ledger) Enter(e Event) {
	switch e.Kind {
	case Got:
		l.Positions[e.Channel] = e.Position
	case Began:
		l.Began[e.Channel] = e.At
	case Gap:
		l.Gaps[e.ID] = true
	case Saved:
		if !l.early[e.ID] && e.ID != (wire.ID{}) {
			l.Unconfirmed[e.ID] = e.Channel
		}
		delete(l.early, e.ID)
	case Confirmed:
		if _, waiting := l.Unconfirmed[e.ID]; !waiting {
			l.early[e.ID] = true
		}
		delete(l.Unconfirmed, e.ID)
	default:
	}
}
