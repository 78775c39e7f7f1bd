package folder

import (
	"net/netip"
	"slices"

	"kestrel.example/skein/internal/format/frame"
	"kestrel.example/skein/internal/net/directory"
)

// TakeMove replaces the channel's introducers.
func (s *Settings) TakeMove(edition uint64, to directory.List) {
	if s.Owned != nil && s.Move.Edition == 0 {
		s.Unmoved = &frame.Move{List: IntroducerTexts(s.Introducers, s.IntroducerNames)}
	}
	s.Introducers, s.IntroducerNames, s.Move = to.Addrs, to.Names, frame.Move{Edition: edition, List: IntroducerTexts(to.Addrs, to.Names)}
}

// IntroducerTexts returns each as "host:port".
func IntroducerTexts(addrs []netip.AddrPort, names []string) []string {
	texts := slices.Clone(names)
	for _, addr := range addrs {
		texts = append(texts, addr.String())
	}
	return texts
}
