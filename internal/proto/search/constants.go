package search

import "time"

const (
	// Everywhere is more links than lie between any two connected members. A random graph of a million
	// members with four links each has about 16.
	Everywhere = 24
	// life is how many rounds a member stays in a search after the last word from one that needs it. Each link
	// takes a round off, so it must be well over Everywhere.
	life = 2 * Everywhere

	// A round takes roundPerLink for each link, which holds a search to about 35 kbit/s, within these bounds.
	roundPerLink          = 20 * time.Millisecond
	leastRound, mostRound = 150 * time.Millisecond, time.Second
	// silence is how long a neighbour may leave reports unanswered before it counts as unreachable, and a
	// holder go unconfirmed. It outlasts the time that the mesh takes to drop a dead link.
	silence = 8 * time.Second

	// maxSearches is how many searches a member runs for itself, and how many it joins for others.
	maxSearches = 32
	// firstSearches is how many it begins with. Each that finds no holder nearby lets it begin two more.
	firstSearches = 3
	// directTries is how many times a holder is dialled before a way through a neighbour is tried as well.
	directTries = 2
	// dialEvery is the time between those dials: about what a handshake takes to fail.
	dialEvery = time.Second
)
