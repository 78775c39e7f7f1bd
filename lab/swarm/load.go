package swarm

import (
	"fmt"
	"os"
	"runtime"
	"slices"
	"strings"
	"time"
)

// The figures in this file come from Linux's /proc, and are zero elsewhere.

// Load is how hard a machine worked during the sending period, on anything.
type Load struct {
	Cores int
	// Busy and Total are in the kernel's ticks, over all cores.
	Busy, Total int64
	// SocketDrops counts packets that found a socket's buffer full, those to killed phones too.
	SocketDrops int64
	// Late sums how long the Packets that had arrived waited for their nodes to take them.
	Late    time.Duration
	Packets int64
}

// readLoad returns the machine's counters since it booted.
func readLoad() Load {
	var user, nice, system, idle, wait, irq, soft, stolen, skip int64
	l := Load{Cores: runtime.NumCPU()}
	scanProc("stat", "cpu ", &user, &nice, &system, &idle, &wait, &irq, &soft, &stolen)
	scanProc("net/snmp", "Udp: ", &skip, &skip, &skip, &skip, &l.SocketDrops)
	l.Busy = user + nice + system + irq + soft + stolen
	l.Total = l.Busy + idle + wait
	return l
}

// addChange adds what the counters gained between two readings.
func (l *Load) addChange(from, to Load) {
	l.Cores = to.Cores
	l.Busy += to.Busy - from.Busy
	l.Total += to.Total - from.Total
	l.SocketDrops += to.SocketDrops - from.SocketDrops
}

// peakMemory returns the most bytes that a running process has had resident. The figure that wait
// returns will not do: it starts from the parent's.
func peakMemory(pid int) int64 {
	var kib int64
	scanProc(fmt.Sprint(pid, "/status"), "VmHWM:", &kib)
	return kib << 10
}

// scanProc reads the numbers of the last line of a file that starts with prefix.
func scanProc(name, prefix string, into ...any) {
	data, _ := os.ReadFile("/proc/" + name)
	for line := range strings.Lines(string(data)) {
		if rest, ok := strings.CutPrefix(line, prefix); ok {
			_, _ = fmt.Sscan(rest, into...)
		}
	}
}

// Spread is a figure's median and worst value over the machines.
type Spread struct {
	Median float64 `json:"median"`
	Max    float64 `json:"max"`
}

func spreadOf(notes []Notes, figure func(Load) float64) Spread {
	var all []float64
	for _, n := range notes {
		all = append(all, figure(n.Load))
	}
	slices.Sort(all)
	return Spread{all[len(all)/2], all[len(all)-1]}
}

// Machines is the part of a report that tells how crowded the test machines were.
type Machines struct {
	Count      int    `json:"count"`
	Cores      int    `json:"cores"`
	CPUPercent Spread `json:"cpu_percent"`
	// PacketLateMS is the mean time by which a machine lengthened each hop.
	PacketLateMS Spread `json:"packet_late_ms"`
	SocketDrops  Spread `json:"socket_drops"`
}

func machinesOf(notes []Notes) Machines {
	m := Machines{
		Count:        len(notes),
		CPUPercent:   spreadOf(notes, func(l Load) float64 { return 100 * float64(l.Busy) / float64(max(1, l.Total)) }),
		PacketLateMS: spreadOf(notes, func(l Load) float64 { return 1000 * l.Late.Seconds() / float64(max(1, l.Packets)) }),
		SocketDrops:  spreadOf(notes, func(l Load) float64 { return float64(l.SocketDrops) }),
	}
	for _, n := range notes {
		m.Cores += n.Load.Cores
	}
	return m
}

func (m Machines) String() string {
	return fmt.Sprintf("%d with %d cores in all, %.0f%% busy (worst %.0f%%), each packet %.1f ms late (worst %.1f ms)",
		m.Count, m.Cores, m.CPUPercent.Median, m.CPUPercent.Max, m.PacketLateMS.Median, m.PacketLateMS.Max)
}
