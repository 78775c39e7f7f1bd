package recovery

import (
	"cmp"
	"fmt"

	"kestrel.example/skein/internal/folder"
)

// Refusal says why a member may not send.
type Refusal struct {
	Cause folder.Cause
	// Missing is true if no member in reach holds what is waited for, so that the wait will not end by itself soon.
	Missing bool
	// Absent counts the members out of reach that may hold such messages.
	Absent int
	// Strangers is true while members that the folder does not know get time to turn up.
	Strangers bool
}

func (r Refusal) Error() string {
	switch {
	case r.Missing:
		return fmt.Sprintf("%v, and no member in reach holds what a new message must follow: wait for one, or give up what is missing", r.Cause)
	case r.Absent > 0:
		return fmt.Sprintf("%v, and members that are out of reach (%d) may hold messages that this node sent: wait for them, or give up", r.Cause, r.Absent)
	case r.Strangers:
		return fmt.Sprintf("%v, and members that it does not know get %v online to bring back messages that it sent: retry, or give up", r.Cause, surveyTime)
	}
	return fmt.Sprintf("%v, and a new message must wait until this node has its earlier ones back from other members: retry, or give them up", r.Cause)
}

// Refuses reports whether the member may not send a new message, and why. Other is a cause that the caller has found, if any.
func (m *Machine) Refuses(other folder.Cause) (why Refusal, refuses bool) {
	cause := cmp.Or(m.cause(), other)
	if cause == "" {
		return Refusal{}, false
	}
	_, absent := m.Unanswered()
	return Refusal{Cause: cause, Missing: len(m.member.Missing()) > 0, Absent: len(absent), Strangers: m.awaitsStrangers()}, true
}
