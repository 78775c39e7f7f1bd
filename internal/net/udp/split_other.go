//go:build !(linux && (amd64 || arm64))

package udp

// Split returns the socket as a single port, since only Linux spreads the packets for one address over several.
func (s *Socket) Split(int) ([]Port, error) { return []Port{OneByOne(s)}, nil }
