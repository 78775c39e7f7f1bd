package sim

import "flag"

var seedOffset = flag.Int64("seed-offset", 0, "add this to the seed of every story")
