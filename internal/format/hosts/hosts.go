// Package hosts checks and encodes the lists of introducers and members that invites and frames hold.
package hosts

import (
	"errors"
	"fmt"
	"net/netip"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"kestrel.example/skein/internal/format/wire"
)

// MaxAddrs is the most introducers, and the most members, in an invite. It keeps one to a few lines.
const MaxAddrs = 8

var (
	// ErrInvalid is wrapped by every error of this package.
	ErrInvalid = errors.New("bad invite")
	// ErrSyntax means that a text is no "host:port".
	ErrSyntax = fmt.Errorf("%w: not a host and a port, of at most %d bytes", ErrInvalid, MaxHost)

	errNoHost = fmt.Errorf("%w: an address lacks its host", ErrInvalid)
)

// MaxHost is the longest "host:port", in bytes. A whole list of them fits an invite, and a packet.
const MaxHost = 100

// named matches a DNS name and a port. The last label starts with a letter, so a mistyped address is no name.
var named = regexp.MustCompile(`^((?:[a-zA-Z0-9_][a-zA-Z0-9_-]*\.)*[a-zA-Z][a-zA-Z0-9_-]*\.?):([1-9][0-9]*)$`)

// TunnelScheme starts an entry among a channel's introducers that names a tunnel, for members whose network blocks UDP.
const TunnelScheme = "wss://"

// IsTunnel reports whether an entry is TunnelScheme and a host, with or without a port.
func IsTunnel(entry string) bool {
	host, ok := strings.CutPrefix(entry, TunnelScheme)
	return ok && len(entry) <= MaxHost && (isHostPort(host) || isHostPort(host+":443"))
}

func isHostPort(text string) bool {
	addr, _ := netip.ParseAddrPort(text)
	_, _, err := SplitName(text)
	return err == nil || Dialable(addr) && addr.Addr().Zone() == ""
}

// SplitName returns the parts of a "host:port" whose host is a DNS name.
func SplitName(name string) (host string, port uint16, err error) {
	if parts := named.FindStringSubmatch(name); parts != nil && len(name) <= MaxHost {
		if port, err := strconv.ParseUint(parts[2], 10, 16); err == nil {
			return parts[1], uint16(port), nil
		}
	}
	if name == "" || name[0] == ':' {
		return "", 0, errNoHost
	}
	return "", 0, fmt.Errorf("%w: %.120q", ErrSyntax, name)
}

// ParseIntroducers sorts a list of "host:port" into addresses and DNS names, without repeats.
func ParseIntroducers(list []string) (addrs []netip.AddrPort, names []string, err error) {
	for _, text := range list {
		if addr, err := netip.ParseAddrPort(text); err == nil {
			addrs = appendNew(addrs, netip.AddrPortFrom(addr.Addr().Unmap().WithZone(""), addr.Port()))
		} else {
			names = appendNew(names, strings.ToLower(text))
		}
		if len(addrs)+len(names) > MaxAddrs {
			break
		}
	}
	return addrs, names, Check(addrs, names, nil)
}

func appendNew[T comparable](list []T, item T) []T {
	if slices.Contains(list, item) {
		return list
	}
	return append(list, item)
}

// Check reports why an invite cannot hold these, if so.
func Check(introducers []netip.AddrPort, names []string, members []netip.AddrPort) error {
	if len(introducers)+len(names) > MaxAddrs || len(members) > MaxAddrs {
		return fmt.Errorf("%w: it may name at most %d introducers and %[2]d members", ErrInvalid, MaxAddrs)
	}
	for _, addr := range slices.Concat(introducers, members) {
		if !addr.IsValid() {
			return errNoHost
		}
		if !Dialable(addr) {
			return fmt.Errorf("%w: %v is not the address of one host and port", ErrInvalid, addr)
		}
	}
	for _, name := range names {
		switch _, _, err := SplitName(name); {
		case err == nil || IsTunnel(name):
		case strings.HasPrefix(name, TunnelScheme):
			return fmt.Errorf("%w: a tunnel is %sHOST or %[2]sHOST:PORT, with no path: %.120q", ErrSyntax, TunnelScheme, name)
		default:
			return err
		}
	}
	return nil
}

// Dialable reports whether addr names one host and one port.
func Dialable(addr netip.AddrPort) bool {
	ip := addr.Addr().Unmap()
	return ip.IsValid() && !ip.IsUnspecified() && !ip.IsMulticast() && addr.Port() != 0
}

// AppendTexts appends a count and that many of "host:port", each after its length.
func AppendTexts(b []byte, list []string) []byte {
	b = append(b, byte(len(list)))
	for _, text := range list {
		b = append(append(b, byte(len(text))), text...)
	}
	return b
}

// ReadTexts reads what AppendTexts wrote.
func ReadTexts(r *wire.Reader) (list []string) {
	for range r.Count(MaxAddrs) {
		list = append(list, string(r.Bytes(r.Count(MaxHost))))
	}
	return list
}
