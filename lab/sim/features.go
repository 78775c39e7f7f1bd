package sim

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
)

// Feature is one switch of a [Drawing].
type Feature struct {
	// Name is that of its flag.
	Name, Usage string
	On          *bool
	// share of the seeds of a mix have it, unless it cannot go with the others.
	share float64
}

// Features returns the drawing's switches.
func (how *Drawing) Features() []Feature {
	return []Feature{
		{"no-carriers", "have every author publish its own messages, whatever the seed draws", &how.NoCarriers, 0.05},
		{"no-retries", "leave out retries after a set-back, second devices and giving up after a time", &how.NoRetries, 0},
		{"overrun", "draw a few phones that trim, and more messages than they remember the IDs of", &how.Overrun, 0.02},
		{"owned", "make the channels owned ones, whose apps ban, appoint and redact", &how.Owned, 0.1},
		{"attached", "draw --owned and --keepers, and have a moderator attach the fleet, as nobody else may", &how.Attached, 0.15},
		{"keepers", "add a fleet of keepers, with its faults and changes, and sleepers", &how.Keepers, 0.1},
		{"helpers", "add keepers with too little uplink for what sleepers miss, so that phones serve each other", &how.Helpers, 0.08},
		{"brief", "add keepers with quotas and retention, and sleepers that never stay awake for over a few seconds", &how.Brief, 0.12},
		{"mirrors", "add a larger fleet with thin uplinks, whose mirrors die and lie", &how.Mirrors, 0.2},
		{"previews", "draw --keepers, and apps that preview and skip ahead", &how.Previews, 0.35},
		{"mentions", "draw --keepers, and apps that mention each other and subscribe to their mentions", &how.Mentions, 0.15},
		{"tunnels", "block UDP at some phones, whose packets then go through a modelled tunnel", &how.Tunnels, 0.15},
		{"ill", "draw --keepers, of which one or two hang, crawl or are cut off in part", &how.Ill, 0.3},
		{"sparse", "draw up to two hours in which members write now and then, so that the history has many bursts", &how.Sparse, 0.02},
		{"crowded", "draw --keepers, and a few phones that are each in a hundred channels, on a thin line", &how.Crowded, 0.02},
	}
}

// Flags returns those of "skein-lab fuzz" that draw a seed in this way.
func (how Drawing) Flags() string {
	flags := fmt.Sprint("--mix=false --size ", how.Size)
	for _, f := range how.Features() {
		if *f.On {
			flags += " --" + f.Name
		}
	}
	return flags
}

// Validate refuses features that together draw runs in which the promises do not apply.
func (how Drawing) Validate() error {
	shapes := slices.DeleteFunc([]bool{how.Overrun, how.Helpers, how.Sparse, how.Crowded}, func(on bool) bool { return !on })
	switch {
	case len(shapes) > 1:
		return errors.New("--overrun, --helpers, --sparse and --crowded each draw their own phones and traffic, so give only one")
	case how.Brief && how.Owned && !how.Attached:
		return errors.New("--brief needs keepers, which an owned channel has only with --attached")
	case how.Brief && (how.Overrun || how.Sparse):
		return errors.New("--brief sets the length of the run, and so goes with neither --overrun nor --sparse")
	}
	return nil
}

// Mix returns the drawing with the further features that a seed draws.
func (how Drawing) Mix(seed int64) Drawing {
	d := dice{Rand: rand.New(rand.NewPCG(uint64(seed), 'x'<<8))}
	for _, f := range how.Features() {
		if d.chance(f.share) && !*f.On {
			*f.On = true
			*f.On = how.Validate() == nil
		}
	}
	return how
}

func (how Drawing) hasFleet() bool {
	return how.Keepers || how.Attached || how.Brief || how.Mirrors || how.Helpers || how.Previews || how.Mentions || how.Ill || how.Crowded
}
