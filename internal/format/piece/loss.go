package piece

import (
	"math"

	"kestrel.example/skein/internal/format/wire"
)

// Loss is a share of pieces that do not arrive, in units of which the whole has LossUnits.
type Loss uint8

const (
	// LossUnits is how finely a Loss is stated.
	LossUnits = 64
	// MaxLoss is the greatest Loss that is planned for.
	MaxLoss Loss = 40
	// tolerated is the share of bundles for which too few pieces may arrive, so that the rest must be asked for.
	// Up to three pieces it is toleratedSmall, since one more is then a large part of the bytes.
	tolerated, toleratedSmall = 0.007, 0.02
)

// LossOf rounds a share to a Loss.
func LossOf(share float64) Loss { return Loss(min(math.Round(share*LossUnits), float64(MaxLoss))) }

// Share is the inverse of LossOf.
func (l Loss) Share() float64 { return float64(l) / LossUnits }

// And returns the loss over two hops.
func (l Loss) And(other Loss) Loss { return LossOf(1 - (1-l.Share())*(1-other.Share())) }

// Enough returns how many pieces to send so that K of them very likely arrive.
func (s Shape) Enough(loss Loss) int { return min(s.K()+int(spares[loss][s.K()]), s.N()) }

// spares holds, for each loss and K, a quantile of the pieces lost before K have arrived: a negative binomial.
var spares = func() (table [MaxLoss + 1][wire.MaxBundle/MaxLen + 2]uint8) {
	for loss := range table {
		lost := Loss(loss).Share()
		for k := range table[loss] {
			chance, spare := math.Pow(1-lost, float64(k)), 0
			for sum := chance; sum < 1-max(tolerated, toleratedSmall*min(1, 3/float64(k))); sum += chance {
				chance *= lost * float64(k+spare) / float64(spare+1)
				spare++
			}
			table[loss][k] = uint8(spare)
		}
	}
	return table
}()
