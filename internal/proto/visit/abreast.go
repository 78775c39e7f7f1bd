package visit

import (
	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/format/fleet"
)

// Served reports whether enough keepers answer, and have not said that they are short of CPU.
func (v *Visitor) Served() bool {
	prompt := 0
	for _, s := range v.summonses {
		if !s.Lags {
			prompt++
		}
	}
	return prompt >= fleet.Quorum && v.Deposits()
}

// Abreast reports whether the member has what the keepers had at its last look, and none of its messages waits long to be kept.
func (v *Visitor) Abreast() bool {
	return v.current && (v.deposit == nil || !v.deposit.stuck && !v.Pulling())
}

// Return says that the member has left the mesh. Unless pages are coming, its looks have been stuck while it left the fetching to that.
func (v *Visitor) Return(now mono.Time) {
	if !v.Pulling() {
		v.Sleep(now)
		v.Wake(now)
	}
	v.LostTouch(now)
}
