package recovery

// A plain copy of a folder has the same bytes as the folder had, but its files were made later. It may only have been
// moved, so it starts no recovery. It compares with its neighbours before it takes a new key, and a message of its own
// that it lacks then starts one.

// plainCopy is the state of that.
type plainCopy struct {
	// birth is the folder's, or zero if the system does not say.
	birth int64
	// refusedKey is true once the wait has refused a send. An app that uses no keys is not troubled with it.
	refusedKey bool
}

func (m *Machine) hasNewFiles() bool { return m.birth != 0 && m.birth != m.stored.MadeAt }

// WaitsAsCopy reports whether the folder's files are new, and it has somebody to ask.
func (m *Machine) WaitsAsCopy() bool {
	return m.hasNewFiles() && (m.linked() || m.member.IsCrowd() || len(m.member.Absent()) > 0)
}

// HoldsBackKey reports whether a send under a new key must wait, and whether it is the first that does.
func (m *Machine) HoldsBackKey() (holds, first bool) {
	m.reviewFiles()
	holds = m.WaitsAsCopy()
	first, m.refusedKey = holds && !m.refusedKey, holds
	return holds, first
}

// HasHeldBackKey reports whether that wait has refused a send, and goes on.
func (m *Machine) HasHeldBackKey() bool { return m.refusedKey && m.WaitsAsCopy() }

// reviewFiles ends the wait after a comparison.
func (m *Machine) reviewFiles() {
	switch {
	case !m.hasNewFiles():
	case m.member.Synced() || m.hasAllInReach():
		m.adoptFiles()
	case m.linked():
		m.member.ReviewIn(reviewEvery)
	}
}

func (m *Machine) adoptFiles() {
	if !m.hasNewFiles() {
		return
	}
	m.stored.MadeAt, m.stored.Resuming = m.birth, m.stored.Resuming || m.stored.MadeAt != 0
	m.member.Store()
	if m.refusedKey && !m.running() {
		m.member.Ended()
	}
	m.refusedKey = false
}
