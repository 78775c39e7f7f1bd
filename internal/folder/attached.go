package folder

import "kestrel.example/skein/internal/format/wire"

// Attached is what a member that has attached a fleet needs to give it the channel's ticket again.
type Attached struct {
	Fleet       wire.Key `json:"fleet"`
	Token       []byte   `json:"token"`
	Introducers []string `json:"introducers,omitempty"`
	// LostAt is when the keepers were first found to have no ticket, in Unix seconds, or 0.
	LostAt int64 `json:"lost_at,omitempty"`
}
