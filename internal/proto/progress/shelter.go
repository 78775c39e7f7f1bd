package progress

import (
	"time"

	"kestrel.example/skein/internal/base/mono"
)

// When all the members of a busy channel are behind, they ask each other for what few have, and their links alone can keep
// the network full. A catch-up from keepers takes a fraction of those packets. So a member that is stuck leaves the mesh, and
// stays out until it has caught up. journal/jams-with-keepers.md has what that gains.

const (
	// meshTry is how long the mesh gets first. It gets longMeshTry if the keepers may not serve, or have sent nothing for patience.
	meshTry, longMeshTry, patience = Stubborn, 20 * time.Second, 15 * time.Second
	// longestShelter bounds the wait of all that takes links.
	longestShelter = time.Minute
)

// Plight is what a Shelter goes by.
type Plight struct {
	// Served is true if the keepers answer and have time to spare, and the member can do without links.
	Served bool
	// Fed is true while pages are on their way, and Abreast once the member has caught up.
	Fed, Abreast bool
}

// Shelter decides when a member with keepers does without links. Its zero value is for a member that has just begun to link.
type Shelter struct {
	// The member shelters up to until. It does not leave the mesh before nextAt.
	until, nextAt mono.Time
	fedAt         mono.Time
}

// Open is for a member in the mesh, and reports whether it has been there for long enough to leave.
func (s *Shelter) Open(now mono.Time) bool {
	if s.until = 0; s.nextAt == 0 {
		s.nextAt = now.Add(meshTry)
	}
	return now >= s.nextAt
}

// Enter says that the member has left the mesh. Unless it is served, any need takes it back.
func (s *Shelter) Enter(now mono.Time, served bool) {
	if served {
		s.until, s.fedAt = now.Add(longestShelter), now
	} else {
		s.nextAt = now.Add(longMeshTry)
	}
}

// Holds reports whether the member is to stay out of the mesh, whatever it needs there.
func (s *Shelter) Holds() bool { return s.until != 0 }

// Ends is for a member on a visit, and reports whether that has now ceased to be so.
func (s *Shelter) Ends(now mono.Time, p Plight) bool {
	if s.nextAt = max(s.nextAt, now.Add(meshTry)); p.Fed {
		s.fedAt = now
	}
	switch {
	case s.until == 0:
		return false
	case now >= s.until || p.Abreast:
		s.until = 0
	case !p.Served || now.Sub(s.fedAt) >= patience:
		s.until, s.nextAt = 0, now.Add(longMeshTry)
	}
	return s.until == 0
}
