// Package linkplan decides when a phone that reads from its keepers must also link to other members. Phones run it.
//
// A visit compares heads with the keepers, and fetches from them. All else takes links. So each part of a channel enters in one
// List what it waits for and the visit cannot bring, and a Planner has the member link for it in this wake.
package linkplan

// Kind is a reason to link.
type Kind uint8

const (
	// Own is what only neighbours do for a member, such as ending its join, its recovery or its departure.
	Own Kind = iota
	// Stay is that of a member which has long been awake, follows a busy channel, or gets no answer from its keepers.
	Stay
	// Summons is another member's recovery, or its search for a message that this one holds.
	Summons
	// Gap is an ID that the keepers cannot send, and that is yet to be searched for. Missing is one that has been reported.
	Gap
	Missing
	// Passed is an ID that was given up. It may have turned up at another member, and expired at the keepers.
	Passed
	// Unconfirmed is an own message that the keepers do not take, and Refused any other that this member holds.
	Unconfirmed
	Refused
	// Unkept is such a message that this member lacks, and that a member which is awake has named.
	Unkept
	// Trimmed is a head that this member has trimmed, and of which the keepers know nothing.
	Trimmed
	// Untold is a member that may not have heard of the fleet.
	Untold
	// Leaver is a member that waits for a successor.
	Leaver
	// Pin is a receipt that retention waits for.
	Pin
	// Move is a change of introducers that no neighbour is known to have.
	Move
	// Departure is the member's own, for which no call of Sync on its channel can wait.
	Departure
	kinds
)

// rule says how a kind of need is pursued.
type rule struct {
	// name is empty if the member links in every wake. Otherwise the need may never be met, and backs off under that name.
	name string
	// presses is true if the member links even while it is short of CPU.
	presses bool
	// lingers is true if a Sync waits a little for it, since the app may sleep as soon as that returns.
	lingers bool
	// rateLimited is true if all the members of a channel may have it at once.
	rateLimited bool
	// once is true if a subject that has been met stays so, although its part forgets that at a restart.
	once bool
}

var rules = [kinds]rule{
	Own:         {presses: true, lingers: true},
	Stay:        {},
	Summons:     {presses: true, lingers: true},
	Gap:         {lingers: true},
	Missing:     {name: "missing", lingers: true},
	Passed:      {name: "passed", lingers: true},
	Unconfirmed: {lingers: true},
	Refused:     {name: "refused", lingers: true, rateLimited: true},
	Unkept:      {lingers: true, rateLimited: true},
	Trimmed:     {name: "trimmed", lingers: true, rateLimited: true},
	Untold:      {name: "untold", lingers: true},
	Leaver:      {name: "leaver", lingers: true, rateLimited: true},
	Pin:         {name: "pin", lingers: true},
	Move:        {name: "move", lingers: true, once: true},
	Departure:   {name: "departure", lingers: true},
}

// List holds a member's open needs. The zero value is empty.
type List struct {
	open     [kinds]bool
	subjects [kinds]uint64
	// RateLimit is the keepers' word that only one client in 2^RateLimit is to link for a need that all share.
	RateLimit uint8
}

// Add enters a need, if it is open.
func (l *List) Add(kind Kind, open bool) { l.open[kind] = l.open[kind] || open }

// About enters a need that backs off, unless subject is 0. That stands for whom or what it concerns, and a new one ends the back-off.
func (l *List) About(kind Kind, subject uint64) {
	l.Add(kind, subject != 0)
	l.subjects[kind] += subject
}
