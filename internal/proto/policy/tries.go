package policy

import "kestrel.example/skein/internal/format/wire"

// VoidTries returns the grants under which another try of a message that stands is void. For a void one it returns none.
func (s *State) VoidTries(m *wire.Message) (void []wire.GrantRef) {
	try := HeaderOf(m)
	if !s.Stands(try) {
		return nil
	}
	for grant := range s.passes(m.Author) {
		if try.Under = grant.ID.Ref(); !s.Stands(try) {
			void = append(void, try.Under)
		}
	}
	return void
}
