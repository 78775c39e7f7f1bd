package recovery

import (
	"slices"

	"kestrel.example/skein/internal/folder"
	"kestrel.example/skein/internal/format/wire"
)

// No wait can tell a forgotten message whose only holder nobody names from one that was never written. So a member does
// write without it in the end. If it then turns up, the app is told, and each member that has read the later message first marks it late.

// maxOvertaken is how many such messages are listed.
const maxOvertaken = 16

// Wrote notes a new message.
func (m *Machine) Wrote(w folder.Written) {
	if m.stored.Resuming {
		m.stored.Resuming, m.stored.Written = false, w
		m.member.Store()
	}
}

// Returned takes a message under the member's key that enters its log for the first time, and that it does not remember
// saving. It reports whether a message that was written since has overtaken it. Marked says that the log has found so.
func (m *Machine) Returned(message *wire.Message, marked bool) bool {
	s, id := m.stored, message.ID
	if !marked && !s.Written.MayFollow(message) || slices.Contains(s.Overtaken, id) || slices.Contains(s.Follows, id) {
		return false
	}
	s.Overtaken = append(slices.Clone(s.Overtaken[max(0, len(s.Overtaken)+1-maxOvertaken):]), id)
	m.member.Store()
	return true
}
