package skein

import (
	"log/slog"
	"net/netip"

	"kestrel.example/skein/internal/format/invite"
)

// Invite is all that it takes to join a channel. Whoever has it can read and write the channel. Its
// String is the text to pass on, and it marshals as that text.
type Invite struct {
	// Secret identifies the channel, and lets a member in.
	Secret [32]byte
	// Name is a label for people, of at most 100 bytes.
	Name string
	// Introducers are public nodes that tell members of each other.
	Introducers []netip.AddrPort
	// Members are addresses at which members could be reached when the invite was made.
	Members []netip.AddrPort
}

// NewInvite returns an invite to a new channel, with a random secret.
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
	return Invite{inv.Secret, inv.Name, inv.Introducers, inv.Members}
}

func (inv Invite) inner() invite.Invite {
	return invite.Invite{Secret: inv.Secret, Name: inv.Name, Introducers: inv.Introducers, Members: inv.Members}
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
