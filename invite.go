package skein

import (
	"log/slog"
	"net/netip"
	"slices"

	"kestrel.example/skein/internal/format/fleet"
	"kestrel.example/skein/internal/format/hosts"
	"kestrel.example/skein/internal/format/invite"
	"kestrel.example/skein/internal/format/record"
)

// Invite is all that it takes to join a channel. Whoever has it can read the channel, and write unless it was
// made for a [Reader]. Its String is the text to pass on, and it marshals as that text.
type Invite struct {
	// Secret identifies the channel, and lets a member in.
	Secret [32]byte
	// Name is a label for people, of at most 100 bytes.
	Name string
	// Introducers are public nodes that tell members of each other.
	Introducers []netip.AddrPort
	// IntroducerNames are further introducers, as "host:port" with a DNS name that each member looks up.
	IntroducerNames []string
	// Members are addresses at which members could be reached when the invite was made.
	Members []netip.AddrPort

	keepers []fleet.Keeper
	owned   *record.Ownership
}

// NewInvite returns an invite to a new channel, with a random secret. The channel is sealed: its payloads are encrypted
// end to end.
func NewInvite(name string, introducers ...netip.AddrPort) Invite {
	return publicInvite(invite.New(name, introducers...))
}

// ParseInvite finds an invite in text as people paste it: in any case, with spaces, line breaks and
// other words. Its errors wrap [ErrBadInvite].
func ParseInvite(text string) (Invite, error) {
	inv, err := invite.Parse(text)
	return publicInvite(inv), err
}

func publicInvite(inv invite.Invite) Invite {
	return Invite{inv.Secret, inv.Name, inv.Introducers, inv.IntroducerNames, inv.Members, inv.Keepers, inv.Owned}
}

func (inv Invite) inner() invite.Invite {
	return invite.Invite{
		Secret: inv.Secret, Name: inv.Name, Introducers: inv.Introducers, IntroducerNames: inv.IntroducerNames,
		Members: inv.Members, Keepers: inv.keepers, Owned: inv.owned,
	}
}

// AddIntroducers puts introducers before those that inv has. Each is "host:port", with an address or a DNS name.
func (inv *Invite) AddIntroducers(list ...string) error {
	addrs, names, err := hosts.ParseIntroducers(list)
	if err == nil {
		inv.Introducers, inv.IntroducerNames = mergeIntroducers(addrs, names, inv.Introducers, inv.IntroducerNames)
	}
	return err
}

// mergeIntroducers returns the first list, and as much of the second as an invite has room for.
func mergeIntroducers(addrs []netip.AddrPort, names []string, moreAddrs []netip.AddrPort, moreNames []string) ([]netip.AddrPort, []string) {
	names = slices.Clone(names)
	for _, name := range moreNames {
		if len(addrs)+len(names) < invite.MaxAddrs && !slices.Contains(names, name) {
			names = append(names, name)
		}
	}
	addrs = invite.MergeAddrs(addrs, moreAddrs)
	return addrs[:min(len(addrs), invite.MaxAddrs-len(names))], names
}

// Channel returns the ID of the channel that inv opens.
func (inv Invite) Channel() ChannelID { return ChannelID(inv.inner().Channel()) }

// Check reports why inv cannot be joined or written as text, if so. Its errors wrap [ErrBadInvite].
func (inv Invite) Check() error { return inv.inner().Check() }

// String returns the text of an invite that passes Check.
func (inv Invite) String() string { return inv.inner().String() }

// LogValue keeps the secret out of logs.
func (inv Invite) LogValue() slog.Value { return inv.inner().LogValue() }

// MarshalText implements [encoding.TextMarshaler]. The zero Invite is empty text.
func (inv Invite) MarshalText() ([]byte, error) {
	if inv.Secret == (Invite{}).Secret {
		return nil, nil
	}
	if err := inv.Check(); err != nil {
		return nil, err
	}
	return []byte(inv.String()), nil
}

// UnmarshalText implements [encoding.TextUnmarshaler].
func (inv *Invite) UnmarshalText(text []byte) error {
	if len(text) == 0 {
		*inv = Invite{}
		return nil
	}
	return unmarshal(inv, ParseInvite, text)
}
