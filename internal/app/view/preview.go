package view

import (
	"fmt"
	"math"

	"kestrel.example/skein"
)

// SkipBehind checks a backlog that comes from another language.
func SkipBehind(messages int64) (skein.JoinOption, error) {
	if messages < 0 || messages > math.MaxInt32 {
		return nil, fmt.Errorf("%w: the backlog past which to skip is negative or too large", ErrBadRequest)
	}
	return skein.SkipBehind(int(messages)), nil
}
