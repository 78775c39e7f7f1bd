package policy

// Acts counts the records other than joins. A key that Admits has accepted stays accepted for as long as that count stays the
// same, since a join takes no role away.
func (s *State) Acts() int { return len(s.arrived) }
