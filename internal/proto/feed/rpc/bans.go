package rpc

import (
	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/format/fleet"
	"kestrel.example/skein/internal/format/wire"
)

// An app takes fleet.Barred to mean that its user is banned, and does not retry. So a client believes that refusal only under the
// records that it had when it asked, since a newer one may have lifted the ban. And a keeper gives a preview the true reason.

// doubtingOldBans wraps the receiver of a call that is being made. It has a refusal asked again if other records came while that was under way.
func (v *Client) doubtingOldBans(done func(mono.Time, standing, *wire.Reader)) func(mono.Time, standing, *wire.Reader) {
	recordSync := v.member.RecordSync()
	if recordSync == nil {
		return done
	}
	asked := recordSync.Digest()
	return func(now mono.Time, s standing, rest *wire.Reader) {
		if s.refusal == fleet.Barred && recordSync.Digest() != asked {
			s.refusal = fleet.Opening
		}
		done(now, s, rest)
	}
}

// explainBan returns the refusal for a call. A keeper whose fleet is banned serves nobody. A member that is awake then turns to
// the others and hears why, but one that previews may be asleep.
func (d *Handler) explainBan(k kind, member wire.Key, refusal fleet.Refusal) fleet.Refusal {
	previews := d.Previews != nil && d.Previews.Records != nil && (k == kindPreview || k == kindConfirm || k == kindSplit)
	if refusal == fleet.Barred && previews && !d.Previews.Records.Bars(member) {
		return fleet.Dismissed
	}
	return refusal
}
