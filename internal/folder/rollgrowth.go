package folder

import (
	"slices"

	"kestrel.example/skein/internal/format/frame"
)

// Extends reports whether r is old with further members that are staying.
func (r Roll) Extends(old Roll) bool {
	had := len(old.Members)
	return r.Self == old.Self && r.Crowd == old.Crowd && r.Copied == old.Copied && slices.Equal(r.Departed, old.Departed) &&
		len(r.Members) > had && slices.Equal(r.Members[:had], old.Members) &&
		!slices.ContainsFunc(r.Members[had:], func(e Enrolled) bool { return e.Tenure != frame.Staying })
}
