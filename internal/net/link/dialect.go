package link

// FirstVersion and Version are the lowest and the highest version that this build speaks. Raising the first would
// split every channel. docs/protocol.md says how to add to the protocol without that.
const FirstVersion, Version = 5, 5

// Features has a bit for each part of the protocol that a node may lack, whatever its version.
type Features uint32

const (
	// DatedCuts is for a node that can give a newcomer the cut of what it had when that joined.
	DatedCuts Features = 1 << 0
	// OwedGaps is for a node that passes on news of messages that are parked behind a given-up one.
	OwedGaps Features = 1 << 3
	// Ceilings is for a leaver that compares its whole disk budget with its successor's.
	Ceilings Features = 1 << 4
	// Sweeps is for a node that passes on and answers a question to all connected members.
	Sweeps Features = 1 << 5
	// Appeals is for a node that carries a recovery's question to members that wake later, and answers such a question.
	Appeals Features = 1 << 6
	// TrimFlags is for a node that says in a search whether members have trimmed the ID, or have only skipped it.
	TrimFlags Features = 1 << 9
	// Known holds all the features of this build.
	Known = DatedCuts | OwedGaps | Ceilings | Sweeps | Appeals | TrimFlags
)

// Dialect is what a node can speak, or what both ends of a link can.
type Dialect struct {
	Lowest, Highest uint8
	Features        Features
}

// Speaking returns the dialect of this build with those features.
func Speaking(features Features) Dialect { return Dialect{FirstVersion, Version, features} }

// Common returns what both d and other have. A link uses the Highest of that.
func (d Dialect) Common(other Dialect) Dialect {
	return Dialect{max(d.Lowest, other.Lowest), min(d.Highest, other.Highest), d.Features & other.Features}
}

// Meets reports whether d and other have a version in common.
func (d Dialect) Meets(other Dialect) bool {
	common := d.Common(other)
	return common.Lowest <= common.Highest
}

// Has reports whether d has all those features.
func (d Dialect) Has(features Features) bool { return d.Features&features == features }
