package rpc

import "kestrel.example/skein/internal/base/mono"

// This file has a client's part in the choice between the mesh and the feed.

type handingOff struct {
	// streamed is true while neighbours bring the member the channel's stream.
	streamed bool
	// repliedAt, unless 0, is when a keeper first answered the latest look.
	repliedAt mono.Time
}

// SetStreamed says whether the member goes by the stream that its neighbours bring.
func (v *Client) SetStreamed(streamed bool) { v.streamed = streamed }

// Delivers reports whether a keeper has admitted the member as a follower, and brings it new bundles as they come.
func (v *Client) Delivers(now mono.Time) bool {
	admitted := v.turns == 0 || now.Sub(v.turnedAt) > turnMemory
	return v.current && admitted && v.reader.Delivers(now)
}

// fetches reports whether the client is to get bundles from its keepers now.
func (v *Client) fetches(now mono.Time) bool { return v.member.Fetches() && !v.awaitsNeighbours(now) }

// awaitsNeighbours reports whether the looks under way are left to end by what the mesh brings. After an outage every member has
// such a look, and their reads would take the uplinks that the keepers need to catch up. A new look reads at once.
func (v *Client) awaitsNeighbours(now mono.Time) bool {
	return v.streamed && len(v.rounds) > 0 && v.rounds[len(v.rounds)-1].stuck && (v.repliedAt == 0 || now.Sub(v.repliedAt) < crowdPatience)
}

func (v *Client) noteReplies(now mono.Time) {
	if len(v.rounds) == 0 || v.rounds[len(v.rounds)-1].replies() == 0 {
		v.repliedAt = 0
	} else if v.repliedAt == 0 {
		v.repliedAt = now
	}
}
