package folder

import (
	"time"

	"kestrel.example/skein/internal/format/wire"
)

// Held is how long the unconfirmed messages from First to Last have waited for further receipts, so that runs which are
// each too short for that wait add up. Losing it only costs time.
type Held struct {
	First wire.ID       `json:"first"`
	Last  wire.ID       `json:"last"`
	For   time.Duration `json:"for"`
}
