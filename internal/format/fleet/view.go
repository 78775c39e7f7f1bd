package fleet

import "fmt"

// View is a hash of who has a channel's three seats, and of which run of each keeper. The zero View is that of a keeper
// whose word does not count yet.
type View [8]byte

// Agrees reports whether the words of two different keepers of a channel, under these views, count together.
func (v View) Agrees(other View) bool { return v == other && v != View{} }

// Refusal says why a keeper does not serve a channel, or takes nothing more for it. Zero is none. The values are a format.
type Refusal uint8 //nolint:errname // it is a field of packets first

// The refusals.
const (
	NotSeated Refusal = iota + 1
	NoTicket
	Opening
	BadToken
	Expired
	Revoked
	TooManyChannels
	Full
	Broken
	Barred
	NotUnderstood
	BadEndpoint
	TooManyDevices
	NotSubscribed
	Dismissed
)

var refusals = [...]string{
	NotSeated:       "the keeper has no seat for this channel",
	NoTicket:        "the keeper has no ticket for this channel",
	Opening:         "the keeper is still opening this channel",
	BadToken:        "the token is damaged, or is another fleet's",
	Expired:         "the token has expired",
	Revoked:         "the operator has revoked the account",
	TooManyChannels: "the account has as many channels as its token allows",
	Full:            "the quota of the channel, its account or the keeper is used up",
	Broken:          "the keeper cannot use its files of this channel",
	Barred:          "the keeper does not serve this member",
	NotUnderstood:   "the keeper does not understand the request",
	BadEndpoint:     "the endpoint is not at the fleet's push gateway, or the fleet has none",
	TooManyDevices:  "16 other devices with this key have subscribed",
	NotSubscribed:   "the keeper has no subscription of this device",
	Dismissed:       "the channel's moderators have banned this fleet, so wake the channel, which may have another by now",
}

func (r Refusal) Error() string {
	if r == 0 || int(r) >= len(refusals) {
		return fmt.Sprintf("the keeper refuses, with the unknown reason %d", uint8(r))
	}
	return refusals[r]
}

// Lasts reports whether this is a refusal, and other than the request to ask again in a moment.
func (r Refusal) Lasts() bool { return r != 0 && r != Opening }
