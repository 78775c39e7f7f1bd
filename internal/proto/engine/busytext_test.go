package engine

import (
	"errors"
	"strings"
	"testing"
)

func TestABusyChannelMatchesErrFullButSpeaksOfNoMessage(t *testing.T) {
	if !errors.Is(errNoStart, ErrBusy) || !errors.Is(errNoStart, ErrFull) || strings.Contains(errNoStart.Error(), ErrFull.Error()) {
		t.Error(errNoStart)
	}
}
