// Command sds measures the mechanisms that the SDS specification describes against their replacements.
//
//	go run ./lab/sds order    last-K history against all heads
//	go run ./lab/sds repair   SDS-R's timed rebroadcast against asking a neighbour
//	go run ./lab/sds storm    the same, for one message that 500, or 2, of 2,000 members lose
//	go run ./lab/sds bloom    acknowledgement by Bloom filter
//	go run ./lab/sds files D  write the scenarios of repair and storm to folder D, for skein-lab sim
//
// The model favours SDS: a broadcast reaches every member in one hop, whatever its size, and nothing
// costs CPU, disk or bandwidth. People, traffic, loss and the verdict come from the lab.
package main

import (
	"fmt"
	"log"
	"os"
	"path/filepath"
	"time"
)

const seeds = 3

func lossy(members int, rate float64, duration string) string {
	return fmt.Sprintf("warmup = '10s'\nduration = %q\nsettle = '1200s'\nparticipants = %d\n"+
		"[[channels]]\nmembers = %[2]d\nrate = %v\nauthor_skew = 0.5\n", duration, members, rate)
}

func storm(members int, share string) string {
	return lossy(members, 5, "20s") + "[network]\nloss_in = 0\n[[faults]]\nkind = 'blackhole'\nat = '5s'\nfor = '5s'\nshare = " + share
}

var (
	repairs = map[string]string{"rate-1": lossy(100, 1, "300s"), "rate-30": lossy(100, 30, "60s")}
	storms  = map[string]string{"storm-500": storm(2000, "0.25"), "storm-2": storm(2000, "0.001")}

	asking    = rules{name: "ask a neighbour"}
	specified = rules{name: "SDS-R, 30-120 s", tMin: 30 * time.Second, tMax: 120 * time.Second}
	hurried   = rules{name: "SDS-R, 0.1-1 s", tMin: 100 * time.Millisecond, tMax: time.Second}
)

func main() {
	if len(os.Args) < 2 {
		log.Fatal("say order, repair, storm, bloom or files")
	}
	switch os.Args[1] {
	case "order":
		compareOrder()
	case "repair":
		compareRepair(repairs, "rate-1", "rate-30")
	case "storm":
		compareRepair(storms, "storm-500", "storm-2")
	case "bloom":
		compareFilters()
	case "files":
		for _, files := range []map[string]string{repairs, storms} {
			for name, text := range files {
				if err := os.WriteFile(filepath.Join(os.Args[len(os.Args)-1], name+".toml"), []byte(text), 0o644); err != nil {
					log.Fatal(err)
				}
			}
		}
	default:
		log.Fatal("unknown experiment")
	}
}

func compareOrder() {
	fmt.Println("rate members history seed | reordered% lost deliveries | IDs-mean IDs-max")
	for _, load := range []struct {
		members  int
		rate     float64
		duration string
	}{{100, 1, "300s"}, {100, 30, "60s"}, {100, 300, "10s"}, {1000, 300, "10s"}} {
		for _, k := range []int{2, 10, 50, 200, 0} {
			for seed := range seeds {
				m, r := run(lossy(load.members, load.rate, load.duration), seed+1, rules{lastK: k})
				fmt.Printf("%v %d K=%d %d | %.3f (%d) %d %d | %.1f %d\n", load.rate, load.members, k, seed+1,
					100*float64(r.Promises.Reordered)/float64(r.Deliveries), r.Promises.Reordered, r.Promises.Lost, r.Deliveries,
					float64(m.cited)/float64(r.Sent), m.mostCited)
			}
		}
	}
}

func compareRepair(files map[string]string, names ...string) {
	for _, name := range names {
		for _, way := range []rules{asking, specified, hurried} {
			for seed := range seeds {
				m, r := run(files[name], seed+1, way)
				wait := r.Channels[0].DeliveredWaitMS
				fmt.Printf("%s %q %d | wait ms p50 %v p99 %v | lost %.2f%% | per loss: %.2f copies sent, %.2f requests sent", name, way.name, seed+1,
					wait.P50, wait.P99, 100*float64(r.Promises.Lost)/float64(r.Promises.Lost+r.Deliveries),
					float64(m.copies)/float64(m.losses), float64(m.requests)/float64(m.losses))
				for _, f := range r.Faults {
					fmt.Printf(" | catch-up s p50 %v p99 %v", f.CatchUpS.P50, f.CatchUpS.P99)
				}
				fmt.Println()
			}
		}
	}
}
